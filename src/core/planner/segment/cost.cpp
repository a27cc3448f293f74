#include "core/planner/segment/cost.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "core/base/portable_math.h"

namespace layercast::inline planner {
namespace {

double bytes_in(std::span<const std::uint32_t> sizes) {
  return std::max(std::accumulate(sizes.begin(), sizes.end(), 0.0), 1.0);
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
  const double mean_bytes = bytes_in(problem.mean_sizes());
  for (std::size_t layer = 0; layer < sizes_.size(); ++layer) {
    // A stream of its own is worth what it has more than the one below.
    const double below = problem.streams() == Streams::kApart && layer > 0 ? sizes_[layer - 1] : 0;
    const auto share = static_cast<float>(std::max(sizes_[layer] - below, 0.0) / mean_bytes);
    for (std::size_t quad = 0; quad < quads; ++quad)
      worth_[layer * quads + quad] = table.weights[quad] * share;
  }
  if (policy_.goal != Goal::kTargets) return;

  for (Quad& worth : worth_) worth *= static_cast<float>(kForBitrate);
  for (std::size_t lane = 0; lane < table.owners.size(); ++lane) {
    const Group& group = problem.scenario().groups[table.owners[lane]];
    if (table.odds.lanes()[lane].phone.placement >= group.coverage) continue;
    const double for_a_byte = (1 - kForBitrate) * table.weights[lane / kQuad][lane % kQuad] /
                              bytes_in(std::span(sizes_).first(group.target_layer));
    for (std::size_t layer = 0; layer < group.target_layer; ++layer)
      worth_[layer * quads + lane / kQuad][lane % kQuad] +=
          static_cast<float>(for_a_byte * sizes_[layer]);
  }
}

void SegmentCost::set(std::size_t layer, std::uint8_t mode, std::uint32_t packets) {
  sources_[layer] = policy_.problem().source_packets(sizes_, layer, mode);
  changed_from_ = std::min(changed_from_, layer);
  for (Hazards* hazards : {&promises_, &crowd_}) {
    if (hazards->by_layer.empty()) continue;
    const OddsTable& odds = hazards->table->odds;
    odds.look_up(layer, mode, sources_[layer], packets, &hazards->by_layer[layer * odds.quads()]);
  }
}

double SegmentCost::total() {
  find_failures();
  if (crowd_.table != nullptr)
    policy_.problem().streams() == Streams::kApart ? find_missed_apart() : find_missed();
  double cost = missed_ + penalty();
  for (std::size_t binding = 0; binding < failures_.size(); ++binding)
    cost += policy_.terms[binding].price * failures_[binding];
  return cost;
}

void SegmentCost::find_failures() {
  const JointTable& table = *promises_.table;
  const std::size_t quads = table.odds.quads();
  std::ranges::fill(failures_, 0);
  for (std::size_t quad = 0; quad < quads; ++quad) {
    Quad log_hazard = promises_.by_layer[table.order.front() * quads + quad];
    for (const std::size_t layer : std::span(table.order).subspan(1)) {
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
    for (std::size_t place = 0; place < lanes; ++place)
      failures_[table.owners[quad * kQuad + place]] += failure[place];
  }
}

// Only the layers from the lowest that has changed are joined again.
void SegmentCost::find_missed() {
  const JointTable& table = *crowd_.table;
  const std::size_t quads = table.odds.quads();
  for (std::size_t layer = std::exchange(changed_from_, sources_.size()); layer < sources_.size();
       ++layer) {
    const std::size_t row = layer * quads;
    for (std::size_t at = row; at < row + quads; ++at)
      from_base_[at] =
          layer == 0 ? crowd_.by_layer[at]
                     : joined(from_base_[at - quads], crowd_.by_layer[at], table.overlaps[at]);
    const auto used =
        static_cast<float>(std::accumulate(sources_.begin(), sources_.begin() + layer + 1, 0U));
    Quad missed{};
    for (std::size_t quad = 0; quad < quads; ++quad)
      missed += worth_[row + quad] *
                failure_at(quick_exp(from_base_[row + quad]) + table.corruption[quad] * used);
    missed_of_[layer] = planner::total(missed);
  }
  missed_ = std::accumulate(missed_of_.begin(), missed_of_.end(), 0.0);
}

// A phone plays the best stream that it decodes. Streams are taken to fail together.
void SegmentCost::find_missed_apart() {
  const JointTable& table = *crowd_.table;
  const std::size_t quads = table.odds.quads();
  Quad missed{};
  for (std::size_t quad = 0; quad < quads; ++quad) {
    Quad all_fail = Quad{} + 1;
    for (std::size_t stream = sources_.size(); stream-- > 0;) {
      const std::size_t at = stream * quads + quad;
      const Quad fails = failure_at(quick_exp(crowd_.by_layer[at]) +
                                    table.corruption[quad] * static_cast<float>(sources_[stream]));
      all_fail = fails < all_fail ? fails : all_fail;
      missed += worth_[at] * all_fail;
    }
  }
  missed_ = planner::total(missed);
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

double SegmentCost::for_shedding(std::size_t top) const {
  // Shedding less comes before the bitrate.
  constexpr double kMoreThanAnyBitrate = 100;
  double cost = 0;
  for (std::size_t binding = 0; binding < failures_.size(); ++binding) {
    if (policy_.goal == Goal::kBitrate && policy_.tables->promise(binding).end > top)
      cost += kMoreThanAnyBitrate;
  }
  return cost;
}

double SegmentCost::floor_without(std::size_t top) const {
  double cost = for_shedding(top);
  for (std::size_t binding = 0; binding < failures_.size(); ++binding) {
    if (policy_.tables->promise(binding).end > top) cost += policy_.terms[binding].price;
  }
  for (std::size_t at = top * worth_.size() / sizes_.size(); at < worth_.size(); ++at)
    cost += planner::total(worth_[at]);
  return cost;
}

}  // namespace layercast::inline planner
