#include "results/tally/trace_variance.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <numeric>
#include <vector>

namespace layercast::inline results {
namespace {

// The most segments that are replayed for one group.
constexpr double kMostSegments = 1 << 17;

using Words = std::vector<std::uint64_t>;

struct NeededLayer {
  Words slots;
  std::uint32_t source_packets = 0;

  bool is_short(const Words& lost) const {
    std::uint32_t heard = 0;
    for (std::size_t i = 0; i < slots.size(); ++i) heard += std::popcount(slots[i] & ~lost[i]);
    return heard < source_packets;
  }
};

// The layers up to a group's target that are sent in one mode.
struct ModeLayers {
  LossModel channel;
  std::vector<NeededLayer> layers;
};

using LayersByMode = std::map<std::uint8_t, ModeLayers>;

LayersByMode needed_layers(const Video& video, const Group& group, const Allocation& allocation) {
  LayersByMode modes;
  const Ladder ladder = video.ladder(group.stream);
  for (std::uint32_t index = ladder.first_needed_for(group.target_layer);
       index < ladder.in_plan(group.target_layer); ++index) {
    const LayerAllocation& layer = allocation.layers[index];
    Words slots(words_for(allocation.schedule.size()));
    for (std::size_t slot = 0; slot < allocation.schedule.size(); ++slot) {
      if (allocation.schedule[slot] == index + 1) set_slots(slots, slot, slot + 1);
    }
    modes[layer.mode].channel = in_mode(group.loss, layer.mode);
    modes[layer.mode].layers.push_back({std::move(slots), layer.source_packets});
  }
  return modes;
}

// 1 for each segment in which one phone misses.
std::vector<std::uint8_t> replay(const LayersByMode& modes, const BlockSampler& sampler,
                                 double placement, const Random& random, std::uint32_t segments) {
  std::vector<std::uint8_t> missed(segments);
  Random each_slot = random.fork(0);
  Words lost;
  for (const auto& [number, mode] : modes) {
    const PacketSpan& span = mode.channel.span;
    const double extra = span.loss_of_packet(mode.channel.extra.at(placement));
    const double other = 1 - (1 - extra) * (1 - mode.channel.corrupt);
    const auto is_short = [&](const NeededLayer& layer) { return layer.is_short(lost); };
    for (std::uint32_t segment = 0; segment < segments; ++segment) {
      lost.assign(mode.layers.front().slots.size(), 0);
      sampler.draw(mode.channel.process, placement, random.fork(1), segment, lost, span);
      for (std::uint64_t& word : lost) word |= pick_slots(each_slot, ~word, other);
      if (std::ranges::any_of(mode.layers, is_short)) missed[segment] = 1;
    }
  }
  return missed;
}

// The mean square of the misses in `window` segments in a row, from every start in the loop.
double mean_square(const std::vector<std::uint8_t>& missed, std::uint32_t window) {
  double misses = std::accumulate(missed.begin(), missed.begin() + window, 0.0);
  double squares = 0;
  for (std::size_t start = 0; start < missed.size(); ++start) {
    squares += misses * misses;
    misses += missed[(start + window) % missed.size()] - missed[start];
  }
  return squares / static_cast<double>(missed.size());
}

}  // namespace

double trace_variance(const Scenario& scenario, const Group& group, const Plan& plan,
                      const BlockSampler& sampler) {
  const LayersByMode modes = needed_layers(scenario.video, group, plan.allocation);
  double loop_ms = 0;
  for (const auto& [number, mode] : modes) {
    const auto* trace = std::get_if<TraceReplay>(&mode.channel.process);
    if (trace == nullptr) continue;
    for (const auto& spot : trace->spots) loop_ms = std::max(loop_ms, trace->duration_ms(*spot));
  }
  if (loop_ms == 0) return 0;

  // The last spot may be judged only in part.
  std::vector<double> edges = spot_edges(group.loss);
  edges.erase(std::ranges::lower_bound(edges, group.coverage), edges.end());
  edges.push_back(group.coverage);
  const auto segments = static_cast<std::uint32_t>(std::ceil(
      std::min(loop_ms / scenario.segment_ms, kMostSegments / static_cast<double>(edges.size()))));
  const std::uint32_t window = std::min(segments, scenario.segments);
  double mean = 0;
  double square = 0;
  for (std::uint32_t spot = 0; spot < edges.size(); ++spot) {
    const double begin = spot > 0 ? edges[spot - 1] : 0;
    const std::vector<std::uint8_t> missed =
        replay(modes, sampler, (begin + edges[spot]) / 2,
               Random(Stream::kLosses, {plan.segment, spot}), segments);
    const double weight = (edges[spot] - begin) / group.coverage;
    mean += weight * window * std::accumulate(missed.begin(), missed.end(), 0.0) / segments;
    square += weight * mean_square(missed, window);
  }
  const double if_independent = mean * (1 - mean / window);
  return std::max(square - mean * mean - if_independent, 0.0) / window;
}

}  // namespace layercast::inline results
