// The chance that a phone fails some layer up to a given one. Under long fades the layers fail
// together, so this is far below the sum of their own chances.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/planner/schedule.h"
#include "core/planner/seat.h"
#include "core/planner/slot_chain.h"

namespace layercast::inline planner {

// Whether sparse rows are taken at their bound, or as they are likely to fare.
enum class Outlook { kSafe, kLikely };

// What each path is left with in one layer.
struct Leftover {
  Leftover(const PlacedLayer& layer, const PathBlock& paths);

  // For each path, the chance that the repair packets do not make up for the missing ones.
  PerLane<double> failures(const LayerCode& code, Outlook outlook = Outlook::kSafe) const;

  PerLane<std::uint32_t> missing;
  PerLane<std::uint32_t> repair;
};

struct Estimate {
  double failure = 0;
  double error = 0;  // One standard error.
};

// Starts from each layer's exact chance, and samples only what has no formula:
//
//   joint = sum over layers of  exact chance * share of it in which no likelier layer fails too
//         + what sparse rows and repeated packets add to the failure of a dense code
//
// Before any path is added, each share is 1: the union bound. A trace has no exact part.
// Corruption is left out. It refers to the seat and the layers.
class JointOdds {
 public:
  // It will be asked about the first `fewest` layers or more.
  JointOdds(const Seat& seat, std::span<const PlacedLayer> layers, std::size_t fewest,
            Outlook outlook = Outlook::kSafe);

  // Whether every layer's own chance is exact, so that joint() is safe without any path.
  bool layers_exact() const { return layers_exact_; }
  // The most by which paths could change joint(layers). 0 if it is exact.
  double doubt(std::size_t layers) const;

  void add(const PathBlock& paths);

  // For the first `layers` layers.
  Estimate joint(std::size_t layers) const;

  // The layer's own odds, in a dense code if its real one has no formula.
  const ExactOdds& exact(std::size_t layer) const { return exact_[layer]; }
  bool is_exact(std::size_t layer) const;
  // The layer's own chance of failure in its real code.
  double failure(std::size_t layer) const;

  // Of the layer's failures, the share in which no likelier one of all the layers fails too.
  // Nothing where the layers are independent, or not all exact.
  std::optional<double> alone(std::size_t layer) const;

 private:
  // Estimates sum(part) / sum(whole).
  struct Share {
    void add(double whole, double part);
    Estimate estimate() const;
    double wholes = 0, parts = 0, whole_squares = 0, products = 0, part_squares = 0;
  };

  // Estimates a mean. Its error comes from the steps between neighbouring paths, which is right
  // both for independent paths and for a trace's even steps.
  struct Mean {
    void add(double value);
    double sum = 0, last = 0, step_squares = 0;
  };

  // One count of layers that may be asked about.
  struct Prefix {
    std::vector<std::size_t> likeliest_first;
    std::vector<Share> alone;
    Mean added;
  };

  void add_to(Prefix& prefix, const PerLane<double>& weight) const;

  const Seat& seat_;
  std::span<const PlacedLayer> layers_;
  std::size_t fewest_;
  Outlook outlook_;
  bool layers_exact_ = true;
  bool independent_;
  std::vector<ExactOdds> exact_;
  std::vector<Prefix> prefixes_;
  std::vector<double> added_;  // For each layer, the weighted sum of real less dense failure.
  double paths_ = 0;
  // The weight of the heaviest path that came close to failing a layer without a formula.
  double heaviest_close_ = 0;
  // For each layer and path of the latest block, its failure in the real and in the dense code.
  std::vector<PerLane<double>> real_, dense_;
};

}  // namespace layercast::inline planner
