#include "core/planner/tables/covers.h"

#include <algorithm>
#include <array>
#include <map>
#include <numeric>
#include <set>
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

// It keeps the lower half.
Box cut_in_two(const Tables& tables, Box& box, std::size_t layer, std::uint32_t middle) {
  std::array<std::vector<const SizeClass*>, 2> halves;
  for (const SizeClass* each : box.members)
    halves[each->sizes[layer] > middle ? 1 : 0].push_back(each);
  box = {tables, std::move(halves[0])};
  return {tables, std::move(halves[1])};
}

}  // namespace

// First it cuts the boxes whose covers need more than any segment, however many that makes, since
// those would raise the budget. Then it cuts where most slots are wasted.
Covers::Covers(const Tables& tables) {
  // Each cover takes a certificate for each promise.
  constexpr std::size_t kCertificates = 2048;
  constexpr std::size_t kFewest = 16;
  constexpr std::size_t kMost = 64;
  const Problem& problem = tables.problem();
  // A cover that needs more than this times any segment is worth further certificates.
  constexpr double kNearEnough = 1.003;
  const std::size_t wanted =
      std::clamp(kCertificates / (problem.promises().size() + 1), kFewest, kMost);
  const double neediest = tables.need(tables.strata().front().sizes);
  std::vector<Box> boxes = by_empty_layers(tables);
  roots_ = boxes.size();
  nodes_.resize(roots_);
  std::vector<std::size_t> node_of(roots_);
  std::iota(node_of.begin(), node_of.end(), 0);
  // The most urgent comes first.
  std::set<std::tuple<bool, double, double, std::size_t>> waiting;
  const auto add = [&](std::size_t index) {
    const Box& box = boxes[index];
    const double width = std::ranges::max(box.widths);
    waiting.emplace(width == 0, -std::max(box.need, neediest), -box.cover.share * width, index);
  };
  for (std::size_t index = 0; index < roots_; ++index) add(index);
  for (;;) {
    const std::size_t index = std::get<3>(waiting.extract(waiting.begin()).value());
    Box& box = boxes[index];
    const auto widest = std::ranges::max_element(box.widths);
    if (*widest == 0 || (boxes.size() >= wanted && box.need <= kNearEnough * neediest)) break;
    const std::size_t layer = widest - box.widths.begin();
    const std::uint32_t middle = std::midpoint(box.floor[layer], box.cover.sizes[layer]);
    nodes_[node_of[index]] = {.lower = nodes_.size(), .layer = layer, .middle = middle};
    node_of[index] = nodes_.size();
    node_of.push_back(nodes_.size() + 1);
    nodes_.resize(nodes_.size() + 2);
    boxes.push_back(cut_in_two(tables, box, layer, middle));
    add(index);
    add(boxes.size() - 1);
  }

  std::vector<std::size_t> by_need(boxes.size());
  std::iota(by_need.begin(), by_need.end(), 0);
  std::ranges::stable_sort(by_need, std::greater(),
                           [&](std::size_t index) { return boxes[index].need; });
  for (const std::size_t index : by_need) {
    const Box& box = boxes[index];
    nodes_[node_of[index]].cover = covers_.size();
    covers_.push_back(box.cover);
    floors_.push_back(box.floor);
  }
}

const LayerSizes& Covers::of(const LayerSizes& sizes) const {
  for (std::size_t root = 0; root < roots_; ++root) {
    const Node* node = &nodes_[root];
    while (node->lower > 0)
      node = &nodes_[node->lower + (sizes[node->layer] > node->middle ? 1 : 0)];
    const std::size_t index = node->cover;
    if (std::ranges::equal(floors_[index], sizes, std::less_equal()) &&
        std::ranges::equal(sizes, covers_[index].sizes, std::less_equal()))
      return covers_[index].sizes;
  }
  return sizes;
}

}  // namespace layercast::inline planner
