#include "core/planner/report/comparison.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "core/base/parallel.h"
#include "core/planner/evaluation/run_reach.h"
#include "core/planner/run/bisection.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/run/prices.h"
#include "core/scenario/limits.h"
#include "core/scenario/source.h"

namespace layercast::inline planner {
namespace {

constexpr std::size_t kPicks = 256;

double least_success(std::span<const GroupPrediction> groups) {
  return std::ranges::min(groups, {}, &GroupPrediction::worst_success).worst_success;
}

// What the rivals share.
struct Contest {
  explicit Contest(const Planner& planner)
      : scenario(planner.memory().given()),
        layered(planner.memory().search().smallest),
        fixed(planner.memory().fixed_spread()),
        overhead(scenario.video.layering_overhead) {
    scenario.coding.packets.clear();
  }

  std::uint32_t top_target() const {
    return std::ranges::max(scenario.groups, {}, &Group::target_layer).target_layer;
  }

  // For each layer, a stream that looks as good as it does with all below it, times `factor`.
  Scenario with_streams(double factor) const {
    Scenario changed = scenario;
    changed.video = {};
    for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
      LayerSizes& sizes = changed.video.sizes.emplace_back(layer_sizes(scenario, segment));
      std::partial_sum(sizes.begin(), sizes.end(), sizes.begin());
      for (std::uint32_t& bytes : sizes)
        bytes = static_cast<std::uint32_t>(std::ceil(bytes * factor));
    }
    return changed;
  }

  // That policy in all of the scenario's slots.
  Comparison row(const std::string& name, const SmallestBudget& smallest, const Policy& policy,
                 double credit) const {
    const PlannedRun run(policy.at_budget(scenario.budget), policy.problem().classes());
    const Scenario& sent = policy.problem().scenario();
    return {name, smallest.slots(), credit * sample_kbps(sent, run, kPicks),
            least_success(predict_worst_phones(sent, run))};
  }

  Scenario scenario;  // With the true channels.
  const SmallestBudget& layered;
  FixedSpread fixed;
  double overhead;
};

// The largest factor on the sizes at which a rival's own policy seems to fit these slots.
double largest_factor(const Policy& policy, std::uint32_t budget, double least, double most,
                      const auto& scenario_at) {
  constexpr int kHalvings = 11;
  return largest_for_which(least, most, kHalvings, [&](double factor) {
    const Scenario scaled = scenario_at(factor);
    const Problem problem(scaled, policy.problem().streams());
    return seems_enough(policy.at_budget(budget).for_problem(problem));
  });
}

// The source packets in the mean segment of a stream that looks as good as so many layers.
double stream_packets(const Contest& contest, std::size_t layers, std::size_t mode) {
  double packets = 0;
  for (const SizeClass& each : contest.layered.policy.problem().classes()) {
    const double bytes = std::accumulate(each.sizes.begin(), each.sizes.begin() + layers, 0.0);
    packets += each.share * std::ceil(std::ceil(bytes / (1 + contest.overhead)) /
                                      contest.scenario.packet_bytes_in(mode));
  }
  return packets;
}

// `modes` is empty, or holds the one that it must be sent in.
Comparison stream_in(const Contest& contest, const std::vector<std::uint8_t>& modes) {
  constexpr double kLeastShare = 1e-3;
  const auto stream_of = [&](std::size_t layers, double share) {
    Scenario scenario = contest.with_streams(share / (1 + contest.overhead));
    for (LayerSizes& sizes : scenario.video.sizes) sizes = {layers == 0 ? 0 : sizes[layers - 1]};
    for (Group& group : scenario.groups) group.target_layer = std::min(group.target_layer, 1U);
    scenario.coding.modes = modes;
    return scenario;
  };
  const Scenario promised = stream_of(contest.top_target(), 1);
  const Problem problem(promised);
  const SmallestBudget smallest = smallest_budget(problem, contest.fixed);

  const auto cut_to = [&](double share) {
    return stream_of(contest.scenario.video.layers(), share);
  };
  const Scenario largest =
      cut_to(smallest.slots()
                 ? largest_factor(smallest.policy, contest.scenario.budget, kLeastShare, 1, cut_to)
                 : 0);
  const Problem sent(largest);
  Comparison row =
      contest.row("one-stream", smallest, smallest.policy.for_problem(sent), 1 + contest.overhead);
  if (smallest.slots().value_or(~0U) > contest.scenario.budget) row.worst_success = 0;
  return row;
}

Comparison one_stream(const Contest& contest) { return stream_in(contest, {}); }

Comparison block_fec(const Contest& layered) {
  Contest contest = layered;
  contest.scenario.coding = {.scheme = Scheme::kSystematic};
  contest.scenario.spread_ms = 0;
  contest.fixed = {0};
  std::optional<Comparison> best;
  for (std::size_t mode = 0; mode < contest.scenario.mode_count(); ++mode) {
    Comparison row = stream_in(contest, {static_cast<std::uint8_t>(mode)});
    const double sources = stream_packets(contest, contest.top_target(), mode);
    if (row.min_budget && sources > 0) row.overhead = *row.min_budget / sources - 1;
    if (!best || row.min_budget.value_or(~0U) < best->min_budget.value_or(~0U)) best = row;
  }
  best->name = "block-fec";
  return *best;
}

// A packet takes 1 / (1 - loss) slots on average, and each phone has the mode that suits it.
double unicast_slots(const Contest& contest, const Group& group) {
  constexpr std::size_t kSeats = 200;
  std::vector<WeightedPhone> phones = kinds_of_phone(group.loss, 0, group.coverage);
  if (phones.empty()) {
    for (std::size_t seat = 0; seat < kSeats; ++seat)
      phones.push_back({{&group.loss, group.coverage * (seat + 0.5) / kSeats}, 1.0 / kSeats});
  }
  std::vector<double> slots(phones.size(), std::numeric_limits<double>::infinity());
  for (std::size_t mode = 0; mode < contest.scenario.mode_count(); ++mode) {
    const LossModel loss = in_mode(group.loss, mode);
    const double packets = stream_packets(contest, group.target_layer, mode);
    if (packets == 0) return 0;
    for (std::size_t index = 0; index < phones.size(); ++index) {
      const double arrives =
          (1 - mean_loss(loss, phones[index].phone.placement)) * (1 - loss.corrupt);
      if (arrives > 0)
        slots[index] = std::min(slots[index], phones[index].weight * packets / arrives);
    }
  }
  return group.coverage * std::accumulate(slots.begin(), slots.end(), 0.0);
}

// In too few slots it serves as many phones as fit.
Comparison unicast(const Contest& contest) {
  const Scenario& scenario = contest.scenario;
  const std::vector<double> kbps = scenario.layer_kbps();
  double slots = 0;
  double mean_kbps = 0;
  for (const Group& group : scenario.groups) {
    if (group.target_layer == 0) continue;
    slots += group.phones * unicast_slots(contest, group);
    mean_kbps += group.coverage * kbps[group.target_layer - 1] * group.phones / scenario.phones();
  }
  Comparison row{
      .name = "unicast",
      .mean_kbps = mean_kbps * scenario.budget / std::max<double>(slots, scenario.budget),
      .worst_success = slots <= scenario.budget ? 1.0 : 0.0};
  if (slots <= kMaxBudget) row.min_budget = std::max(std::ceil(slots), 1.0);
  if (std::isfinite(slots)) row.slots_per_phone = slots / scenario.phones();
  if (const std::optional<std::uint32_t> layers = contest.layered.slots(); layers && slots > 0)
    row.break_even_phones = std::floor(1.0 * *layers * scenario.phones() / slots);
  return row;
}

Comparison equal_overhead(const Contest& contest) {
  const Problem problem(contest.scenario);
  Policy policy = first_policy(
      problem, {contest.layered.policy.tables->order().spread, Profile::even(problem.layers())});
  policy.goal = Goal::kEqualOverhead;
  if (contest.scenario.protect == Protect::kGroup)
    policy = policy.with_allowed(contest.layered.policy.tables->allowed());
  const std::optional<Policy> estimated =
      contest.layered.slots() ? estimated_budget(policy, true) : std::nullopt;
  const SmallestBudget smallest = estimated ? certified_budget(*estimated) : SmallestBudget{policy};
  return contest.row("equal-overhead", smallest, smallest.policy, 1);
}

Comparison simulcast(const Contest& contest) {
  constexpr double kMostOverhead = 10;
  const auto streams_at = [&](double factor) { return contest.with_streams(factor); };
  const Scenario streams = streams_at(1 / (1 + contest.overhead));
  const Problem problem(streams, Streams::kApart);
  const SmallestBudget smallest = smallest_budget(problem, contest.fixed);
  Comparison row = contest.row("simulcast", smallest, smallest.policy, 1 + contest.overhead);
  if (!smallest.slots() || !contest.layered.slots()) return row;
  const double least = 1 / (1 + kMostOverhead);
  const double factor =
      largest_factor(smallest.policy, *contest.layered.slots(), least, 1, streams_at);
  if (factor > least) row.wins_at_overhead = 1 / factor - 1;
  return row;
}

Comparison planned(const std::string& name, const Planner& planner) {
  const Prediction truth = predict(planner.scenario(), planner.memory().run());
  return {name, planner.memory().search().smallest.slots(), truth.mean_kbps,
          least_success(truth.groups)};
}

Comparison independent_loss(const Contest& contest) {
  Scenario scenario = contest.scenario;
  assume_independent(scenario);
  return planned("independent-loss", Planner(scenario));
}

Comparison no_spread(const Contest& contest) {
  Scenario scenario = contest.scenario;
  scenario.spread_ms = 0;
  return planned("no-spread", Planner(scenario));
}

}  // namespace

std::vector<Comparison> compare(const Planner& planner, const Assessment& assessment,
                                const Progress& progress) {
  constexpr std::string_view kTask = "comparing";
  constexpr std::array kRivals{one_stream, equal_overhead, simulcast, independent_loss,
                               no_spread,  block_fec,      unicast};
  const Contest contest(planner);
  const std::optional<Prediction>& truth = assessment.with_bursts;
  std::vector<Comparison> rows(1 + kRivals.size());
  rows.front() = {"layered", assessment.min_budget, truth ? truth->mean_kbps : assessment.mean_kbps,
                  least_success(truth ? truth->groups : assessment.groups)};
  progress(kTask, 0, 1);
  in_parallel(kRivals.size(),
              threads_for(std::max(contest.scenario.budget, 2 * assessment.min_budget.value_or(0))),
              [&](std::size_t rival) { rows[rival + 1] = kRivals[rival](contest); });
  progress(kTask, 1, 1);
  return rows;
}

}  // namespace layercast::inline planner
