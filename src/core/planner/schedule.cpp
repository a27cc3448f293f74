#include "core/planner/schedule.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/base/error.h"

namespace layercast::inline planner {
namespace {

// A stretch of slots, filled in the order of the places that its packets ask for.
class Stretch {
 public:
  // `count` packets in runs of `run`, at equal distances. The first and last run keep `inset`
  // distances from the stretch's edges.
  void spread(std::uint8_t layer, std::uint32_t count, std::uint32_t run, double inset) {
    if (count == 0) return;
    const std::uint64_t runs = std::max<std::uint32_t>(1, count / run);
    const auto before = static_cast<std::ptrdiff_t>(wishes_.size());
    for (std::uint64_t packet = 0; packet < count; ++packet) {
      const std::uint64_t its_run = packet * runs / count;
      wishes_.emplace_back((its_run + inset) / (runs - 1 + 2 * inset), layer);
    }
    std::inplace_merge(wishes_.begin(), wishes_.begin() + before, wishes_.end());
  }

  void append_to(std::vector<std::uint8_t>& schedule) const {
    for (const auto& wish : wishes_) schedule.push_back(wish.second);
  }

 private:
  std::vector<std::pair<double, std::uint8_t>> wishes_;
};

std::uint32_t in_packets(double multiple, const LayerAllocation& layer) {
  return static_cast<std::uint32_t>(std::lround(multiple * layer.source_packets));
}

std::vector<std::uint8_t> lay_out(std::span<const LayerAllocation> layers, const Shape& shape,
                                  std::uint32_t budget) {
  constexpr double kCentred = 0.5;
  constexpr double kBetweenEnds = 1;
  std::vector<std::uint8_t> schedule;
  Stretch shared_end;
  Stretch middle;
  std::uint32_t idle = budget;
  for (std::size_t index = 0; index < layers.size(); ++index) {
    const LayerAllocation& layer = layers[index];
    const LayerShape form = index < shape.layers.size() ? shape.layers[index] : LayerShape{};
    const auto number = static_cast<std::uint8_t>(index + 1);
    const std::uint32_t ends = std::min(in_packets(form.ends, layer), layer.packets / 2);
    const std::uint32_t run = std::max(in_packets(form.run, layer), 1U);
    if (shape.shared_ends) {
      shared_end.spread(number, ends, 1, kCentred);
    } else {
      schedule.insert(schedule.end(), ends, number);
    }
    middle.spread(number, layer.packets - 2 * ends, run, ends >= run ? kBetweenEnds : kCentred);
    idle -= layer.packets;
  }
  middle.spread(0, idle, 1, kCentred);

  shared_end.append_to(schedule);
  const std::vector<std::uint8_t> start = schedule;
  middle.append_to(schedule);
  schedule.insert(schedule.end(), start.rbegin(), start.rend());
  return schedule;
}

}  // namespace

std::uint64_t total(std::span<const std::uint32_t> packets) {
  return std::accumulate(packets.begin(), packets.end(), std::uint64_t{0});
}

Packets packets_of(std::span<const LayerAllocation> layers) {
  Packets packets;
  for (const LayerAllocation& layer : layers) packets.push_back(layer.packets);
  return packets;
}

Allocation allocate(std::span<const LayerAllocation> layers, std::span<const std::uint32_t> packets,
                    const Shape& shape, std::uint32_t budget) {
  ensure(packets.size() == layers.size() && total(packets) <= budget);
  Allocation allocation{.layers{layers.begin(), layers.end()}};
  for (std::size_t layer = 0; layer < layers.size(); ++layer) {
    allocation.layers[layer].packets = packets[layer];
  }
  allocation.schedule = lay_out(allocation.layers, shape, budget);
  return allocation;
}

Allocation stretched(const Allocation& allocation, std::uint32_t budget, double phase) {
  std::vector<std::uint8_t> order = allocation.schedule;
  std::erase(order, 0);
  if (order.empty()) return allocate(allocation.layers, packets_of(allocation.layers), {}, budget);
  std::vector<std::uint32_t> repeats(order.size());
  for (std::size_t added = 0; order.size() + added < budget; ++added) {
    ++repeats[static_cast<std::size_t>((added + phase) * order.size() / (budget - order.size()))];
  }
  Allocation longer{.layers = allocation.layers};
  for (std::size_t packet = 0; packet < order.size(); ++packet) {
    longer.schedule.insert(longer.schedule.end(), 1 + repeats[packet], order[packet]);
    longer.layers[order[packet] - 1].packets += repeats[packet];
  }
  return longer;
}

PlacedLayer::PlacedLayer(const LayerAllocation& layer, std::vector<std::uint32_t> its_slots)
    : allocation(layer), slots(std::move(its_slots)) {
  for (std::uint32_t number = 0; number < slots.size(); ++number) {
    (allocation.source_sent_as(number) ? source_slots : repair_slots).push_back(slots[number]);
  }
}

std::vector<PlacedLayer> place(const Allocation& allocation) {
  std::vector<std::vector<std::uint32_t>> slots(allocation.layers.size() + 1);
  for (std::uint32_t slot = 0; slot < allocation.schedule.size(); ++slot) {
    slots[allocation.schedule[slot]].push_back(slot);
  }
  std::vector<PlacedLayer> placed;
  for (const LayerAllocation& layer : allocation.layers) {
    placed.emplace_back(layer, std::move(slots[placed.size() + 1]));
  }
  return placed;
}

std::vector<PlacedLayer> place_as_heard(const Allocation& allocation) {
  std::vector<PlacedLayer> placed = place(allocation);
  if (allocation.layers.front().source_packets > 0) return placed;
  std::vector<std::uint32_t> slots;
  for (std::uint32_t slot = 0; slot < allocation.schedule.size(); ++slot) {
    if (allocation.schedule[slot] != 0) slots.push_back(slot);
  }
  const LayerAllocation headers{.source_packets = 1,
                                .packets = static_cast<std::uint32_t>(slots.size())};
  placed.front() = {headers, std::move(slots)};
  return placed;
}

}  // namespace layercast::inline planner
