#include "core/planner/segment/cost.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "core/base/portable_math.h"

namespace layercast::inline planner {
namespace {

double bytes_in(std::span<const std::uint32_t> sizes) {
  return std::max(std::accumulate(sizes.begin(), sizes.end(), 0.0), 1.0);
}

// What the mean phone's stream has. Shares are rounded, so that the number of phones leaves a large
// crowd's plans alone.
double mean_bytes_watched(const Problem& problem) {
  double bytes = 0;
  for (std::size_t stream = 0; const Ladder& ladder : problem.ladders()) {
    bytes += std::round(100 * problem.scenario().audience_of(stream++)) / 100 *
             bytes_in(ladder.part_of(problem.mean_sizes()));
  }
  return bytes;
}

}  // namespace

SegmentCost::SegmentCost(const Policy& policy, const LayerSizes& sizes)
    : policy_(policy),
      sizes_(sizes),
      sources_(sizes.size()),
      promises_{&policy.tables->promises()},
      corrections_(promises_.table->odds.quads()),
      failures_(policy.terms.size()) {
  promises_.by_layer.resize(sizes.size() * corrections_.size());
  for (std::size_t lane = 0; lane < promises_.table->owners.size(); ++lane) {
    corrections_[lane / kQuad][lane % kQuad] =
        static_cast<float>(policy.terms[promises_.table->owners[lane]].correction);
  }
  if (policy.goal == Goal::kBitrate || policy.goal == Goal::kTargets) set_worth();
}

void SegmentCost::set_worth() {
  constexpr double kForBitrate = 0.05;
  const Problem& problem = policy_.problem();
  const JointTable& table = *(crowd_.table = &policy_.tables->crowd());
  const std::size_t quads = table.odds.quads();
  crowd_.by_layer.resize(sizes_.size() * quads);
  worth_.resize(crowd_.by_layer.size());
  from_base_.resize(crowd_.by_layer.size());
  missed_of_.resize(sizes_.size());
  const double mean_bytes = mean_bytes_watched(problem);
  for (std::size_t layer = 0; layer < sizes_.size(); ++layer) {
    // A rendition is worth what it has more than the one below.
    const Ladder& ladder = problem.ladders()[problem.stream_of(layer)];
    const double below = ladder.renditions && layer > ladder.first ? sizes_[layer - 1] : 0;
    const auto share = static_cast<float>(std::max(sizes_[layer] - below, 0.0) / mean_bytes);
    for (std::size_t lane = 0; lane < table.owners.size(); ++lane) {
      if (!ladder.has(table.odds.lanes()[lane].first)) continue;
      worth_[layer * quads + lane / kQuad][lane % kQuad] =
          table.weights[lane / kQuad][lane % kQuad] * share;
    }
  }
  if (policy_.goal != Goal::kTargets) return;

  for (Quad& worth : worth_) worth *= static_cast<float>(kForBitrate);
  for (std::size_t lane = 0; lane < table.owners.size(); ++lane) {
    const Group& group = problem.scenario().groups[table.owners[lane]];
    if (table.odds.lanes()[lane].phone.placement >= group.coverage) continue;
    const std::size_t first = problem.ladders()[group.stream].first;
    const double for_a_byte = (1 - kForBitrate) * table.weights[lane / kQuad][lane % kQuad] /
                              bytes_in(std::span(sizes_).subspan(first, group.target_layer));
    for (std::size_t layer = first; layer < first + group.target_layer; ++layer)
      worth_[layer * quads + lane / kQuad][lane % kQuad] +=
          static_cast<float>(for_a_byte * sizes_[layer]);
  }
}

void SegmentCost::set(std::size_t layer, std::uint8_t mode, std::uint32_t packets,
                      std::uint32_t spare) {
  sources_[layer] = policy_.problem().source_packets(sizes_, layer, mode);
  std::size_t& changed_from = changed_from_[policy_.problem().stream_of(layer)];
  changed_from = std::min(changed_from, layer);
  for (Hazards* hazards : {&promises_, &crowd_}) {
    if (hazards->by_layer.empty()) continue;
    const OddsTable& odds = hazards->table->odds;
    odds.look_up(layer, mode, sources_[layer] + spare, packets,
                 &hazards->by_layer[layer * odds.quads()]);
  }
}

double SegmentCost::total() {
  const std::span<const Ladder> ladders = policy_.problem().ladders();
  for (std::size_t stream = 0; stream < ladders.size(); ++stream) {
    if (changed_from_[stream] == ladders[stream].end) continue;
    find_failures(stream);
    if (crowd_.table != nullptr)
      ladders[stream].renditions ? find_missed_apart(stream) : find_missed(stream);
    changed_from_[stream] = ladders[stream].end;
  }
  missed_ = std::accumulate(missed_of_.begin(), missed_of_.end(), 0.0);
  double cost = missed_ + penalty();
  for (std::size_t binding = 0; binding < failures_.size(); ++binding)
    cost += policy_.terms[binding].price * failures_[binding];
  return cost;
}

void SegmentCost::find_failures(std::size_t stream) {
  const JointTable& table = *promises_.table;
  const std::size_t quads = table.odds.quads();
  const std::span<const std::size_t> order = table.orders[stream];
  const Ladder ladder = policy_.problem().ladders()[stream];
  // A promise's lanes lie in a row.
  std::size_t last_owner = failures_.size();
  for (const std::size_t quad : table.quads_of[stream]) {
    Quad log_hazard = promises_.by_layer[order.front() * quads + quad];
    for (const std::size_t layer : order.subspan(1)) {
      const std::size_t at = layer * quads + quad;
      log_hazard = joined(log_hazard, promises_.by_layer[at], table.overlaps[at]);
    }
    const std::size_t lanes = std::min(kQuad, table.owners.size() - quad * kQuad);
    Quad used{};
    for (std::size_t place = 0; place < lanes; ++place) {
      if (table.corruption[quad][place] == 0) continue;
      const Lane& lane = table.odds.lanes()[quad * kQuad + place];
      used[place] = std::accumulate(&sources_[lane.first], sources_.data() + lane.end, 0.0F);
    }
    const Quad failure =
        table.weights[quad] *
        failure_at(quick_exp(log_hazard) * corrections_[quad] + table.corruption[quad] * used);
    for (std::size_t place = 0; place < lanes; ++place) {
      if (!ladder.has(table.odds.lanes()[quad * kQuad + place].first)) continue;
      const std::size_t owner = table.owners[quad * kQuad + place];
      if (std::exchange(last_owner, owner) != owner) failures_[owner] = 0;
      failures_[owner] += failure[place];
    }
  }
}

// Only the layers from the lowest that has changed are joined again.
void SegmentCost::find_missed(std::size_t stream) {
  const JointTable& table = *crowd_.table;
  const std::size_t quads = table.odds.quads();
  const Ladder ladder = policy_.problem().ladders()[stream];
  for (std::size_t layer = std::max<std::size_t>(changed_from_[stream], ladder.first);
       layer < ladder.end; ++layer) {
    const auto used = static_cast<float>(
        std::accumulate(sources_.begin() + ladder.first, sources_.begin() + layer + 1, 0U));
    const std::size_t row = layer * quads;
    for (const std::size_t quad : table.quads_of[stream]) {
      const std::size_t at = row + quad;
      from_base_[at] = layer == ladder.first ? crowd_.by_layer[at]
                                             : joined(from_base_[at - quads], crowd_.by_layer[at],
                                                      table.overlaps[at]);
    }
    Quad missed{};
    for (const std::size_t quad : table.quads_of[stream])
      missed += worth_[row + quad] *
                failure_at(quick_exp(from_base_[row + quad]) + table.corruption[quad] * used);
    missed_of_[layer] = planner::total(missed);
  }
}

// A phone plays the best rendition that it decodes. They are taken to fail together.
void SegmentCost::find_missed_apart(std::size_t stream) {
  const JointTable& table = *crowd_.table;
  const std::size_t quads = table.odds.quads();
  const Ladder ladder = policy_.problem().ladders()[stream];
  Quad missed{};
  for (const std::size_t quad : table.quads_of[stream]) {
    Quad all_fail = Quad{} + 1;
    for (std::size_t layer = ladder.end; layer-- > ladder.first;) {
      const std::size_t at = layer * quads + quad;
      const Quad fails = failure_at(quick_exp(crowd_.by_layer[at]) +
                                    table.corruption[quad] * static_cast<float>(sources_[layer]));
      all_fail = fails < all_fail ? fails : all_fail;
      missed += worth_[at] * all_fail;
    }
  }
  missed_of_[ladder.first] = planner::total(missed);
}

// It grows faster than the excess, so that promises which cannot all be met share the shortfall.
double SegmentCost::penalty() const {
  constexpr double kOutweighs = 1000;
  double excesses = 0;
  double prices = 1;
  for (std::size_t binding = 0; binding < limits_.size(); ++binding) {
    prices += policy_.terms[binding].price;
    if (failures_[binding] <= limits_[binding]) continue;
    const double excess = portable_log(failures_[binding] / limits_[binding]);
    excesses += excess * (1 + excess);
  }
  return kOutweighs * prices * excesses;
}

double SegmentCost::for_shedding(LayerSet sent) const {
  // Shedding less comes before the bitrate.
  constexpr double kMoreThanAnyBitrate = 100;
  double cost = 0;
  for (std::size_t binding = 0; binding < failures_.size(); ++binding) {
    if (policy_.goal == Goal::kBitrate && !sent[policy_.tables->promise(binding).end - 1])
      cost += kMoreThanAnyBitrate;
  }
  return cost;
}

double SegmentCost::floor_without(LayerSet sent) const {
  double cost = for_shedding(sent);
  for (std::size_t binding = 0; binding < failures_.size(); ++binding) {
    if (!sent[policy_.tables->promise(binding).end - 1]) cost += policy_.terms[binding].price;
  }
  const std::size_t quads = worth_.size() / sizes_.size();
  for (std::size_t at = 0; at < worth_.size(); ++at)
    cost += sent[at / quads] ? 0 : planner::total(worth_[at]);
  return cost;
}

}  // namespace layercast::inline planner
