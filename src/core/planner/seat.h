// One place in a group, as the planner sees it: a channel model over a segment's slots, and paths
// sampled from it. The paths are the planner's own, and never those of a phone.
#pragma once

#include <optional>
#include <vector>

#include "core/base/random.h"
#include "core/channel/channel.h"
#include "core/planner/chain_sampler.h"
#include "core/planner/lanes.h"
#include "core/planner/slot_chain.h"

namespace layercast::inline planner {

struct PathBlock {
  // For each slot, the paths that hear it.
  std::vector<Lanes> heard;
  // The weighted mean of anything over the paths estimates its true mean.
  PerLane<double> weight;
};

// Which paths: samples that differ in stream or round share none.
struct Sample {
  Stream stream = Stream::kPlanSearch;
  std::uint32_t round = 0;
  std::uint32_t blocks = 0;
};

// Refers to the loss model. One object serves one thread.
class Seat {
 public:
  Seat(const LossModel& model, const FrameTiming& timing, double placement);

  double mean_loss() const { return channel_.mean_loss(); }
  std::uint32_t slots() const { return slots_; }
  // Nothing for a trace.
  const std::optional<SlotChain>& chain() const { return chain_; }

  // How many places a trace's replay can begin at, a packet apart. Nothing for a chain.
  std::optional<std::size_t> trace_packets() const;

  // A chain's paths lean towards the heavy losses that break a plan, and their weights undo that.
  // A trace's paths start at even steps around its loop.
  PathBlock draw(const Sample& sample, std::uint32_t block);

 private:
  struct Tilt {
    double tilt;
    double log_norm;
  };

  void prepare_sampler();
  double weight_of(std::uint32_t heard);

  const LossModel& model_;
  Channel channel_;
  std::uint32_t slots_;
  std::optional<SlotChain> chain_;
  std::vector<Tilt> tilts_;
  std::optional<ChainSampler> sampler_;
  std::vector<double> weights_;  // By slots heard. Negative: not yet worked out.
};

// Block `block` of a sample of a group's phones, from the best seat to the worst, all of weight 1.
PathBlock draw_crowd(const LossModel& model, const FrameTiming& timing, const Sample& sample,
                     std::uint32_t block);

}  // namespace layercast::inline planner
