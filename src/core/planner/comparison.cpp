#include "core/planner/comparison.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/planner/bisection.h"
#include "core/planner/budget_search.h"
#include "core/planner/chance.h"
#include "core/planner/crowd.h"
#include "core/planner/planner_memory.h"
#include "core/scenario/source.h"

namespace layercast::inline planner {
namespace {

double least_success(const std::vector<GroupPrediction>& groups) {
  return std::ranges::min(groups, {}, &GroupPrediction::worst_success).worst_success;
}

// All of the budget, in proportion to `shares`, with what rounding leaves going to the base.
Packets in_proportion(const Packets& shares, std::uint32_t budget) {
  Packets packets;
  std::uint64_t shares_so_far = 0;
  for (const std::uint32_t share : shares) {
    shares_so_far += share;
    packets.push_back(divide_up(shares_so_far * budget, std::max<std::uint64_t>(total(shares), 1)) -
                      total(packets));
  }
  return packets;
}

// Each layer with all below it.
LayerSizes cumulative(LayerSizes sizes) {
  std::partial_sum(sizes.begin(), sizes.end(), sizes.begin());
  return sizes;
}

Comparison one_stream(const Scenario& layered, const LayerSizes& sizes) {
  const LayerSizes qualities = cumulative(sizes);
  const std::uint32_t top = std::ranges::max(layered.groups, {}, &Group::target_layer).target_layer;
  Scenario scenario = layered;
  for (Group& group : scenario.groups) group.target_layer = std::min(group.target_layer, 1U);
  const auto demand_for = [&](std::int64_t bytes) {
    return Demand(scenario, {static_cast<std::uint32_t>(bytes)}, scenario.plan_for);
  };
  const auto filling_the_budget = [&](const Demand& demand) {
    return allocate(demand.layers, Packets{scenario.budget}, {}, scenario.budget);
  };

  const auto bytes_in = [&](std::int64_t packets) {
    return std::min<std::int64_t>(packets * scenario.packet_bytes, qualities.back());
  };
  const std::int64_t bytes = bytes_in(last_for_which(
      0, divide_up(qualities.back(), scenario.packet_bytes) + 1, [&](std::int64_t packets) {
        const Demand demand = demand_for(bytes_in(packets));
        return packets <= scenario.budget &&
               Examiner(demand, scenario.budget).certify(filling_the_budget(demand)).kept;
      }));
  Prediction prediction =
      predict(scenario, {static_cast<std::uint32_t>(bytes)}, filling_the_budget(demand_for(bytes)));
  const std::uint32_t promised = top == 0 ? 0 : qualities[top - 1];
  return {"one-stream", smallest_budget(demand_for(promised), {}).slots, prediction.mean_kbps,
          bytes >= promised ? least_success(prediction.groups) : 0};
}

Comparison equal_overhead(const Scenario& scenario, const LayerSizes& sizes,
                          const Recipe& layered) {
  const Demand demand(scenario, sizes, scenario.plan_for);
  Packets sources;
  for (const LayerAllocation& layer : demand.layers) sources.push_back(layer.source_packets);
  const auto allocation_at = [&](std::uint32_t budget) {
    return allocate(demand.layers, in_proportion(sources, budget), {}, budget);
  };
  const Prediction prediction = predict(scenario, sizes, allocation_at(scenario.budget));
  Comparison row{"equal-overhead", {}, prediction.mean_kbps, least_success(prediction.groups)};
  if (!layered.rates.empty() || demand.promises.empty()) {
    // Every layer needs about the overhead of the layered plan's best protected one.
    const double guess =
        layered.rates.empty() ? 1 : std::ranges::max(layered.rates) * total(sources);
    row.min_budget =
        first_enough(std::llround(guess), 1, demand.largest_budget, [&](std::uint32_t budget) {
          return Examiner(demand, budget).certify(allocation_at(budget)).kept;
        });
  }
  return row;
}

// Each phone plays the best stream that it decodes.
double simulcast_kbps(const Scenario& scenario, const LayerSizes& qualities,
                      std::span<const PlacedLayer> streams) {
  double bytes = 0;
  for (const PathBlock& paths : sample_crowd(scenario)) {
    PerLane<double> without_better = paths.weight;
    for (std::size_t stream = streams.size(); stream-- > 0;) {
      const PerLane<double> failures =
          Leftover(streams[stream], paths).failures(streams[stream].allocation.code);
      for (std::size_t path = 0; path < kLanes; ++path) {
        bytes += without_better[path] * (1 - failures[path]) * qualities[stream];
        without_better[path] *= failures[path];
      }
    }
  }
  return bytes * 8 / scenario.segment_ms;
}

Comparison simulcast(const Scenario& scenario, const LayerSizes& sizes) {
  const LayerSizes qualities = cumulative(sizes);
  const Demand demand(scenario, qualities, scenario.plan_for, Demand::Streams::kApart);
  const SmallestBudget smallest = smallest_budget(demand, {});
  const Packets shares =
      smallest.allocation.layers.empty() ? qualities : packets_of(smallest.allocation.layers);
  const Allocation allocation =
      allocate(demand.layers, in_proportion(shares, scenario.budget), {}, scenario.budget);

  Comparison row{"simulcast", smallest.slots,
                 simulcast_kbps(scenario, qualities, place(allocation)), 1};
  const Certificate certificate = Examiner(demand, scenario.budget).certify(allocation);
  for (std::size_t promise = 0; promise < demand.promises.size(); ++promise) {
    const double failure =
        either(certificate.findings[promise].failure, demand.promises[promise].spoiled);
    row.worst_success = std::min(row.worst_success, 1 - failure);
  }
  return row;
}

Comparison on_true_channels(const std::string& name, const Assessment& assessment) {
  const std::optional<Prediction>& truth = assessment.with_bursts;
  return {name, assessment.min_budget, truth ? truth->mean_kbps : assessment.mean_kbps,
          least_success(truth ? truth->groups : assessment.groups)};
}

Comparison independent_loss(Scenario scenario) {
  assume_independent(scenario);
  scenario.coding.packets.clear();
  return on_true_channels("independent-loss", assess(Planner(scenario)));
}

}  // namespace

std::vector<Comparison> compare(const Planner& planner, const Assessment& assessment,
                                const Progress& progress) {
  constexpr std::size_t kRows = 5;
  const Scenario& scenario = planner.scenario();
  const LayerSizes sizes = layer_sizes(scenario, assessment.limiting_segment);
  std::vector<Comparison> rows;
  const auto add = [&](Comparison row) {
    rows.push_back(std::move(row));
    progress("comparing", rows.size(), kRows);
  };
  add(on_true_channels("layered", assessment));
  add(one_stream(scenario, sizes));
  add(equal_overhead(scenario, sizes, planner.memory().recipe()));
  add(simulcast(scenario, sizes));
  add(independent_loss(scenario));
  return rows;
}

}  // namespace layercast::inline planner
