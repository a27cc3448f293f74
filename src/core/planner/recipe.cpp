#include "core/planner/recipe.h"

#include <nlohmann/json.hpp>

#include "core/base/error.h"
#include "core/scenario/limits.h"

namespace layercast::inline planner {
namespace {

constexpr unsigned kFormat = 1;

double multiple_in(const nlohmann::json& number) {
  const auto multiple = number.get<double>();
  if (multiple < 0 || multiple > kMaxBudget) throw BadInput("the planner's hint is out of range");
  return multiple;
}

}  // namespace

std::vector<double> rates_of(const Allocation& allocation) {
  std::vector<double> rates;
  for (const LayerAllocation& layer : allocation.layers) {
    rates.push_back(1.0 * layer.packets / std::max(layer.source_packets, 1U));
  }
  return rates;
}

std::string serialize(const Recipe& recipe) {
  auto layers = nlohmann::json::array();
  for (const LayerShape& layer : recipe.shape.layers) {
    layers.push_back({{"ends", layer.ends}, {"run", layer.run}});
  }
  return nlohmann::json{{"format", kFormat},
                        {"layers", layers},
                        {"shared_ends", recipe.shape.shared_ends},
                        {"rates", recipe.rates}}
      .dump();
}

Recipe parse_recipe(std::string_view text) {
  try {
    const auto json = nlohmann::json::parse(text);
    refuse_newer_format("the planner's hint", json.at("format"), kFormat);
    Recipe recipe{.shape{.shared_ends = json.at("shared_ends").get<bool>()}};
    for (const auto& layer : json.at("layers")) {
      recipe.shape.layers.push_back({multiple_in(layer.at("ends")), multiple_in(layer.at("run"))});
    }
    for (const auto& rate : json.at("rates")) recipe.rates.push_back(multiple_in(rate));
    return recipe;
  } catch (const nlohmann::json::exception& error) {
    throw BadInput(std::string("the planner's hint is damaged: ") + error.what());
  }
}

}  // namespace layercast::inline planner
