#include "results/tally/rare_misses.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "core/base/bytes.h"
#include "core/base/ranges.h"
#include "core/planner/channels/phone_sets.h"
#include "core/planner/channels/trace/trace_cover.h"
#include "core/planner/evaluation/bad_draws.h"
#include "core/planner/evaluation/reach.h"
#include "core/planner/probability/bad_draw.h"
#include "core/scenario/cap.h"
#include "core/scenario/moves.h"
#include "results/tally/event_costs.h"
#include "results/tally/trace_variance.h"

namespace layercast::inline results {
namespace {

constexpr std::uint32_t kPlansExamined = 4;

// A stored plan is consistent in itself, but may be another run's.
bool fits(const Scenario& scenario, const Allocation& allocation) {
  const std::size_t modes = std::max<std::size_t>(scenario.modes.size(), 1);
  return allocation.schedule.size() == scenario.budget &&
         allocation.layers.size() == scenario.video.layers() &&
         std::ranges::all_of(allocation.layers, [&](const auto& one) { return one.mode < modes; });
}

// The chance that one draw fails two given phones. They fail on the same dependency when one phone
// that heard the packets of both would.
double chance_both_fail(const Group& group, const Broadcast& broadcast) {
  constexpr Sampling kSampling{.batches = 8};
  std::vector<PlacedLayer> layers;
  double if_independent = 0;
  bool are_independent = true;
  auto needed = std::span(broadcast.layers).first(group.target_layer);
  if (broadcast.are_renditions) needed = broadcast.needed_for(group.target_layer, group.loss);
  for (const PlacedLayer& placed : needed) {
    const LayerAllocation& layer = placed.allocation;
    // In the older codes, local rows are never dependent, and dense rows make up for XOR rows.
    if (is_retired(layer.code)) continue;
    layers.push_back(placed);
    const double loss = packet_loss(in_mode(group.loss, layer.mode), group.coverage / 2);
    if_independent += chance_of_bad_draw(layer, loss * loss);
    const PhoneModel phone{&group.loss, group.coverage};
    are_independent &= PhoneChannel(phone, layer.mode).is_memoryless() && !has_shared_fades(phone);
  }
  if (are_independent || broadcast.slots.size() == 0) return if_independent;
  // A sample finds the phones that lose the same packets, and the formula what is too rare for it.
  const Clump draws = bad_draws(broadcast.slots, layers, group, kSampling);
  return std::max(if_independent, draws.fraction * draws.share);
}

// That chance, times the other phones that each is paired with.
double coefficient_variance(const Group& group, double phones, const Broadcast& broadcast) {
  const double both_fail = std::min(chance_both_fail(group, broadcast), 1.0);
  return both_fail * (1 - both_fail) * std::max(phones * group.coverage - 1, 0.0);
}

Reach reach_of(const Scenario& scenario, const Group& group, const Broadcast& broadcast) {
  return reach_over(broadcast, group.loss, 0, group.coverage, group.target_layer,
                    Precision::for_groups_of(scenario, 1));
}

// A phone keeps its seat, so each of its segments is paired with all the others.
double seat_variance(const Scenario& scenario, const Group& group, const Broadcast& broadcast) {
  const bool all_alike = kinds_of_phone(group.loss, 0, group.coverage).size() == 1;
  if (all_alike || group.target_layer == 0 || broadcast.slots.size() == 0) return 0;
  return reach_of(scenario, group, broadcast).variance_over_phones() * (scenario.segments - 1);
}

// In the plan's packets, if the layers had these sizes times this factor, and then met any cap.
double failure_at_sizes(const Scenario& scenario, const Group& group, const Plan& plan,
                        LayerSizes sizes, double factor) {
  for (std::uint32_t& bytes : sizes) bytes = static_cast<std::uint32_t>(std::round(factor * bytes));
  if (scenario.video.cap) sizes = cut_to_cap(*scenario.video.cap, sizes);
  Allocation allocation = plan.allocation;
  const Ladder ladder = scenario.ladder_of(group);
  for (std::size_t index = ladder.first_needed_for(group.target_layer);
       index < ladder.in_plan(group.target_layer); ++index) {
    LayerAllocation& layer = allocation.layers[index];
    layer = layer.with_sources(divide_up(sizes[index], scenario.packet_bytes_in(layer.mode)));
    if (layer.source_packets > layer.packets) return 1;
  }
  const Broadcast broadcast(scenario.timeline(), allocation, ladder);
  return 1 - reach_of(scenario, group, broadcast).chance.back();
}

// Another seed has another plan. Its peak fails no more than such a plan may let one segment, and
// no more than the largest possible sizes would in this one.
double cost_of_peak(const Scenario& scenario, const Group& group, const Plan& plan) {
  // So many peaks may be usual in a run, if this one met none.
  constexpr double kUnmetPeaks = 3.84;
  const Video& video = scenario.video;
  const double variation = video.streams[group.stream].variation;
  if (variation == 0 || group.target_layer == 0 || !scenario.coding.packets.empty()) return 0;
  double most = 1 - (scenario.protect == Protect::kGroup ? scenario.promise : scenario.plan_for);
  if (scenario.shed_peaks) most *= std::max(scenario.segments / kUnmetPeaks, 1.0);
  if (scenario.best_effort) most = 1;
  LayerSizes largest = video.sizes.front();
  for (const LayerSizes& sizes : video.sizes)
    std::ranges::transform(largest, sizes, largest.begin(), std::ranges::max);
  return std::min(most, failure_at_sizes(scenario, group, plan, largest, 1 + variation));
}

// Of the share of a group that fails in one segment, over the sizes that a seed may draw for the
// user's own packets.
double size_variance(const Scenario& scenario, const Group& group, const Plan& plan) {
  constexpr int kStretches = 10;
  const double variation = scenario.video.streams[group.stream].variation;
  if (variation == 0 || group.target_layer == 0 || scenario.coding.packets.empty()) return 0;
  const LayerSizes& sizes = scenario.video.sizes[plan.segment % scenario.video.sizes.size()];
  // Each stretch is half as wide as the one below, and is charged with its largest size.
  double mean = 0;
  double square = 0;
  for (int stretch = 1; stretch <= kStretches; ++stretch) {
    const double above = stretch < kStretches ? std::ldexp(1, -stretch) : 0;
    const double weight = std::ldexp(1, 1 - stretch) - above;
    const double failure =
        failure_at_sizes(scenario, group, plan, sizes, 1 + variation * (1 - 2 * above));
    mean += weight * failure;
    square += weight * failure * failure;
  }
  return std::max(square - mean * mean, 0.0);
}

// How often the worst seat fails under the events, if the phones differ at all. Where they differ
// in their offsets or phases, one may fail whenever any does.
double worst_seat_under(const Scenario& scenario, const EventChannel& channel,
                        const Broadcast& broadcast) {
  constexpr double kNever = 1e-6;
  const Group& group = scenario.groups[channel.group];
  bool has_ranges = false;
  bool has_offsets = false;
  const auto look_at = [&](const LossModel& loss) {
    const std::size_t kinds = kinds_of_phone(loss, 0, group.coverage).size();
    has_ranges |= kinds == 0;
    has_offsets |= kinds > 1 || has_trace({&loss});
  };
  look_at(group.loss);
  for (const std::size_t event : channel.events) look_at(scenario.events[event].loss);
  if (!has_ranges && !has_offsets) return 0;
  const double failure =
      1 - reach_at(broadcast, {&channel.loss, group.coverage}, group.target_layer,
                   Precision::for_groups_of(scenario, 1).sampling)
              .chance.back();
  return has_offsets && failure > kNever ? 1 : failure;
}

// The most that the events add to the group's failure, at any size that a seed may draw.
double swing_under(const Scenario& scenario, const EventChannel& channel, const Plan& plan) {
  constexpr int kStepsEachWay = 4;
  const Video& video = scenario.video;
  const Group& calm = scenario.groups[channel.group];
  const double variation = video.streams[calm.stream].variation;
  if (variation == 0) return 0;
  Group struck = calm;
  struck.loss = channel.loss;
  const LayerSizes& sizes = video.sizes[plan.segment % video.sizes.size()];
  double most = 0;
  for (int step = -kStepsEachWay; step <= kStepsEachWay; ++step) {
    const double factor = 1 + variation * step / kStepsEachWay;
    most = std::max(most, failure_at_sizes(scenario, struck, plan, sizes, factor) -
                              failure_at_sizes(scenario, calm, plan, sizes, factor));
  }
  return most;
}

}  // namespace

RareMisses::RareMisses(const Scenario& scenario)
    : scenario_(scenario), events_(scenario.groups.size()), found_(scenario.groups.size()) {
  for (const auto& channels : {event_channels(scenario), brief_event_channels(scenario)}) {
    for (const EventChannel& channel : channels) events_[channel.group].push_back(channel);
  }
  for (std::vector<EventChannel>& channels : events_) channels = hardest(channels);
}

Unmet RareMisses::unmet(std::size_t group) const {
  // A longer event shows its own scatter.
  constexpr std::uint64_t kFewSegments = 4;
  if (plans_ == 0) return {};
  RangeSet struck;
  std::uint64_t unshown = 0;
  for (const ChannelEvent& event : scenario_.events) {
    const Range segments = segments_during(scenario_, event);
    if (segments.empty() || std::ranges::count(event.groups, group) == 0) continue;
    const std::uint64_t before = struck.count();
    struck.add(segments);
    unshown += std::min<std::uint64_t>(struck.count() - before, kFewSegments);
  }
  const Found& found = found_[group];
  const double phones =
      std::max(scenario_.groups[group].phones * scenario_.groups[group].coverage, 1.0);
  return {.variance = found.variances / plans_,
          .clump = std::max(found.peak, found.seat * static_cast<double>(struck.count()) / phones),
          .scatter = static_cast<double>(unshown) * found.swing * found.swing / 4};
}

void RareMisses::add(const Plan& plan) {
  if (scenario_.channel_restarts || plan.segment < next_segment_) return;
  if (!fits(scenario_, plan.allocation)) return;
  next_segment_ = plan.segment + divide_up(scenario_.segments, kPlansExamined);
  ++plans_;
  const BlockSampler sampler(scenario_.timeline());
  std::vector<Broadcast> streams;
  for (const Ladder& ladder : scenario_.video.ladders())
    streams.emplace_back(sampler.timeline(), plan.allocation, ladder);
  for (std::size_t index = 0; index < found_.size(); ++index) {
    const Group& group = scenario_.groups[index];
    const Broadcast& broadcast = streams[group.stream];
    Found& found = found_[index];
    // In the segment of the mean outcome.
    const double phones = std::round(mean_phones(scenario_, group) * scenario_.segments /
                                     effective_segments(scenario_, group));
    // The replay of a trace has the differences between its spots too.
    found.variances += coefficient_variance(group, phones, broadcast) +
                       std::max(trace_variance(scenario_, group, plan, sampler),
                                seat_variance(scenario_, group, broadcast)) +
                       size_variance(scenario_, group, plan) * phones * group.coverage;
    found.peak = std::min(found.peak, cost_of_peak(scenario_, group, plan));
    if (broadcast.slots.size() == 0) continue;
    for (const EventChannel& channel : events_[index]) {
      found.seat = std::max(found.seat, worst_seat_under(scenario_, channel, broadcast));
      found.swing = std::max(found.swing, swing_under(scenario_, channel, plan));
    }
  }
}

}  // namespace layercast::inline results
