// find_recipe(): the search for the order of the slots.
#include <algorithm>
#include <array>
#include <cmath>

#include "planner/budget_search.h"
#include "planner/recipe.h"

namespace layercast {
namespace {

// Tries shapes on one allocation, and keeps the one for which the model needs the fewest packets.
class ShapeSearch {
 public:
  ShapeSearch(const Demand& demand, const Allocation& allocation, Shape start)
      : examiner_(demand, allocation.schedule.size()),
        layers_(allocation.layers),
        best_(std::move(start)) {
    best_.layers.resize(layers_.size());
    schedule_ = lay_out(best_).schedule;
    needed_ = needed_with(lay_out(best_));
  }

  const Shape& best() const { return best_; }

  // Layers that fail together gain only if they all get the same share of the ends.
  void try_shared_ends() {
    for (std::size_t top = 1; top <= layers_.size(); ++top) {
      for (const double share : {0.03, 0.06, 0.12}) {
        Shape shape{.layers = std::vector<LayerShape>(layers_.size()), .shared_ends = true};
        for (std::size_t layer = 0; layer < top; ++layer) {
          shape.layers[layer].ends = share * layers_[layer].packets / sources(layer);
        }
        consider(shape);
      }
    }
  }

  void try_layer(std::size_t layer) {
    for (const double run : {0.0, 0.25, 0.5, 1.0}) {
      for (const double ends : {0.0, 0.1, 0.2, 0.35, 0.5, 0.75, 1.0}) {
        Shape shape = best_;
        shape.layers[layer] = {ends, run};
        consider(shape);
      }
    }
    Shape shape = best_;
    shape.shared_ends = !shape.shared_ends;
    consider(shape);
  }

 private:
  double sources(std::size_t layer) const { return std::max(layers_[layer].source_packets, 1U); }

  Allocation lay_out(const Shape& shape) const {
    return allocate(layers_, packets_of(layers_), shape, examiner_.budget());
  }

  double needed_with(Allocation allocation) {
    const Trial trial = examiner_.examine(std::move(allocation));
    return trial.model.cheapest(examiner_.demand().allowed()).total;
  }

  bool consider(const Shape& shape) {
    constexpr double kWorthwhile = 0.0005;
    Allocation allocation = lay_out(shape);
    if (allocation.schedule == schedule_) return false;
    const double needed = needed_with(allocation);
    if (needed > needed_ * (1 - kWorthwhile)) return false;
    best_ = shape;
    needed_ = needed;
    schedule_ = std::move(allocation.schedule);
    return true;
  }

  Examiner examiner_;
  std::vector<LayerAllocation> layers_;
  Shape best_;
  std::vector<std::uint8_t> schedule_;
  double needed_ = 0;
};

}  // namespace

Recipe find_recipe(const Demand& demand) {
  Recipe recipe;
  if (demand.promises.empty()) return recipe;
  std::optional<Trial> trial = approach_smallest_budget(demand, recipe);
  if (!trial || trial->allocation.schedule.size() == demand.largest_budget) return recipe;
  ShapeSearch search(demand, trial->allocation, recipe.shape);
  search.try_shared_ends();
  for (std::size_t layer = 0; layer < demand.layers.size(); ++layer) search.try_layer(layer);
  recipe = {search.best(), rates_of(trial->allocation)};
  recipe.rates = rates_of(approach_smallest_budget(demand, recipe)->allocation);
  return recipe;
}

}  // namespace layercast
