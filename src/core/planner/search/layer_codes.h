// One layer's groups and global rows: what each code would save and harm, and which are worth a
// look.
#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "core/planner/evaluation/marginal_paths.h"
#include "core/planner/search/search.h"

namespace layercast::inline planner {

// What a promise has at stake in one layer.
struct Stake {
  std::size_t promise = 0;
  MarginalPaths paths;
  Sensitivity plain;
  // How much more often the promise may fail through this layer, with the packets that it has.
  double bearable = 0;
};

struct CodeChoice {
  double group_size = 0;
  double global_share = 0;
  double ns = 0;
  // The share of the bitrate that the code loses the crowd, and that of the slots that it needs.
  double harm = 0;
  // How many more it needs to keep the promises.
  double slots = 0;
};

// Each code is measured when it is first asked for. It refers to the search and the evaluation.
class LayerCodes {
 public:
  // `crowd` has the plain layers' outcomes on the search's crowd. A slot is worth `slot_price` of
  // the bitrate.
  LayerCodes(Search& search, const Evaluation& plain, std::size_t layer,
             std::span<const PathOutcomes> crowd, std::vector<Stake> stakes, double slot_price);

  double plain_ns();
  void scale_slot_price(double factor) { slot_price_ *= factor; }

  // Looks for the code with the least time plus harm at this price, and returns its harm. It climbs
  // from the last one found, by steps to any neighbour that is better.
  double climb(double harm_price);

  // Every code that the climbs have seen, and the whole layer.
  std::vector<CodeChoice> choices();

  // The promise was refused with this layer in that design's code. From now on it bears much less
  // than that code's failures, and after a few refusals the layer stays whole.
  void learn_refusal(std::size_t promise, const LayerDesign& design);

 private:
  using CodeIndex = std::pair<std::size_t, std::size_t>;  // Of the group size and the global share.

  struct Measurement {
    double ns = 0;
    double bitrate_lost = 0;
    std::vector<double> failures;  // That it adds, for each stake.
  };

  double bitrate_lost(const PlacedLayer& layer);
  const Measurement& measure(double group_size, double global_share);
  CodeChoice judge(CodeIndex code);

  Search& search_;
  const Evaluation& plain_;
  std::size_t layer_;
  std::vector<Stake> stakes_;
  double slot_price_;
  std::vector<float>
      at_stake_;  // For each of the crowd's paths, the bitrate that hangs on the layer.
  double plain_loss_ = 0;
  std::map<std::pair<std::uint32_t, std::uint32_t>, Measurement>
      known_;  // By groups and global rows.
  std::vector<CodeIndex> climbers_;
  std::set<CodeIndex> seen_;
  int refusals_ = 0;
};

}  // namespace layercast::inline planner
