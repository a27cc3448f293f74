// The chance that a phone fails to decode at least one of several layers, without corruption.
//
// Under fades the layers fail together, so the sum of their exact chances is far too high. With the
// layers in the order of their chances P, and u the share of a layer's failures in which no earlier
// one fails, the joint chance is the sum of u P. So paths only have to give each u:
//
//   joint = sum of u P  +  mean over the paths of (any layer fails - sum of u [its control fails])
//
// That holds whatever the u, and has little variance if they are right. It also takes in what a
// code loses against its control. A layer with no exact P has u = 0.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/planner/evaluation/path_outcomes.h"
#include "core/planner/probability/certainty.h"
#include "core/planner/probability/recursion.h"
#include "core/planner/sampling/path_set.h"

namespace layercast::inline planner {

struct Odds {
  // With 99.9% confidence, if there were `growth` times the paths and the estimate stayed.
  double bound(double growth = 1) const;

  double failure = 0;
  // By proof.
  double most = 0;
  // The standard error, from how the batches differ.
  double error = 0;
  // What one more failing path would add. It tells how much a sample with few failures can hide.
  double one_failure = 0;
  Certainty certainty = Certainty::kExact;
};

struct Sampling {
  // About the chance of the failures that matter.
  double rarity = 0.005;
  std::size_t batches = 8;
  std::uint64_t key = 0;
  RowOdds rows;
};

// It refers to the slots, the layers and the phone's model. The same key gives the same paths.
class Evaluator {
 public:
  // Takes the sampling's batches.
  Evaluator(const UsedSlots& slots, const PhoneModel& phone, std::span<const PlacedLayer> layers,
            const Sampling& sampling);

  // Up to so many in all, or none if the odds are exact.
  void sample(std::size_t batches);
  std::size_t batches() const { return any_.back().size(); }

  // Of the first `count` layers. With no batches it may be only the sum of their chances.
  Odds odds(std::size_t count) const;
  Odds odds() const { return odds(layers_.size()); }

 private:
  // A layer that may fail together with another.
  struct Term {
    std::size_t layer = 0;
    std::vector<double> controls;  // For each batch.
    // For each count of layers, the sum of the control's failures in which no earlier term fails.
    std::vector<double> alone;
  };

  bool is_known(std::size_t layer) const;
  void add_batch();

  std::span<const PlacedLayer> layers_;
  RowOdds rows_;
  PathSet paths_;
  std::vector<std::optional<double>> exact_;
  std::vector<Term> terms_;
  std::vector<std::vector<double>> any_;  // For each count of layers, and each batch.
  double one_failure_ = 0;                // Summed over the batches.
};

}  // namespace layercast::inline planner
