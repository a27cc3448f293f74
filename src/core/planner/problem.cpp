#include "core/planner/problem.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "core/base/bytes.h"
#include "core/scenario/layer_limit.h"
#include "core/scenario/limits.h"
#include "core/scenario/moves.h"
#include "core/scenario/source.h"

namespace layercast::inline planner {
namespace {

bool any_channel(const Scenario& scenario, const auto& is_so) {
  for (const Group& group : scenario.groups) {
    for (std::size_t mode = 0; mode < std::max<std::size_t>(scenario.modes.size(), 1); ++mode) {
      if (is_so(PhoneChannel({&group.loss, group.coverage}, mode))) return true;
    }
  }
  return false;
}

bool any_own_chain(const Scenario& scenario, const auto& is_so) {
  return any_channel(scenario, [&](const PhoneChannel& channel) {
    const std::optional<TwoStateChain>& own = channel.chains.front();
    return own && !own->is_memoryless() && is_so(*own);
  });
}

std::vector<std::vector<std::uint32_t>> segments_of(const Scenario& scenario,
                                                    std::span<const SizeClass> classes) {
  std::map<LayerSizes, std::size_t> indices;
  for (const SizeClass& each : classes) indices.emplace(each.sizes, indices.size());
  std::vector<std::vector<std::uint32_t>> segments(classes.size());
  const RangeSet planned = scenario.planned_segments();
  for (const Range range : planned.ranges()) {
    for (std::uint32_t segment = range.begin; segment < range.end; ++segment)
      segments[indices.at(layer_sizes(scenario, segment))].push_back(segment);
  }
  return segments;
}

std::vector<std::uint8_t> modes_of(const Scenario& scenario, std::size_t layer) {
  if (!scenario.coding.modes.empty()) return {scenario.coding.modes[layer]};
  std::vector<std::uint8_t> modes(std::max<std::size_t>(scenario.modes.size(), 1));
  std::iota(modes.begin(), modes.end(), 0);
  std::erase_if(modes, [&](std::uint8_t mode) { return !is_mode_open(scenario, mode, layer); });
  std::ranges::stable_sort(modes, {},
                           [&](std::uint8_t mode) { return scenario.packet_bytes_in(mode); });
  return modes;
}

}  // namespace

std::vector<Promise> promises_of(const Scenario& scenario, Protect protect) {
  const std::size_t sizes = size_classes(scenario).size();
  std::vector<Promise> promises;
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    const Group& group = scenario.groups[index];
    if (group.target_layer == 0) continue;
    const std::size_t first = scenario.ladder_of(group).first_needed_for(group.target_layer);
    const std::size_t end = scenario.target_in_plan(group);
    for (const LossModel& loss : under_each_profile(group.loss)) {
      const auto its = std::make_shared<Group>(group);
      its->loss = loss;
      const auto add = [&](std::vector<WeightedPhone> phones) {
        for (WeightedPhone& each : phones) each.phone.owner = {its, &its->loss};
        promises.push_back(
            {index, std::move(phones), first, end, protect == Protect::kGroup, group.stream});
      };
      if (protect == Protect::kGroup) {
        add(judged_phones(*its));
        continue;
      }
      for (PhoneModel phone : worst_candidates(*its, scenario.segments)) {
        phone.sizes = sizes;
        add({{phone}});
      }
    }
  }
  return promises;
}

std::vector<SizeClass> size_classes(const Scenario& scenario) {
  std::vector<SizeClass> classes;
  std::map<LayerSizes, std::size_t> known;
  const RangeSet planned = scenario.planned_segments();
  for (const Range range : planned.ranges()) {
    for (std::uint32_t segment = range.begin; segment < range.end; ++segment) {
      const auto [place, is_new] =
          known.try_emplace(layer_sizes(scenario, segment), classes.size());
      if (is_new) classes.push_back({place->first, 0, segment});
      ++classes[place->second].share;
    }
  }
  for (SizeClass& each : classes) each.share /= static_cast<double>(planned.count());
  return classes;
}

Attendance attendance_in(const Scenario& scenario, RangeSet segments) {
  if (scenario.moves.empty() && segments.count() == scenario.planned_segments().count()) return {};
  return [&scenario, served = std::move(segments)](const Group& group, std::uint32_t segment) {
    return served.contains(segment) ? phone_segments(scenario, group, Range::only(segment)) : 0;
  };
}

Scenario Restriction::applied_to(Scenario scenario) const {
  if (worst_phone) scenario.protect = Protect::kWorstPhone;
  if (mode) scenario.coding.modes.assign(scenario.video.layers(), *mode);
  return scenario;
}

Problem::Problem(const Scenario& scenario)
    : scenario_(&scenario),
      ladders_(scenario.video.ladders()),
      promises_(promises_of(scenario, scenario.protect)),
      classes_(size_classes(scenario)) {
  for (std::size_t layer = 0; layer < scenario.video.layers(); ++layer) {
    double bytes = 0;
    for (const SizeClass& each : classes_) bytes += each.share * each.sizes[layer];
    mean_sizes_.push_back(static_cast<std::uint32_t>(std::ceil(bytes)));
    modes_.push_back(modes_of(scenario, layer));
    streams_.push_back(scenario.video.stream_of(layer));
    is_promised_.push_back(std::ranges::any_of(
        promises_, [&](const Promise& promise) { return promise.needs(layer); }));
  }
  for (const Ladder& ladder : ladders_) lowest_targets_.push_back(ladder.end);
  for (const Promise& promise : promises_)
    lowest_targets_[promise.stream] = std::min(lowest_targets_[promise.stream], promise.end);
}

std::span<const std::vector<std::uint32_t>> Problem::segments_by_class() const {
  return segments_.get([&] { return segments_of(*scenario_, classes_); });
}

std::vector<SizeClass> Problem::classes_met_by(const Attendance& attendance,
                                               const Group& group) const {
  if (!attendance || classes_.size() == 1) return classes_;
  std::vector<SizeClass> met = classes_;
  double all = 0;
  for (std::size_t index = 0; const std::vector<std::uint32_t>& segments : segments_by_class()) {
    double outcomes = 0;
    for (const std::uint32_t segment : segments) outcomes += attendance(group, segment);
    all += met[index++].share = outcomes;
  }
  if (all == 0) return classes_;
  for (SizeClass& each : met) each.share /= all;
  return met;
}

struct Problem::Restricted {
  explicit Restricted(Scenario narrower) : scenario(std::move(narrower)), problem(scenario) {}

  Scenario scenario;
  Problem problem;
};

const Problem& Problem::under(const Restriction& restriction) const {
  if (restriction == Restriction()) return *this;
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Restricted>& known = restricted_[restriction];
  if (!known) {
    known = std::make_shared<Restricted>(restriction.applied_to(*scenario_));
    known->problem.restriction_ = restriction;
  }
  return known->problem;
}

bool lacks_bearers(const Scenario& scenario) {
  const Coding& coding = scenario.coding;
  return coding.bearers == Bearers::kFixed && coding.modes.empty() && scenario.modes.size() > 1;
}

const Problem& Problem::on_bearers(const std::vector<std::uint8_t>& chosen) const {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Restricted>& known = on_bearers_[{chosen.begin(), chosen.end()}];
  if (!known) {
    Scenario bound = *scenario_;
    bound.coding.modes = chosen;
    known = std::make_shared<Restricted>(std::move(bound));
  }
  return known->problem;
}

std::uint32_t Problem::largest_budget() const {
  return std::min<std::uint64_t>(kMaxBudget, kMaxAirBytes / scenario_->packet_bytes);
}

std::uint32_t Problem::within_limits(double slots) const {
  return static_cast<std::uint32_t>(std::clamp<double>(std::round(slots), 1, largest_budget()));
}

std::uint32_t Problem::source_packets(const LayerSizes& sizes, std::size_t layer,
                                      std::uint8_t mode) const {
  const std::size_t stream = streams_[layer];
  const bool is_only_headers =
      layer == ladders_[stream].first &&
      std::all_of(sizes.begin() + layer, sizes.begin() + lowest_targets_[stream],
                  std::logical_not());
  return is_only_headers ? 1 : divide_up(sizes[layer], scenario_->packet_bytes_in(mode));
}

RandomCode Problem::plain_code(std::size_t layer) const {
  const Coding& coding = scenario_->coding;
  return {.field = coding.field,
          .copies = static_cast<std::uint8_t>(coding.scheme == Scheme::kPlain ? 0 : 1),
          .density = coding.density.empty() ? 1 : coding.density[layer]};
}

bool Problem::is_rough() const {
  return alternates() || any_channel(*scenario_, [](const PhoneChannel& channel) {
           return channel.trace != nullptr;
         });
}

bool Problem::alternates() const {
  return any_own_chain(*scenario_, [](const TwoStateChain& chain) { return chain.alternates; });
}

bool Problem::counts_slots() const {
  return any_own_chain(*scenario_, [](const TwoStateChain& chain) {
    return chain.clock == TwoStateChain::Clock::kSlots;
  });
}

bool Problem::has_fades() const {
  return any_channel(*scenario_,
                     [](const PhoneChannel& channel) { return !channel.is_memoryless(); });
}

double Problem::sample_margin() const {
  double margin = 0;
  for (const Group& group : scenario_->groups) {
    if (const auto sampled = PhoneChannel({&group.loss}, 0).sampled)
      margin = std::max(margin, sampled->margin_at(1 - scenario_->plan_for));
  }
  return margin;
}

}  // namespace layercast::inline planner
