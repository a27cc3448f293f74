#include "core/planner/search/schedule.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace layercast::inline planner {
namespace {

// A packet, and where it would like to be.
struct Wish {
  double place;
  std::uint8_t layer;

  bool operator<(const Wish& other) const { return place < other.place; }
};

// Adds a layer's wishes, which `place_of` gives in rising order, among the earlier ones.
void add_wishes(std::vector<Wish>& wishes, std::size_t layer, std::uint32_t packets,
                const auto& place_of) {
  const std::size_t before = wishes.size();
  for (std::uint32_t packet = 0; packet < packets; ++packet) {
    wishes.push_back({place_of(packet), static_cast<std::uint8_t>(layer + 1)});
  }
  std::inplace_merge(wishes.begin(), wishes.begin() + before, wishes.end());
}

// Finds the slot at which a blend of the share of the slots and the share of the time gone by
// reaches a value. The values must not fall.
class Ruler {
 public:
  Ruler(std::span<const double> ms, double by_time) : ms_(ms), by_time_(by_time) {}

  double slot_at(double share) {
    if (by_time_ == 0 || ms_.size() < 2) return share * static_cast<double>(ms_.size());
    while (next_ < ms_.size() && reached_ < share) {
      before_ = reached_;
      reached_ = std::max(reached_, share_before(++next_));
    }
    return next_ - (reached_ > before_ ? (reached_ - share) / (reached_ - before_) : 0);
  }

 private:
  double share_before(std::size_t slot) const {
    if (slot == ms_.size()) return 1;
    const double time =
        ((ms_[slot - 1] + ms_[slot]) / 2 - ms_.front()) / (ms_.back() - ms_.front());
    return (1 - by_time_) * slot / ms_.size() + by_time_ * time;
  }

  std::span<const double> ms_;
  double by_time_;
  std::size_t next_ = 0;
  double before_ = 0;
  double reached_ = 0;
};

std::vector<std::uint8_t> order_slots(const Design& design, std::span<const LayerAllocation> layers,
                                      const UsedSlots& slots) {
  constexpr double kMostAtOneEnd = 0.35;
  std::vector<Wish> end;
  Packets inner;
  double mean_by_time = 0;
  for (std::size_t layer = 0; layer < layers.size(); ++layer) {
    const LayerOrder& order = design.layers[layer].order;
    const auto at_end =
        static_cast<std::uint32_t>(std::min(std::round(order.ends * layers[layer].source_packets),
                                            layers[layer].packets * kMostAtOneEnd));
    add_wishes(end, layer, at_end,
               [&](std::uint32_t packet) { return order.tier + (packet + 0.5) / at_end; });
    inner.push_back(layers[layer].packets - 2 * at_end);
    mean_by_time += inner.back() * order.by_time;
  }
  const auto inner_ms = std::span(slots.ms).subspan(end.size(), slots.size() - 2 * end.size());
  mean_by_time /= std::max<std::size_t>(inner_ms.size(), 1);

  std::vector<Wish> middle;
  middle.reserve(inner_ms.size());
  for (std::size_t layer = 0; layer < layers.size(); ++layer) {
    const LayerOrder& order = design.layers[layer].order;
    const double run = std::max(std::ceil(order.run * layers[layer].source_packets), 1.0);
    const double runs = std::max(std::floor(inner[layer] / run), 1.0);
    // The blocks at the ends count as runs too, so the others keep a whole step away from them.
    const double margin = run > 1 && inner[layer] < layers[layer].packets ? 0.5 : 0;
    const double shift = std::fmod(0.5 + design.dither * (layer + 1) * std::numbers::phi, 1);
    Ruler ruler(inner_ms, order.by_time - mean_by_time);
    add_wishes(middle, layer, inner[layer], [&](std::uint32_t packet) {
      return ruler.slot_at((std::floor(packet * runs / inner[layer]) + shift + margin) /
                           (runs + 2 * margin));
    });
  }

  std::vector<std::uint8_t> schedule;
  schedule.reserve(slots.size());
  const auto append = [&](auto first, auto last) {
    for (; first != last; ++first) schedule.push_back(first->layer);
  };
  append(end.begin(), end.end());
  append(middle.begin(), middle.end());
  append(end.rbegin(), end.rend());
  return schedule;
}

}  // namespace

Packets apportion(std::span<const double> shares, std::uint32_t total) {
  const double sum = std::accumulate(shares.begin(), shares.end(), 0.0);
  Packets packets(shares.size());
  if (sum <= 0) {
    packets.front() = total;
    return packets;
  }
  std::vector<double> left;
  std::uint32_t given = 0;
  for (std::size_t index = 0; index < shares.size(); ++index) {
    const double exact = shares[index] / sum * total;
    packets[index] = std::min(static_cast<std::uint32_t>(exact), total - given);
    given += packets[index];
    left.push_back(shares[index] > 0 ? exact - packets[index] : -1.0 * total);
  }
  for (; given < total; ++given) {
    const auto largest = std::ranges::max_element(left);
    ++packets[largest - left.begin()];
    --*largest;
  }
  return packets;
}

std::vector<double> wanted_packets(const Problem& problem, const Design& design) {
  std::vector<double> packets;
  for (const LayerDesign& layer : design.layers) {
    packets.push_back(layer.rate * problem.source_packets(packets.size(), layer.mode));
  }
  return packets;
}

Design with_packets(const Problem& problem, Design design, std::span<const double> packets) {
  for (std::size_t index = 0; index < packets.size(); ++index) {
    LayerDesign& layer = design.layers[index];
    const std::uint32_t sources = problem.source_packets(index, layer.mode);
    if (sources > 0) layer.rate = packets[index] / sources;
  }
  return design;
}

LayerAllocation allocate_layer(const Problem& problem, const Design& design, std::size_t layer,
                               std::uint32_t packets) {
  const LayerDesign& wanted = design.layers[layer];
  const LayerAllocation whole{problem.source_packets(layer, wanted.mode), packets,
                              problem.plain_code(layer), wanted.mode};
  if (wanted.group_size == 0 || packets <= whole.source_packets) return whole;
  LayerAllocation grouped = whole;
  grouped.code.groups = std::lround(whole.source_packets / wanted.group_size);
  grouped.code.globals = std::lround(wanted.global_share * (packets - whole.source_packets));
  for (; grouped.code.groups > 1 && grouped.code.groups <= whole.source_packets;
       ++grouped.code.groups) {
    if (grouped.is_valid()) return grouped;
  }
  return whole;
}

Allocation allocate(const Problem& problem, const Design& design, const UsedSlots& slots) {
  Packets packets = problem.scenario().coding.packets;
  if (packets.empty()) packets = apportion(wanted_packets(problem, design), slots.size());
  Allocation allocation;
  for (std::size_t layer = 0; layer < packets.size(); ++layer) {
    allocation.layers.push_back(allocate_layer(problem, design, layer, packets[layer]));
  }
  allocation.schedule = order_slots(design, allocation.layers, slots);
  return allocation;
}

}  // namespace layercast::inline planner
