#include "core/planner/segment/profile.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>
#include <numeric>

namespace layercast::inline planner {
namespace {

double sum_of(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

void scale_to(PerCell& row, double total) {
  const double factor = total / sum_of(row);
  for (double& packets : row) packets *= factor;
}

PerCell packets_by_cell(const PerCell& density, const Block& block, std::uint32_t packets) {
  PerCell row;
  for (std::size_t cell = 0; cell < kCells; ++cell)
    row[cell] = density[cell] * block.slots_in(cell);
  scale_to(row, packets);
  return row;
}

// Appends the slot at which each packet falls due: where the layer's share has added up to it.
void add_due_slots(const Profile& profile, const Block& block, double shift, const PerCell& row,
                   std::uint32_t packets, std::vector<float>& due) {
  constexpr double kNever = std::numeric_limits<double>::infinity();
  due.resize(due.size() + packets);
  const std::span<float> its = std::span(due).last(packets);
  std::uint32_t packet = 0;
  double before = 0;
  for (std::size_t cell = 0; packet < packets; before += row[cell++]) {
    const double end = cell + 1 < kCells ? before + row[cell] : kNever;
    const double share = row[cell] > 0 ? row[cell] : kNever;
    const double start = block.starts[cell];
    const double slots = block.slots_in(cell);
    while (packet < packets) {
      const std::uint32_t run = std::min(profile.run, packets - packet);
      const double place = packet + shift * run;
      if (end <= place) break;
      std::ranges::fill(its.subspan(packet, run),
                        static_cast<float>(start + (place - before) / share * slots));
      packet += run;
    }
  }
}

}  // namespace

Block::Block(const Timeline& timeline, std::uint32_t used)
    : slots(UsedSlots::evenly(timeline, used)) {
  for (std::size_t cell = 1; cell < kCells && used > 0; ++cell) {
    const double along = 1.0 * cell / kCells;
    const double ms =
        slots.ms.front() + (slots.ms.back() - slots.ms.front()) * along * along * (3 - 2 * along);
    starts[cell] = std::ranges::lower_bound(slots.ms, ms) - slots.ms.begin();
  }
  starts.back() = used;
}

Profile Profile::even(std::size_t layers) {
  PerCell flat;
  flat.fill(1);
  return {std::vector(layers, flat)};
}

std::vector<PerCell> Profile::scaled_to(const Block& block,
                                        std::span<const std::uint32_t> packets) const {
  constexpr int kRounds = 10;
  std::vector<PerCell> rows;
  for (const std::uint32_t count : packets)
    rows.push_back(count > 0 ? packets_by_cell(densities[rows.size()], block, count) : PerCell{});
  for (int round = 0; round < kRounds; ++round) {
    PerCell factors{};
    for (const PerCell& row : rows)
      std::ranges::transform(factors, row, factors.begin(), std::plus());
    for (std::size_t cell = 0; cell < kCells; ++cell)
      factors[cell] = factors[cell] > 0 ? block.slots_in(cell) / factors[cell] : 0;
    for (std::size_t layer = 0; layer < rows.size(); ++layer) {
      if (packets[layer] == 0) continue;
      std::ranges::transform(rows[layer], factors, rows[layer].begin(), std::multiplies());
      scale_to(rows[layer], packets[layer]);
    }
  }
  return rows;
}

std::vector<std::uint8_t> Profile::deal(const Block& block, std::span<const std::uint32_t> packets,
                                        std::uint32_t dither) const {
  const std::vector<PerCell> rows = scaled_to(block, packets);
  std::vector<float> due;
  due.reserve(block.size() + packets.size());
  std::vector<std::size_t> next;
  for (std::size_t layer = 0; layer < packets.size(); ++layer) {
    next.push_back(due.size());
    const double shift = std::fmod(0.5 + dither * (layer + 1) * std::numbers::phi, 1);
    add_due_slots(*this, block, shift, rows[layer], packets[layer], due);
    due.push_back(std::numeric_limits<float>::infinity());
  }
  std::vector<std::uint8_t> schedule(block.size());
  for (std::uint8_t& owner : schedule) {
    const auto soonest =
        std::ranges::min_element(next, {}, [&](std::size_t at) { return due[at]; });
    ++*soonest;
    owner = soonest - next.begin() + 1;
  }
  return schedule;
}

std::vector<std::uint32_t> Profile::slots_of(const Block& block, std::size_t layer,
                                             std::uint32_t packets) const {
  std::vector<float> due;
  add_due_slots(*this, block, 0.5, packets_by_cell(densities[layer], block, packets), packets, due);
  std::vector<std::uint32_t> slots;
  for (const float slot : due) {
    const std::uint32_t first_free = slots.empty() ? 0 : slots.back() + 1;
    const std::uint32_t last_possible = block.size() - (packets - slots.size());
    slots.push_back(std::clamp(static_cast<std::uint32_t>(slot), first_free, last_possible));
  }
  return slots;
}

Packets apportion(std::span<const double> shares, std::uint32_t total) {
  const double sum = sum_of(shares);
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

}  // namespace layercast::inline planner
