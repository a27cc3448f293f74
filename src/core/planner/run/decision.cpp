#include "core/planner/run/decision.h"

#include <nlohmann/json.hpp>

#include <algorithm>

#include "core/base/error.h"
#include "core/scenario/limits.h"
#include "core/scenario/schema/setting.h"

namespace layercast::inline planner {
namespace {

using Json = nlohmann::json;

constexpr unsigned kFormat = 3;
// Far beyond any that the search gives.
constexpr Bounds kPositive{1e-20, 1e20};
constexpr Bounds kNotNegative{0, 1e30};

// An empty list is left out.
std::vector<Setting> items_of(const Setting& list, std::size_t most) {
  return list ? list.list(most) : std::vector<Setting>();
}

std::vector<Setting> exactly(std::size_t count, const Setting& list) {
  std::vector<Setting> items = list.list(count);
  if (items.size() != count) list.refuse("are too few");
  return items;
}

std::vector<double> read_numbers(std::size_t count, const Setting& list, Bounds bounds) {
  std::vector<double> numbers;
  for (const Setting& number : exactly(count, list)) numbers.push_back(number.number(bounds));
  return numbers;
}

std::optional<std::uint32_t> read_budget(const Setting& slots) {
  return slots ? std::optional(slots.whole(1, kMaxBudget)) : std::nullopt;
}

SlotOrder read_order(const Setting& document, const Problem& problem) {
  const Scenario& scenario = problem.scenario();
  SlotOrder order{.spread{document["spread_ms"].whole(
                              0, longest_spread_ms(scenario.deadline_ms, scenario.segment_ms)),
                          document["spread_edge"].whole(0, kMaxEdgePercent)},
                  .profile{.run = document["run"].whole(1, kMaxBudget)},
                  .budget = document["table_budget"].whole(1, kMaxBudget)};
  if (scenario.spread_ms.value_or(order.spread.ms) != order.spread.ms)
    document["spread_ms"].refuse("is not the scenario's");
  for (const Setting& row : exactly(problem.layers(), document["profile"]))
    std::ranges::copy(read_numbers(kCells, row, kPositive),
                      order.profile.densities.emplace_back().begin());
  return order;
}

Restriction read_restriction(const Setting& document, const Scenario& scenario) {
  Restriction restriction{.worst_phone = document["worst_phone"] && document["worst_phone"].flag()};
  if (const Setting mode = document["only_mode"]) {
    if (scenario.modes.empty()) mode.refuse("is not the scenario's");
    restriction.mode = mode.whole(0, scenario.modes.size() - 1);
  }
  return restriction;
}

Json json_of(const Grades& grades, const Problem& problem) {
  return std::vector(grades.begin(), grades.begin() + problem.layers());
}

// A hint of a release up to 0.7.0 is for other codes, and is read as one for dense rows.
Codes read_codes(const Setting& document, const Problem& problem) {
  const auto read = [&](const Setting& list) {
    Grades grades{};
    for (std::size_t layer = 0; const Setting& grade : exactly(problem.layers(), list))
      grades[layer++] = grade.whole(0, kLightestGrade);
    return grades;
  };
  Codes codes;
  if (document["grades"]) codes.usual = read(document["grades"]);
  for (const Setting& cover : items_of(document["covers"], problem.classes().size())) {
    LayerSizes sizes;
    for (const Setting& bytes : exactly(problem.layers(), cover["sizes"]))
      sizes.push_back(bytes.whole(0, ~0U));
    codes.exceptions[sizes] = read(cover["grades"]);
  }
  return codes;
}

auto read_hint(std::string_view text, const auto& read) try {
  const Json json = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  return read(Setting(json));
} catch (const BadSetting& error) {
  throw BadInput(std::string("the planner's hint is damaged: ") + error.what());
}

Decision read_decision(const Setting& document, const Problem& problem) {
  const Scenario& scenario = problem.scenario();
  const std::size_t groups = scenario.groups.size();
  Policy policy{
      .budget = scenario.budget,
      .most_slots = document["most_slots"].whole(1, ~0U),
      .goal = static_cast<Goal>(document["goal"].whole(0, static_cast<int>(Goal::kTargets))),
      .guard = document["guard"].number(kChance),
      .each_segment = document["each_segment"].flag(),
      .makes_room = document["makes_room"] && document["makes_room"].flag(),
      .dither = document["dither"].whole(0, kMaxBudget),
      .has_own_packets = !scenario.coding.packets.empty()};
  std::vector<std::uint32_t> binding;
  for (const Setting& terms : items_of(document["binding"], problem.promises().size())) {
    binding.push_back(terms["promise"].whole(0, problem.promises().size() - 1));
    policy.terms.push_back({terms["price"].number(kNotNegative), terms["aim"].number(kPositive),
                            terms["correction"].number(kPositive)});
  }
  policy.codes = read_codes(document, problem);
  Decision decision{.min_budget = read_budget(document["min_budget"]),
                    .peak_budget = read_budget(document["peak_budget"]),
                    .successes_when_sent = read_numbers(groups, document["successes"], kChance)};
  policy.tables =
      std::make_shared<Tables>(problem, read_order(document, problem),
                               read_numbers(groups, document["allowed"], kPositive), binding);
  decision.policy = std::move(policy);
  return decision;
}

}  // namespace

std::string serialize(const Decision& decision) {
  const Policy& policy = decision.policy;
  const SlotOrder& order = policy.tables->order();
  Json document{{"format", kFormat},
                {"spread_ms", order.spread.ms},
                {"spread_edge", order.spread.edge_percent},
                {"profile", order.profile.densities},
                {"run", order.profile.run},
                {"dither", policy.dither},
                {"table_budget", order.budget},
                {"allowed", policy.tables->allowed()},
                {"most_slots", policy.most_slots},
                {"goal", policy.goal},
                {"guard", policy.guard},
                {"each_segment", policy.each_segment},
                {"successes", decision.successes_when_sent}};
  if (policy.makes_room) document["makes_room"] = true;
  const Restriction& restriction = policy.problem().restriction();
  if (restriction.worst_phone) document["worst_phone"] = true;
  if (restriction.mode) document["only_mode"] = *restriction.mode;
  if (decision.min_budget) document["min_budget"] = *decision.min_budget;
  if (decision.peak_budget) document["peak_budget"] = *decision.peak_budget;
  for (std::size_t binding = 0; binding < policy.terms.size(); ++binding) {
    const Terms& terms = policy.terms[binding];
    document["binding"].push_back({{"promise", policy.tables->binding_promises()[binding]},
                                   {"price", terms.price},
                                   {"aim", terms.aim},
                                   {"correction", terms.correction}});
  }
  document["grades"] = json_of(policy.codes.usual, policy.problem());
  for (const auto& [sizes, grades] : policy.codes.exceptions)
    document["covers"].push_back({{"sizes", sizes}, {"grades", json_of(grades, policy.problem())}});
  return document.dump();
}

std::optional<Decision> parse_decision(std::string_view text, const Problem& problem) {
  return read_hint(text, [&](const Setting& document) -> std::optional<Decision> {
    const std::uint64_t format = document["format"].whole();
    refuse_newer_format("the planner's hint", static_cast<double>(format), kFormat);
    if (format < kFormat) return std::nullopt;
    // Only the settled scenario says which modes the hint is for. A search finds the same.
    if (lacks_bearers(problem.scenario())) return std::nullopt;
    return read_decision(document, problem.under(read_restriction(document, problem.scenario())));
  });
}

std::string with_event_hints(std::string hint, const std::vector<std::string>& of_events) {
  if (of_events.empty()) return hint;
  Json document = Json::parse(hint);
  document["events"] = of_events;
  return document.dump();
}

std::vector<std::string> event_hints(std::string_view hint, std::size_t count) {
  std::vector<std::string> hints(count);
  if (hint.empty() || count == 0) return hints;
  read_hint(hint, [&](const Setting& document) {
    std::ranges::transform(exactly(count, document["events"]), hints.begin(), &Setting::text);
  });
  return hints;
}

}  // namespace layercast::inline planner
