// Spends the packets that the promises leave over on the crowd's mean bitrate.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "core/planner/crowd.h"
#include "core/planner/schedule.h"

namespace layercast::inline planner {

// Knows for each sampled phone and layer how many evenly spread packets it would take to decode.
// That gives the mean bitrate of any allocation, and of every trade between two layers at once.
class BitrateSearch {
 public:
  // The layers' packets are a guess at the fewest that the search will give them.
  BitrateSearch(const Crowd& crowd, std::span<const LayerAllocation> layers,
                const LayerSizes& sizes);

  using Allowed = std::function<bool(const Packets&)>;

  // The best allowed use of the whole budget. `least` must be allowed and fit the budget, and the
  // allowed allocations must form a convex set that more packets never leave.
  Packets best(const Packets& least, const Allowed& allowed) const;

  // Trades packets from `start`, which must be allowed and use the whole budget.
  Packets improved(Packets start, const Allowed& allowed) const;

  // About the share of the video's bytes that the mean phone gets.
  double score(const Packets& packets) const;

 private:
  void thin_out(std::span<const LayerAllocation> layers);
  Packets filled(Packets packets, std::size_t layers) const;

  double evenness(std::size_t layer, std::uint32_t packets) const;
  std::vector<std::uint32_t> failing_layers(const Packets& packets) const;
  std::vector<double> worth_of_splits(const Packets& packets,
                                      std::span<const std::uint32_t> failing, std::size_t lower,
                                      std::size_t upper) const;
  bool trade(Packets& packets, std::span<const std::uint32_t> failing, std::size_t lower,
             std::size_t upper, const Allowed& allowed) const;

  std::uint32_t budget_;
  Packets sources_;
  std::vector<double> share_below_;  // For each layer and one more, the bytes' share below it.
  std::vector<double> weights_;
  std::vector<Packets> needs_;  // By layer and path.
};

}  // namespace layercast::inline planner
