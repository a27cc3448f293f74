#include "core/planner/run/warm_start.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <cmath>

#include "core/base/error.h"
#include "core/scenario/limits.h"
#include "core/scenario/schema/setting.h"

namespace layercast::inline planner {
namespace {

using Json = nlohmann::json;

constexpr unsigned kFormat = 2;
// Far beyond any that the search gives.
constexpr Bounds kPlausible{-1e7, 1e7};
constexpr Bounds kNotNegative{0, 1e7};

Json document_of(const Design& design) {
  Json layers = Json::array();
  for (const LayerDesign& layer : design.layers) {
    layers.push_back({{"rate", layer.rate},
                      {"mode", layer.mode},
                      {"ends", layer.order.ends},
                      {"tier", layer.order.tier},
                      {"by_time", layer.order.by_time},
                      {"run", layer.order.run}});
  }
  return {{"layers", layers}, {"dither", design.dither}};
}

Design read_design(const Setting& document, const Problem& problem, Spread spread) {
  Design design{.spread = spread,
                .dither = static_cast<std::uint32_t>(document["dither"].whole(0, kMaxBudget))};
  for (const Setting& layer : document["layers"].list(problem.layers())) {
    const std::vector<std::uint8_t> modes = problem.modes(design.layers.size());
    const auto mode = std::ranges::find(modes, layer["mode"].whole());
    if (mode == modes.end()) layer["mode"].refuse("is not the scenario's");
    design.layers.push_back(
        {.rate = layer["rate"].number(kNotNegative),
         .mode = *mode,
         .order{.ends = layer["ends"].number(kNotNegative),
                .tier = static_cast<std::uint32_t>(layer["tier"].whole(0, kMaxLayers)),
                .by_time = layer["by_time"].number(kPlausible),
                .run = layer["run"].number(kNotNegative)}});
  }
  if (design.layers.size() != problem.layers()) document["layers"].refuse("are too few");
  return design;
}

std::vector<double> read_numbers(const Setting& list, std::size_t most, Bounds bounds) {
  std::vector<double> numbers;
  for (const Setting& number : list.list(most)) numbers.push_back(number.number(bounds));
  return numbers;
}

// An empty list is left out.
std::vector<Setting> items_of(const Setting& list, std::size_t most) {
  return list ? list.list(most) : std::vector<Setting>();
}

WarmStart read_warm_start(const Setting& document, const Scenario& scenario) {
  constexpr std::size_t kMostPoints = 64;
  const std::size_t groups = scenario.groups.size();
  WarmStart start{
      .allowed = read_numbers(document["allowed"], groups, {0, 1}),
      .most_slots = static_cast<std::uint32_t>(document["most_slots"].whole(1, kMaxBudget))};
  if (start.allowed.size() != groups) document["allowed"].refuse("are too few");
  const Problem problem(scenario, scenario.video.sizes.front(), start.allowed);

  const Spread spread{
      static_cast<std::uint32_t>(document["spread_ms"].whole(
          0, longest_spread_ms(scenario.deadline_ms, scenario.segment_ms))),
      static_cast<std::uint32_t>(document["spread_edge"].whole(0, kMaxEdgePercent))};
  if (scenario.spread_ms.value_or(spread.ms) != spread.ms)
    document["spread_ms"].refuse("is not the scenario's");
  start.lean.design = read_design(document["lean"], problem, spread);
  start.rich = read_design(document["rich"], problem, spread);
  for (const Setting& promise : items_of(document["watched"], problem.promises().size())) {
    const std::uint32_t least = start.lean.watched.empty() ? 0 : start.lean.watched.back() + 1;
    start.lean.watched.push_back(promise.whole(least, problem.promises().size() - 1));
  }
  for (const Setting& points : items_of(document["risks"], groups)) {
    RiskCurve& curve = start.risks.emplace_back();
    if (!points["log_failures"]) continue;
    curve = {read_numbers(points["log_failures"], kMostPoints, kPlausible),
             read_numbers(points["log_risks"], kMostPoints, kPlausible)};
    if (curve.log_risks.size() < 2 || curve.log_risks.size() != curve.log_failures.size() ||
        std::ranges::adjacent_find(curve.log_failures, std::less_equal()) !=
            curve.log_failures.end()) {
      points.refuse("is no curve");
    }
  }
  if (!start.risks.empty() && start.risks.size() != groups) document["risks"].refuse("are too few");
  return start;
}

}  // namespace

std::string serialize(const WarmStart& start) {
  Json document{{"format", kFormat},
                {"spread_ms", start.rich.spread.ms},
                {"spread_edge", start.rich.spread.edge_percent},
                {"lean", document_of(start.lean.design)},
                {"rich", document_of(start.rich)},
                {"allowed", start.allowed},
                {"most_slots", start.most_slots}};
  for (const std::uint32_t promise : start.lean.watched) document["watched"].push_back(promise);
  for (const RiskCurve& curve : start.risks) {
    document["risks"].push_back(
        curve.empty() ? Json::object()
                      : Json{{"log_failures", curve.log_failures}, {"log_risks", curve.log_risks}});
  }
  return document.dump();
}

std::optional<WarmStart> parse_warm_start(std::string_view text, const Scenario& scenario) {
  const Json json = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  try {
    const Setting document(json);
    const std::uint64_t format = document["format"].whole();
    refuse_newer_format("the planner's hint", static_cast<double>(format), kFormat);
    if (format < kFormat) return std::nullopt;
    return read_warm_start(document, scenario);
  } catch (const BadSetting& error) {
    throw BadInput(std::string("the planner's hint is damaged: ") + error.what());
  }
}

}  // namespace layercast::inline planner
