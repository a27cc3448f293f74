#include "core/planner/segment/planned_run.h"

#include <algorithm>
#include <numeric>

#include "core/base/random.h"
#include "core/coding/code_record.h"
#include "core/planner/probability/chance.h"

namespace layercast::inline planner {

PlannedRun::PlannedRun(Policy policy, std::span<const SizeClass> classes)
    : policy_(std::move(policy)),
      block_(policy_.block()),
      classes_(classes),
      splits_(split_slots(policy_, classes)),
      importance_(classes.size()),
      by_need_(classes.size()) {
  set_importance();
  std::vector<double> needs;
  for (const SizeClass& each : classes) needs.push_back(policy_.tables->need(each.sizes));
  std::iota(by_need_.begin(), by_need_.end(), 0);
  std::ranges::stable_sort(by_need_, {}, [&](std::size_t index) { return needs[index]; });
}

PlannedRun PlannedRun::weighed_by(std::span<const SizeClass> classes) const {
  PlannedRun run = *this;
  run.classes_ = classes;
  run.set_importance();
  return run;
}

void PlannedRun::set_importance() {
  const Tables& tables = *policy_.tables;
  for (std::size_t index = 0; index < classes_.size(); ++index) {
    double failures = kLeastChance;
    for (std::size_t binding = 0; binding < policy_.terms.size(); ++binding) {
      if (splits_[index].serves(tables.promise(binding).end))
        failures += splits_[index].failures[binding];
    }
    importance_[index] = classes_[index].share * failures;
  }
  const double all = std::accumulate(importance_.begin(), importance_.end(), 0.0);
  for (double& share : importance_) share /= all;
}

Allocation PlannedRun::allocation(std::size_t index) const {
  return allocate(policy_, block_, classes_[index].sizes, splits_[index]);
}

std::uint64_t PlannedRun::key() const {
  std::uint64_t key = 0;
  const auto take = [&](std::uint64_t value) {
    key = Random(Stream::kPlanCertificate, {key, value}).next();
  };
  for (const Split& split : splits_) std::ranges::for_each(split.packets, take);
  const Allocation first = allocation(by_need_.back());
  std::ranges::for_each(first.schedule, take);
  for (const LayerAllocation& layer : first.layers) {
    const CodeRecord code = record_of(layer.code);
    take((code.weight + 1) * 1009 + code.globals);
  }
  return key;
}

double PlannedRun::share_unless(bool (Split::*has)(std::size_t) const, std::size_t layer) const {
  double share = 0;
  for (std::size_t index = 0; index < classes_.size(); ++index)
    share += (splits_[index].*has)(layer) ? 0 : classes_[index].share;
  return std::min(share, 1.0);
}

std::vector<double> PlannedRun::failures() const {
  std::vector<double> means(policy_.terms.size());
  for (std::size_t index = 0; index < classes_.size(); ++index) {
    for (std::size_t binding = 0; binding < means.size(); ++binding)
      means[binding] += classes_[index].share * splits_[index].failures[binding];
  }
  return means;
}

double PlannedRun::missed() const {
  double mean = 0;
  for (std::size_t index = 0; index < classes_.size(); ++index)
    mean += classes_[index].share * splits_[index].missed;
  return mean;
}

// Systematic sampling. A class's expected picks are its part of those that are shared out evenly,
// of which there is at most one for each, and its part of the rest by importance.
std::vector<Pick> PlannedRun::picks(std::size_t count, std::uint64_t key) const {
  const auto classes = static_cast<double>(classes_.size());
  const double evenly = count > classes ? std::max(classes, count / 4.0) : count / 2.0;
  std::vector<Pick> picks;
  double until_next = Random(Stream::kPlanCertificate, {key}).uniform();
  for (const std::size_t index : by_need_) {
    if (classes_[index].share == 0) continue;
    const double expected = evenly / classes + (count - evenly) * importance_[index];
    until_next -= expected;
    while (until_next < 0) {
      picks.push_back({index, classes_[index].share / expected});
      ++until_next;
    }
  }
  return picks;
}

std::vector<PlacedPick> PlannedRun::placed_picks(std::size_t count, std::uint64_t key) const {
  std::vector<PlacedPick> placed;
  for (const Pick& pick : picks(count, key)) {
    const bool is_repeat = !placed.empty() && placed.back().index == pick.index;
    placed.push_back({pick, is_repeat ? placed.back().segment
                                      : std::make_shared<PlacedSegment>(allocation(pick.index))});
  }
  return placed;
}

std::size_t PlannedRun::typical(std::size_t layer, double quantile) const {
  std::size_t found = by_need_.front();
  for (const std::size_t index : by_need_) {
    if (splits_[index].sends(layer)) found = index;
    if ((quantile -= importance_[index]) < 0) break;
  }
  return found;
}

}  // namespace layercast::inline planner
