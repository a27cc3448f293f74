#include "core/planner/tables/covers.h"

#include <algorithm>
#include <array>
#include <map>
#include <numeric>
#include <tuple>

#include "core/planner/tables/tables.h"

namespace layercast::inline planner {
namespace {

// Some classes, and the least and the most that each layer has among them.
struct Box {
  Box(const Tables& tables, std::vector<const SizeClass*> classes)
      : members(std::move(classes)), floor(members.front()->sizes), cover(*members.front()) {
    cover.share = 0;
    for (const SizeClass* each : members) {
      cover.share += each->share;
      for (std::size_t layer = 0; layer < floor.size(); ++layer) {
        floor[layer] = std::min(floor[layer], each->sizes[layer]);
        cover.sizes[layer] = std::max(cover.sizes[layer], each->sizes[layer]);
      }
    }
    need = tables.need(cover.sizes);
    const Problem& problem = tables.problem();
    for (std::size_t layer = 0; layer < floor.size(); ++layer) {
      std::uint32_t packets = 0;
      for (const std::uint8_t mode : problem.modes(layer)) {
        packets = std::max(packets, problem.source_packets(cover.sizes, layer, mode) -
                                        problem.source_packets(floor, layer, mode));
      }
      widths.push_back(packets * tables.rates(layer, tables.leanest_mode(floor, layer)).ample);
    }
  }

  std::vector<const SizeClass*> members;
  LayerSizes floor;
  SizeClass cover;
  double need = 0;
  // For each layer, about the slots that its smallest member gets and does not need.
  std::vector<double> widths;
};

// A layer that is empty is planned in another way, so such segments are never mixed with others.
std::vector<Box> by_empty_layers(const Tables& tables) {
  std::map<std::vector<bool>, std::vector<const SizeClass*>> alike;
  for (const SizeClass& each : tables.problem().classes())
    alike[{each.sizes.begin(), each.sizes.end()}].push_back(&each);
  std::vector<Box> boxes;
  boxes.reserve(alike.size());
  for (auto& [has_bytes, members] : alike) boxes.emplace_back(tables, std::move(members));
  return boxes;
}

// Across its widest layer. It keeps the lower half.
Box cut_in_two(const Tables& tables, Box& box) {
  const std::size_t layer = std::ranges::max_element(box.widths) - box.widths.begin();
  const std::uint32_t middle = std::midpoint(box.floor[layer], box.cover.sizes[layer]);
  std::array<std::vector<const SizeClass*>, 2> halves;
  for (const SizeClass* each : box.members)
    halves[each->sizes[layer] > middle ? 1 : 0].push_back(each);
  box = {tables, std::move(halves[0])};
  return {tables, std::move(halves[1])};
}

}  // namespace

// First it cuts the boxes whose covers need more than any segment, since those would raise the
// budget. Then it cuts where most slots are wasted.
Covers::Covers(const Tables& tables) {
  // Each cover takes a certificate for each promise.
  constexpr std::size_t kCertificates = 2048;
  constexpr std::size_t kFewest = 16;
  constexpr std::size_t kMost = 64;
  const Problem& problem = tables.problem();
  const std::size_t most =
      std::clamp(kCertificates / (problem.promises().size() + 1), kFewest, kMost);
  const double neediest = tables.need(tables.strata().front().sizes);
  const auto urgency = [&](const Box& box) {
    const double width = std::ranges::max(box.widths);
    return std::tuple(width > 0, std::max(box.need, neediest), box.cover.share * width);
  };
  std::vector<Box> boxes = by_empty_layers(tables);
  while (boxes.size() < most) {
    Box& box = *std::ranges::max_element(boxes, {}, urgency);
    if (std::ranges::max(box.widths) == 0) break;
    boxes.push_back(cut_in_two(tables, box));
  }

  std::ranges::stable_sort(boxes, std::greater(), &Box::need);
  for (const Box& box : boxes) {
    covers_.push_back(box.cover);
    floors_.push_back(box.floor);
    for (std::size_t layer = 0; layer < problem.layers(); ++layer)
      are_exact_ &= box.widths[layer] == 0 || !problem.is_promised(layer);
  }
}

const LayerSizes& Covers::of(const LayerSizes& sizes) const {
  for (std::size_t index = 0; index < covers_.size(); ++index) {
    if (std::ranges::equal(floors_[index], sizes, std::less_equal()) &&
        std::ranges::equal(sizes, covers_[index].sizes, std::less_equal()))
      return covers_[index].sizes;
  }
  return sizes;
}

}  // namespace layercast::inline planner
