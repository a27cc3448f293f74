#include "core/planner/report/comparison.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "core/base/parallel.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/search/bisection.h"
#include "core/planner/search/smallest_budget.h"
#include "core/scenario/source.h"

namespace layercast::inline planner {
namespace {

double least_success(std::span<const GroupPrediction> groups) {
  return std::ranges::min(groups, {}, &GroupPrediction::worst_success).worst_success;
}

// For each layer, a stream that looks as good as it does with all below it.
LayerSizes streams_like(LayerSizes sizes, double overhead) {
  std::partial_sum(sizes.begin(), sizes.end(), sizes.begin());
  for (std::uint32_t& bytes : sizes)
    bytes = static_cast<std::uint32_t>(std::ceil(bytes / (1 + overhead)));
  return sizes;
}

// What the rivals share.
struct Contest {
  Contest(const Planner& planner, const Assessment& assessment)
      : scenario(planner.memory().given()),
        sizes(layer_sizes(scenario, assessment.limiting_segment)),
        needed(planner.memory().needed()),
        fixed(planner.memory().fixed_spread()),
        overhead(scenario.video.layering_overhead) {
    scenario.coding.packets.clear();
  }

  Scenario scenario;  // With the true channels.
  LayerSizes sizes;
  const RunBudget& needed;
  FixedSpread fixed;
  double overhead;
};

// The design in all of the scenario's slots, and the scenario with its spread.
struct Filled {
  Filled(const Problem& problem, const Design& design, std::uint32_t most_slots)
      : scenario(problem.scenario()) {
    Watched none;
    Search search(problem, scenario.budget, design.spread, none, most_slots);
    allocation = search.whole_allocation(search.evaluate(design, Goal::kSafest));
    scenario.spread_ms = design.spread.ms;
    scenario.spread_edge = design.spread.edge_percent;
  }

  Scenario scenario;
  Allocation allocation;
};

Comparison one_stream(const Contest& contest) {
  const LayerSizes streams = streams_like(contest.sizes, contest.overhead);
  Scenario scenario = contest.scenario;
  const std::uint32_t top =
      std::ranges::max(scenario.groups, {}, &Group::target_layer).target_layer;
  for (Group& group : scenario.groups) group.target_layer = std::min(group.target_layer, 1U);
  // The user's choices for the layers say nothing of one stream.
  scenario.coding.modes.clear();
  const std::uint32_t promised = top == 0 ? 0 : streams[top - 1];
  const Problem problem(scenario, {promised}, contest.needed.allowed());
  const RunBudget needed(problem, contest.fixed);

  const auto stream_of = [&](std::int64_t packets) {
    const std::uint32_t payload =
        scenario.packet_bytes_in(needed.lean().design.layers.front().mode);
    return problem.with_sizes(
        {static_cast<std::uint32_t>(std::min<std::int64_t>(packets * payload, streams.back()))});
  };
  const std::int64_t packets =
      !needed.slots() ? 0 : last_for_which(0, scenario.budget + 1, [&](std::int64_t tried) {
        return fit(stream_of(tried), needed.lean(), scenario.budget).has_value();
      });
  const Problem largest = stream_of(packets);
  const Filled filled(largest, needed.lean().design, ~0U);
  const Prediction prediction = predict(filled.scenario, largest.sizes(), filled.allocation);
  return {"one-stream", needed.slots(), prediction.mean_kbps * (1 + contest.overhead),
          largest.sizes().front() >= promised ? least_success(prediction.groups) : 0};
}

std::optional<std::uint32_t> budget_at_equal_rates(const Problem& problem, const Design& design,
                                                   std::uint32_t guess) {
  return first_enough(guess, 1, problem.largest_budget(), [&](std::uint32_t budget) {
    Watched none;
    Search search(problem, budget, design.spread, none);
    return search.certify(search.evaluate(design, Goal::kSafest), Effort::kUsual).kept;
  });
}

// In the plan's own modes, or in the mode of its best protected layer if that does better.
Comparison equal_overhead(const Contest& contest) {
  const Problem problem(contest.scenario, contest.sizes, contest.needed.allowed());
  Design design = contest.needed.lean().design;
  const LayerDesign hardest = std::ranges::max(design.layers, {}, &LayerDesign::rate);
  for (LayerDesign& layer : design.layers)
    layer = {.rate = std::max(hardest.rate, 1.0), .mode = layer.mode};
  std::vector<Design> designs{design};
  if (contest.scenario.coding.modes.empty()) {
    for (LayerDesign& layer : design.layers) layer.mode = hardest.mode;
    if (design != designs.front()) designs.push_back(design);
  }

  Comparison row{"equal-overhead"};
  design = designs.front();
  for (const Design& tried : designs) {
    if (!contest.needed.slots()) break;
    const std::vector<double> packets = wanted_packets(problem, tried);
    const auto budget = budget_at_equal_rates(
        problem, tried, std::lround(std::accumulate(packets.begin(), packets.end(), 0.0)));
    if (!budget || budget >= row.min_budget.value_or(~0U)) continue;
    row.min_budget = budget;
    design = tried;
  }
  const Filled filled(problem, design, ~0U);
  const Prediction prediction = predict(filled.scenario, contest.sizes, filled.allocation);
  row.mean_kbps = prediction.mean_kbps;
  row.worst_success = least_success(prediction.groups);
  return row;
}

// Each phone plays the best stream that it decodes.
double simulcast_kbps(const Scenario& scenario, const LayerSizes& qualities,
                      const Broadcast& streams) {
  Crowd crowd(scenario, streams.slots, 4);
  const std::vector<PathOutcomes> outcomes = crowd.outcomes(streams.layers);
  const std::size_t paths = outcomes.front().failure.size();
  double bytes = 0;
  for (std::size_t path = 0; path < paths; ++path) {
    double without_better = 1;
    for (std::size_t stream = outcomes.size(); stream-- > 0;) {
      bytes += without_better * (1 - outcomes[stream].failure[path]) * qualities[stream];
      without_better *= outcomes[stream].failure[path];
    }
  }
  return bytes / static_cast<double>(paths) * 8 / scenario.segment_ms;
}

// By estimates, scaled to agree with the budget that was certified.
std::optional<double> overhead_at_which_simulcast_wins(const Contest& contest,
                                                       const RunBudget& simulcast) {
  constexpr double kMostTried = 10;
  constexpr int kHalvings = 9;
  if (!simulcast.slots() || !contest.needed.slots()) return std::nullopt;
  const auto estimate = [&](double overhead) {
    return fewest_slots(simulcast.problem().with_sizes(streams_like(contest.sizes, overhead)),
                        simulcast.lean().design, simulcast.lean().watched)
        .slots;
  };
  const double scale = *simulcast.slots() / estimate(contest.overhead);
  const auto loses = [&](double factor) {
    return estimate(factor - 1) * scale > *contest.needed.slots() + 0.5;
  };
  if (!loses(1)) return 0;
  const double factor = largest_for_which(1, 1 + kMostTried, kHalvings, loses);
  return factor < 1 + kMostTried ? std::optional(factor - 1) : std::nullopt;
}

Comparison simulcast(const Contest& contest) {
  const Problem problem(contest.scenario, streams_like(contest.sizes, contest.overhead),
                        contest.needed.allowed(), Problem::Streams::kApart);
  const RunBudget needed(problem, contest.fixed);
  const Filled filled(problem, needed.lean().design, contest.needed.most_slots());
  const Broadcast streams(filled.scenario.timeline(), filled.allocation);
  GroupPrediction worst;
  for (const Group& group : contest.scenario.groups) {
    if (group.target_layer == 0) continue;
    predict_worst_phone(contest.scenario, group, streams.slots,
                        std::span(streams.layers).subspan(group.target_layer - 1, 1), worst);
  }
  return {"simulcast", needed.slots(),
          simulcast_kbps(contest.scenario, streams_like(contest.sizes, 0), streams),
          worst.worst_success, overhead_at_which_simulcast_wins(contest, needed)};
}

Comparison planned(const std::string& name, const Planner& planner) {
  const RunBudget& needed = planner.memory().needed();
  const LayerSizes sizes = layer_sizes(planner.scenario(), needed.limiting_segment());
  const Prediction truth =
      predict(planner.scenario(), sizes, planner.memory().plan(sizes).allocation);
  return {name, needed.slots(), truth.mean_kbps, least_success(truth.groups)};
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
  constexpr std::array kRivals{one_stream, equal_overhead, simulcast, independent_loss, no_spread};
  const Contest contest(planner, assessment);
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
