#include "core/planner/run/size_classes.h"

#include <algorithm>
#include <numeric>
#include <span>

#include "core/base/bytes.h"
#include "core/scenario/source.h"

namespace layercast::inline planner {
namespace {

// All segments' sizes, and what they cost.
class SizeTable {
 public:
  SizeTable(const Scenario& scenario, const Design& design) : scenario_(scenario), design_(design) {
    for (std::uint32_t segment = 0; segment < different_segments(scenario); ++segment) {
      const LayerSizes sizes = layer_sizes(scenario, segment);
      sizes_.insert(sizes_.end(), sizes.begin(), sizes.end());
    }
  }

  std::span<const std::uint32_t> of(std::uint32_t segment) const {
    return std::span(sizes_).subspan(segment * layers(), layers());
  }
  std::size_t layers() const { return design_.layers.size(); }

  double slots(std::size_t layer, std::uint32_t bytes) const {
    const LayerDesign& design = design_.layers[layer];
    return design.rate * divide_up(bytes, scenario_.packet_bytes_in(design.mode));
  }
  double slots(std::span<const std::uint32_t> sizes) const {
    double sum = 0;
    for (std::size_t layer = 0; layer < layers(); ++layer) sum += slots(layer, sizes[layer]);
    return sum;
  }

 private:
  const Scenario& scenario_;
  const Design& design_;
  std::vector<std::uint32_t> sizes_;
};

struct Box {
  Box(const SizeTable& table, std::span<std::uint32_t> its_segments)
      : segments(its_segments),
        least(table.layers(), ~0U),
        corner{LayerSizes(table.layers()), segments.front()} {
    for (const std::uint32_t segment : segments) {
      const std::span<const std::uint32_t> sizes = table.of(segment);
      for (std::size_t layer = 0; layer < sizes.size(); ++layer) {
        least[layer] = std::min(least[layer], sizes[layer]);
        corner.sizes[layer] = std::max(corner.sizes[layer], sizes[layer]);
      }
      const double its_slots = table.slots(sizes);
      if (std::pair(its_slots, corner.segment) > std::pair(dearest, segment)) {
        dearest = its_slots;
        corner.segment = segment;
      }
    }
    slots = table.slots(corner.sizes);
  }

  // Across the layer whose sizes differ by most slots.
  std::pair<Box, Box> split(const SizeTable& table) const {
    const auto width = [&](std::size_t layer) {
      return table.slots(layer, corner.sizes[layer]) - table.slots(layer, least[layer]);
    };
    std::size_t widest = 0;
    for (std::size_t layer = 1; layer < least.size(); ++layer) {
      if (width(layer) > width(widest)) widest = layer;
    }
    const std::uint32_t middle = std::midpoint(least[widest], corner.sizes[widest]);
    const std::size_t lower =
        std::partition(segments.begin(), segments.end(),
                       [&](std::uint32_t segment) { return table.of(segment)[widest] <= middle; }) -
        segments.begin();
    return {Box(table, segments.first(lower)), Box(table, segments.subspan(lower))};
  }

  std::span<std::uint32_t> segments;
  LayerSizes least;
  SizeClass corner;
  double dearest = 0;  // Of its segments.
  double slots = 0;    // Of its corner.
};

}  // namespace

bool SizeClass::holds(const LayerSizes& others) const {
  return std::ranges::equal(others, sizes, std::less_equal());
}

std::vector<SizeClass> size_classes(const Scenario& scenario, const Design& design) {
  constexpr std::size_t kMostClasses = 40;
  // Rates misjudge other sizes by about this share.
  constexpr double kDoubt = 0.02;
  const SizeTable table(scenario, design);
  std::vector<std::uint32_t> segments(different_segments(scenario));
  std::iota(segments.begin(), segments.end(), 0);
  std::vector<Box> boxes{Box(table, segments)};
  const double dearest = boxes.front().dearest;
  while (boxes.size() < kMostClasses) {
    const auto mixed =
        std::ranges::find_if(boxes, [](const Box& box) { return box.slots > box.dearest; });
    if (mixed == boxes.end() || mixed->slots < (1 - kDoubt) * dearest) break;
    const auto [lower, upper] = mixed->split(table);
    *mixed = lower;
    boxes.push_back(upper);
    std::ranges::stable_sort(boxes, std::greater(), &Box::slots);
  }

  std::vector<SizeClass> classes;
  for (const Box& box : boxes) {
    const auto holds_it = [&](const SizeClass& dearer) { return dearer.holds(box.corner.sizes); };
    if (std::ranges::none_of(classes, holds_it)) classes.push_back(box.corner);
  }
  return classes;
}

LayerSizes reference_sizes(const Scenario& scenario) {
  const auto total = [](const LayerSizes& sizes) {
    return std::accumulate(sizes.begin(), sizes.end(), 0.0);
  };
  LayerSizes largest = layer_sizes(scenario, 0);
  LayerSizes most = largest;
  for (std::uint32_t segment = 1; segment < different_segments(scenario); ++segment) {
    const LayerSizes sizes = layer_sizes(scenario, segment);
    if (total(sizes) > total(largest)) largest = sizes;
    for (std::size_t layer = 0; layer < sizes.size(); ++layer)
      most[layer] = std::max(most[layer], sizes[layer]);
  }
  for (std::size_t layer = 0; layer < largest.size(); ++layer) {
    if (largest[layer] == 0) largest[layer] = most[layer];
  }
  return largest;
}

std::uint32_t different_segments(const Scenario& scenario) {
  if (scenario.video.variation > 0) return scenario.segments;
  return std::min<std::size_t>(scenario.video.sizes.size(), scenario.segments);
}

}  // namespace layercast::inline planner
