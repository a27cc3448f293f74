#include "core/planner/report/comparison.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "core/base/parallel.h"
#include "core/planner/evaluation/run_reach.h"
#include "core/planner/report/unicast.h"
#include "core/planner/run/bisection.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/run/prices.h"
#include "core/scenario/moves.h"
#include "core/scenario/open_profile.h"
#include "core/scenario/packet_choice.h"
#include "core/scenario/source.h"

namespace layercast::inline planner {
namespace {

constexpr std::size_t kPicks = 256;

// What the rivals share.
struct Contest {
  explicit Contest(const Planner& planner)
      : given(planner.memory().given()),
        scenario(planner.memory().assumed()),
        layered(planner.memory().on_leanest_bearers().search().budgets.own()),
        min_slots(planner.memory().on_leanest_bearers().search().min_slots()),
        fixed(planner.memory().fixed_spread()),
        overhead(scenario.video.has_only_renditions() ? 0 : scenario.video.layering_overhead) {
    // All send the same video: the one that the plan's cap leaves.
    given.video.capped = false;
    given.events.clear();
    given.coding.packets.clear();
    scenario.coding.packets.clear();
    given.coding.modes = scenario.coding.modes = planner.given().coding.modes;
  }

  // For each layer, a stream that looks as good as it does with all below it, times `factor`.
  Scenario with_streams(double factor) const {
    Scenario changed = scenario;
    // No rival is held to a limit of this program.
    changed.video = {.streams = {}, .most_layer_packets = kMaxBudget};
    for (const VideoStream& stream : scenario.video.streams)
      changed.video.streams.push_back({.first = stream.first});
    for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
      LayerSizes& sizes = changed.video.sizes.emplace_back(layer_sizes(scenario, segment));
      for (const Ladder& ladder : scenario.video.ladders()) {
        const std::span own = ladder.part_of(sizes);
        if (!ladder.renditions) std::partial_sum(own.begin(), own.end(), own.begin());
      }
      for (std::uint32_t& bytes : sizes)
        bytes = static_cast<std::uint32_t>(std::ceil(bytes * factor));
    }
    return changed;
  }

  // The first way that fits the budget, or else the one that needs least.
  const SmallestBudget& taken(const std::vector<SmallestBudget>& ways) const {
    return ways.front().fits(scenario.budget) ? ways.front() : ways.back();
  }

  // That policy in all of the scenario's slots, on the true channels.
  Comparison row(const std::string& name, std::optional<std::uint32_t> min_budget,
                 const Policy& policy, double credit) const {
    const PlannedRun run(policy.at_budget(scenario.budget), policy.classes());
    Scenario sent = policy.problem().scenario();
    for (std::size_t group = 0; group < sent.groups.size(); ++group)
      sent.groups[group].loss = given.groups[group].loss;
    return {name, min_budget, credit * sample_kbps(sent, run, kPicks),
            least_success(sent, predict_worst_phones(sent, run))};
  }

  Scenario given;
  // With the channels that the planner was told of, for which every approach is planned.
  Scenario scenario;
  const SmallestBudget& layered;
  std::optional<std::uint32_t> min_slots;
  FixedSpread fixed;
  // What the scenario's own bytes have more than a stream that looks as good.
  double overhead;
};

// The largest factor on the sizes at which a rival's own policy seems to fit these slots.
double largest_factor(const Policy& policy, std::uint32_t budget, double least, double most,
                      const auto& scenario_at) {
  constexpr int kHalvings = 11;
  const Policy at_budget = policy.at_budget(budget);
  return largest_for_which(least, most, kHalvings, [&](double factor) {
    const Scenario scaled = scenario_at(factor);
    const Problem problem(scaled);
    return seems_enough(at_budget.for_problem(problem).for_neediest());
  });
}

// Of a problem in which each stream has one layer in one mode.
std::optional<double> overhead_of_largest(const Problem& problem,
                                          std::optional<std::uint32_t> slots) {
  const bool may_shed = problem.scenario().shed_peaks && problem.classes().size() > 1;
  if (!slots || may_shed || problem.promises().empty()) return std::nullopt;
  double largest = 0;
  for (const SizeClass& each : problem.classes()) {
    double sources = 0;
    for (std::size_t layer = 0; layer < problem.layers(); ++layer) {
      if (problem.is_promised(layer))
        sources += problem.source_packets(each.sizes, layer, problem.modes(layer).front());
    }
    largest = std::max(largest, sources);
  }
  return largest > 0 ? std::optional(*slots / largest - 1) : std::nullopt;
}

Comparison stream_row(const Contest& contest, bool is_block_fec) {
  constexpr double kLeastShare = 1e-3;
  constexpr std::int64_t kSteps = 512;
  // For each of the scenario's streams.
  const std::vector<Ladder> ladders = contest.scenario.video.ladders();
  std::vector<std::uint32_t> tops(ladders.size());
  for (const Group& group : contest.scenario.groups)
    tops[group.stream] = std::max(tops[group.stream], contest.scenario.target_in_plan(group));
  const auto stream_of = [&](bool is_whole, double share) {
    Scenario scenario = contest.with_streams(share / (1 + contest.overhead));
    for (LayerSizes& sizes : scenario.video.sizes) {
      LayerSizes best;
      for (const Ladder& ladder : ladders) {
        const std::uint32_t layer = is_whole ? ladder.end : tops[best.size()];
        best.push_back(layer == 0 ? 0 : sizes[layer - 1]);
      }
      sizes = best;
    }
    for (std::uint32_t first = 0; VideoStream & stream : scenario.video.streams)
      stream.first = first++;
    for (Group& group : scenario.groups) group.target_layer = std::min(group.target_layer, 1U);
    // The user's choices for the layers say nothing of one stream.
    scenario.coding.modes.clear();
    return scenario;
  };
  Planner::Memory promised(stream_of(false, 1), contest.fixed, "");
  const Planner::Memory::Budgets budgets = promised.budgets();
  const SmallestBudget smallest = contest.taken({budgets.own(), budgets.least()});

  const auto cut_to = [&](double share) { return stream_of(true, share); };
  const double hoped = smallest.slots() ? largest_factor(smallest.policy, contest.scenario.budget,
                                                         kLeastShare, 1, cut_to)
                                        : 0;
  // The tables only say where to look. They know no trace's worst offset.
  const auto policy_for = [&](const Problem& sent) {
    return smallest.policy.for_problem(sent).at_budget(contest.scenario.budget);
  };
  // They may also be too cautious, so the steps begin at twice their share.
  const auto cut_by = [&](std::int64_t steps) {
    return cut_to(std::min(2 * hoped * (kSteps - steps) / kSteps, 1.0));
  };
  const auto fits = [&](std::int64_t steps) {
    return certified(policy_for(Problem(cut_by(steps))), Effort::kUsual).has_value();
  };
  const Scenario largest = cut_by(
      hoped > kLeastShare
          ? first_enough(kSteps / 2, hoped < 1 ? 0 : kSteps / 2, kSteps - 1, fits).value_or(kSteps)
          : kSteps);
  const Problem sent(largest);
  const std::optional<CertifiedRun> found = certified(policy_for(sent), Effort::kUsual);
  Comparison row = contest.row(is_block_fec ? "block-fec" : "one-stream", promised.min_slots(),
                               found ? found->policy() : policy_for(sent), 1 + contest.overhead);
  if (std::ranges::max(tops) > 0 && row.min_budget.value_or(~0U) > contest.scenario.budget)
    row.worst_success = 0;
  if (is_block_fec)
    row.overhead = overhead_of_largest(budgets.least().policy.problem(), row.min_budget);
  return row;
}

Comparison one_stream(const Contest& contest) { return stream_row(contest, false); }

Comparison block_fec(const Contest& contest) {
  Contest framed = contest;
  framed.scenario.coding = {.scheme = Scheme::kSystematic, .bearers = Bearers::kFixed};
  framed.scenario.spread_ms = 0;
  framed.fixed = {.ms = 0};
  return stream_row(framed, true);
}

// In too few slots it serves as many phones as fit.
Comparison unicast(const Contest& contest) {
  const Scenario& scenario = contest.scenario;
  const std::vector<double> kbps = scenario.layer_kbps();
  std::vector<Scenario> rates;
  if (scenario.packet_choice && scenario.packet_choice->standard.has_one_mode)
    rates = in_each_shape(contest.given);
  std::ranges::for_each(rates, meet_neediest_profiles);
  const double served =
      scenario.budget / std::max<double>(unicast_slots(contest.given, rates), scenario.budget);
  Comparison row{.name = "unicast"};
  for (const Group& group : scenario.groups) {
    if (group.target_layer == 0) continue;
    row.mean_kbps += served * kbps[scenario.target_in_plan(group) - 1] * group.coverage *
                     mean_phones(scenario, group) / scenario.phones();
    row.worst_success = served < 1 ? 0.0 : 1.0;
  }
  for (Scenario& each : rates) each = as_assumed(std::move(each));
  const double slots = unicast_slots(scenario, rates);
  if (!std::isfinite(slots)) return row;
  if (slots < ~0U) row.min_budget = static_cast<std::uint32_t>(std::max(std::ceil(slots), 1.0));
  const double each = slots / scenario.phones();
  row.slots_per_phone = each;
  if (contest.min_slots && each > 0)
    row.break_even_phones = static_cast<std::uint64_t>(*contest.min_slots / each);
  return row;
}

Comparison equal_overhead(const Contest& contest) {
  const Problem problem(contest.scenario);
  const Spread spread = contest.layered.policy.tables->order().spread;
  const std::vector<SmallestBudget> ways =
      smallest_budgets(problem, {.fixed{spread.ms, spread.edge_percent},
                                 .sheds_peaks = contest.scenario.shed_peaks,
                                 .goal = Goal::kEqualOverhead,
                                 .most = contest.layered.slots() ? ~0U : 0});
  return contest.row("equal-overhead", ways.back().slots(), contest.taken(ways).policy, 1);
}

// For each layer, a whole video that looks as good, if that takes `factor` times its bytes.
Scenario as_renditions(const Contest& contest, double factor) {
  Scenario changed = contest.with_streams(factor);
  for (VideoStream& stream : changed.video.streams) stream.renditions = true;
  return changed;
}

// Layers that look as good as the renditions, if that takes `factor` times their bytes.
Scenario as_layers(const Contest& contest, double factor) {
  Scenario changed = contest.with_streams(factor);
  for (LayerSizes& sizes : changed.video.sizes) {
    for (const Ladder& ladder : contest.scenario.video.ladders()) {
      const std::span its = ladder.part_of(sizes);
      std::partial_sum(its.begin(), its.end(), its.begin(),
                       [](std::uint32_t below, std::uint32_t own) { return std::max(below, own); });
      std::adjacent_difference(its.begin(), its.end(), its.begin());
    }
  }
  return changed;
}

// With the spare slots spent on bitrate. As a best effort does, it sheds peaks where it must.
Policy richest_policy(const SmallestBudget& taken, std::uint32_t budget) {
  const Policy lean = taken.fits(budget) ? taken.policy : taken.policy.shedding();
  Policy richest = for_bitrate(lean.at_budget(budget));
  const bool has_room = taken.certified && settle_prices(richest).ratio <= 1;
  const std::optional<CertifiedRun> rich =
      has_room ? certified(calibrated(richest), Effort::kUsual) : std::nullopt;
  return rich ? rich->policy() : lean;
}

// Simulcast for layers, and layers for renditions.
Comparison other_encoding(const Contest& contest) {
  const bool is_layered = contest.scenario.video.has_only_renditions();
  const auto encoded = [&](double factor) {
    return (is_layered ? as_layers : as_renditions)(contest, factor);
  };
  const double dearer = 1 + contest.scenario.video.layering_overhead;
  const Scenario sent = encoded(is_layered ? dearer : 1 / dearer);
  const Problem problem(sent);
  const std::vector<SmallestBudget> ways =
      smallest_budgets(problem, {contest.fixed, sent.shed_peaks});
  const SmallestBudget& taken = contest.taken(ways);
  const auto row_of = [&](const Policy& policy) {
    return contest.row(is_layered ? "layered" : "simulcast", ways.back().slots(), policy,
                       is_layered ? 1 / dearer : dearer);
  };
  Comparison row = lacks_bearers(sent) && taken.fits(sent.budget)
                       ? row_of(Planner(sent).memory().policy())
                       : row_of(richest_policy(taken, sent.budget));
  if (!row.min_budget || !contest.layered.slots()) return row;

  // Overheads are tried up to 3 for layers, and up to 10 against them.
  const auto [least, most] = is_layered ? std::pair(1.0, 4.0) : std::pair(1.0 / 11, 1.0);
  const double factor =
      largest_factor(ways.back().policy, *contest.layered.slots(), least, most, encoded);
  if (is_layered ? factor < most : factor > least)
    row.wins_at_overhead = (is_layered ? factor : 1 / factor) - 1;
  return row;
}

Comparison planned(const std::string& name, const Planner& planner) {
  const Prediction truth =
      predict(planner.scenario(), planner.memory().run(), {}, planner.memory().attendance());
  return {name, planner.memory().on_leanest_bearers().search().min_slots(), truth.mean_kbps,
          least_success(planner.scenario(), truth.groups)};
}

Comparison independent_loss(const Contest& contest) {
  Scenario scenario = contest.given;
  assume_independent(scenario);
  return planned("independent-loss", Planner(scenario));
}

Comparison no_spread(const Contest& contest) {
  Scenario scenario = contest.given;
  scenario.spread_ms = 0;
  return planned("no-spread", Planner(scenario));
}

}  // namespace

std::vector<Comparison> compare(const Planner& planner, const Assessment& assessment,
                                const Progress& progress) {
  constexpr std::string_view kTask = "comparing";
  constexpr std::array kRivals{one_stream, equal_overhead, other_encoding, independent_loss,
                               no_spread,  block_fec,      unicast};
  // No rival is planned for events, so no row is held to the bearers that they chose.
  if (!planner.event_plans().empty()) {
    Scenario calm = planner.given();
    calm.events.clear();
    const Planner without_events(calm);
    return compare(without_events, assess(without_events), progress);
  }
  const Contest contest(planner);
  const std::optional<Prediction>& truth = assessment.with_bursts;
  std::vector<Comparison> rows(1 + kRivals.size());
  rows.front() = {"layered", assessment.min_budget, truth ? truth->mean_kbps : assessment.mean_kbps,
                  least_success(contest.scenario, truth ? truth->groups : assessment.groups)};
  if (contest.given.video.cap)
    rows.front().min_budget = planner.memory().on_leanest_bearers().min_slots();
  if (contest.scenario.video.has_only_renditions()) rows.front().name = "renditions";
  progress(kTask, 0, 1);
  in_parallel(kRivals.size(),
              threads_for(std::max(contest.scenario.budget, 2 * assessment.min_budget.value_or(0))),
              [&](std::size_t rival) { rows[rival + 1] = kRivals[rival](contest); });
  progress(kTask, 1, 1);
  return rows;
}

}  // namespace layercast::inline planner
