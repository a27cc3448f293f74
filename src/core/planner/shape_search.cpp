// find_recipe(): the search for the order of the slots.
#include <algorithm>
#include <array>

#include "core/planner/budget_search.h"
#include "core/planner/recipe.h"

namespace layercast::inline planner {
namespace {

// In multiples of a layer's source packets. An end or a run of 1 is enough to decode by itself.
constexpr std::array kEnds{0.0, 0.1, 0.2, 0.35, 0.5, 0.75, 1.0};
constexpr std::array kRuns{0.0, 0.25, 0.5, 1.0};
// In shares of a layer's packets.
constexpr std::array kSharedEnds{0.03, 0.06, 0.12};

// Improves a shape step by step, at one budget. Each step screens its candidates on the present
// packets, and takes the best one only if it still wins with the packets balanced for it.
class ShapeSearch {
 public:
  // `start` is balanced for `shape`.
  ShapeSearch(const Demand& demand, const Trial& start, Shape shape)
      : examiner_(demand, start.allocation.schedule.size()),
        allowed_(demand.allowed()),
        shape_(std::move(shape)),
        best_(start) {}

  Recipe recipe() const { return {shape_, rates_of(best_.allocation)}; }

  void sweep(const Progress& progress) {
    if (shape_.layers == std::vector<LayerShape>(shape_.layers.size())) try_shared_ends();
    for (std::size_t layer = 0; layer < shape_.layers.size(); ++layer) {
      try_layer(layer, &LayerShape::ends, kEnds);
      try_layer(layer, &LayerShape::run, kRuns);
      progress("ordering the layers' slots", layer + 1, shape_.layers.size());
    }
    take_best_of({{shape_.layers, !shape_.shared_ends}});
  }

 private:
  // Layers that fail together gain only if they all get the same share of the ends.
  void try_shared_ends() {
    const std::vector<double> rates = rates_of(best_.allocation);
    std::vector<Shape> shapes;
    for (const double share : kSharedEnds) {
      Shape shape{.layers = shape_.layers, .shared_ends = true};
      for (std::size_t layer = 0; layer < rates.size(); ++layer) {
        shape.layers[layer].ends = share * rates[layer];
        shapes.push_back(shape);
      }
    }
    take_best_of(shapes);
  }

  void try_layer(std::size_t layer, double LayerShape::*trait, std::span<const double> values) {
    std::vector<Shape> shapes;
    for (const double value : values) {
      shapes.push_back(shape_);
      shapes.back().layers[layer].*trait = value;
    }
    take_best_of(shapes, shape_.layers[layer].*trait == 0);
  }

  double needed(const Trial& trial) const { return trial.model.cheapest(allowed_).total; }

  // `ordered` shapes go ever further in one direction, which is left once it only gets worse.
  void take_best_of(const std::vector<Shape>& shapes, bool ordered = false) {
    constexpr double kHopeless = 0.004;
    constexpr double kWorthwhile = 0.0005;
    const std::vector<LayerAllocation>& layers = best_.allocation.layers;
    const double to_beat = needed(best_) * (1 - kWorthwhile);
    double least = to_beat;
    double last = to_beat;
    const Shape* promising = nullptr;
    std::vector<std::uint8_t> last_schedule;
    for (const Shape& shape : shapes) {
      Allocation allocation = allocate(layers, packets_of(layers), shape, examiner_.budget());
      if (allocation == best_.allocation || allocation.schedule == last_schedule) continue;
      last_schedule = allocation.schedule;
      const double slots = needed(examiner_.examine(std::move(allocation)));
      if (ordered && slots > least * (1 + kHopeless) && slots > last) break;
      last = slots;
      if (slots < least) {
        least = slots;
        promising = &shape;
      }
    }
    if (promising == nullptr) return;
    Trial balanced = *balance(examiner_, {*promising, rates_of(best_.allocation)}, allowed_);
    if (balanced.excess(allowed_) >= best_.excess(allowed_) || needed(balanced) >= to_beat) return;
    shape_ = *promising;
    best_ = std::move(balanced);
  }

  Examiner examiner_;
  PerPromise allowed_;
  Shape shape_;
  Trial best_;
};

// Against fades that are over within a hundredth of the segment, nothing beats an even spread.
bool has_long_fades(const Demand& demand, std::uint32_t budget) {
  constexpr double kLeastMemory = 0.2;
  constexpr std::uint32_t kParts = 100;
  return budget > 1 && std::ranges::any_of(demand.promises, [&](const Promise& promise) {
           const Channel channel(*promise.loss, demand.timing_at(budget), promise.placement);
           return !channel.chain() ||
                  channel.memory(0, std::max(budget / kParts, 1U)) > kLeastMemory;
         });
}

struct Candidate {
  Recipe recipe;
  std::uint32_t slots = 0;  // About the smallest budget.
};

// A small gain may be lost again to whole packets or to the certificate, so it is put to the test.
bool needs_less(const Demand& demand, const Candidate& one, const Candidate& other) {
  const double doubt = std::max(0.003 * other.slots, 5.0);
  if (one.slots > other.slots + doubt) return false;
  if (one.slots < other.slots - doubt) return true;
  return smallest_budget(demand, one.recipe).slots.value_or(~0U) <
         smallest_budget(demand, other.recipe).slots.value_or(~0U);
}

}  // namespace

// The model flatters some shapes, so each sweep is judged by a search for the budget, and the next
// one starts from that budget.
Recipe find_recipe(const Demand& demand, const Progress& progress) {
  // Further sweeps gain a few slots, at a cost that grows with slots and promises.
  constexpr std::size_t kLargestSweptAgain = 10'000;
  constexpr int kSweeps = 3;
  if (demand.promises.empty()) return {};
  std::optional<Approach> near = approach_smallest_budget(demand, {});
  if (!near || !near->reached) return {};
  Candidate best{{.rates = rates_of(near->trial.allocation)}, near->slots()};
  if (!has_long_fades(demand, best.slots)) return best.recipe;

  Shape shape{.layers = std::vector<LayerShape>(demand.layers.size())};
  const int sweeps = best.slots * demand.promises.size() <= kLargestSweptAgain ? kSweeps : 1;
  for (int sweep = 0; sweep < sweeps; ++sweep) {
    ShapeSearch search(demand, near->trial, shape);
    search.sweep(progress);
    if (search.recipe().shape == shape) break;
    shape = search.recipe().shape;
    near = approach_smallest_budget(demand, search.recipe());
    if (!near->reached) break;
    const Candidate shaped{{shape, rates_of(near->trial.allocation)}, near->slots()};
    if (needs_less(demand, shaped, best)) best = shaped;
  }
  return best.recipe;
}

}  // namespace layercast::inline planner
