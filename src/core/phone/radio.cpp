#include "core/phone/radio.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace layercast::inline phone {
namespace {

// With this many dense rows to spare, the chance that more would help is below 2^-64.
constexpr std::size_t kSpareDenseRows = 64;

template <typename T>
std::span<T> room_in(std::vector<T>& memory, std::size_t count) {
  if (memory.size() < count) memory.resize(count);
  return {memory.data(), count};
}

// What the inner loops need, small enough to stay in registers.
class Ear {
 public:
  Ear(const SegmentAir& air, const Reception& reception)
      : heard_(reception.heard.data()),
        packets_(air.packets.data()),
        stride_(slot_stride(air.packet_bytes)) {}

  bool hears(std::uint32_t slot) const { return (heard_[slot / 64] >> (slot % 64) & 1) != 0; }

  // Null unless heard.
  PacketIn payload(std::uint32_t slot) const {
    return pointer(address(slot) & -std::uintptr_t{hears(slot)});
  }

  PacketIn payload_if_it_were_heard(std::uint32_t slot) const { return pointer(address(slot)); }

 private:
  std::uintptr_t address(std::uint32_t slot) const {
    return reinterpret_cast<std::uintptr_t>(packets_) + std::uint64_t{slot} * stride_ +
           kHeaderBytes;
  }

  // NOLINTNEXTLINE(performance-no-int-to-ptr): for a mask, where a choice would become a branch.
  static PacketIn pointer(std::uintptr_t address) { return reinterpret_cast<PacketIn>(address); }

  const std::uint64_t* heard_;
  const std::uint8_t* packets_;
  std::uint32_t stride_;
};

}  // namespace

void Radio::listen(const Channel& channel, std::uint64_t seed, std::uint32_t phone) {
  channel.draw(seed, phone, air_.segment, reception_);
  reception_.heard.resize(index_.no_slot() / 64 + 1);
  corrupted_.take(reception_.flips.size(), lines_of(air_.packet_bytes));
}

bool Radio::heard_any(std::span<const std::uint64_t> slots) const {
  for (std::size_t word = 0; word < slots.size(); ++word) {
    if ((slots[word] & reception_.heard[word]) != 0) return true;
  }
  return false;
}

HeardLayer Radio::collect(const LayerIndex& layer) {
  HeardLayer heard{.lost = collect_sources(layer), .lines = lines_of(air_.packet_bytes)};
  heard.sources = std::span(sources_).first(layer.sources.size());
  if (!heard.lost.empty()) {
    const bool is_dense = layer.rows.recipe().density == RepairRecipe::kDense;
    heard.repair_rows = collect_repairs(
        layer.repairs, is_dense ? heard.lost.size() + kSpareDenseRows : layer.repairs.size());
    heard.repairs = repairs_;
  }
  if (!reception_.flips.empty()) {
    for (PacketIn& payload : heard.sources) corrupt(payload);
    for (const std::uint32_t row : heard.repair_rows) corrupt(repairs_[row]);
  }
  return heard;
}

// Tries all first copies, then the second copies of what is still lost, and so on. No branch
// depends on one slot, since none could be predicted.
std::span<const std::uint32_t> Radio::collect_sources(const LayerIndex& layer) {
  const auto sources = room_in(sources_, layer.sources.size());
  const auto lost = room_in(lost_, sources.size());
  const auto tried = room_in(tried_slots_, sources.size());
  const Ear ear(air_, reception_);
  // Most first copies are heard. Each of the others is replaced below.
  std::ranges::transform(layer.sources, sources.begin(),
                         [&](std::uint32_t slot) { return ear.payload_if_it_were_heard(slot); });
  std::size_t count = list_unheard_first_copies(layer, lost, tried);
  for (bool copies_left = true; copies_left;) {
    copies_left = false;
    for (std::size_t i = 0, tries = std::exchange(count, 0); i < tries; ++i) {
      const std::uint32_t packet = lost[i];
      const std::uint32_t slot = index_.next_copy(tried[i]);
      copies_left |= slot != index_.no_slot();
      sources[packet] = ear.payload(slot);
      lost[count] = packet;
      tried[count] = slot;
      count += !ear.hears(slot);
    }
  }
  const auto still_lost = lost.first(count);
  if (!std::ranges::is_sorted(still_lost)) std::ranges::sort(still_lost);
  return still_lost;
}

std::size_t Radio::list_unheard_first_copies(const LayerIndex& layer,
                                             std::span<std::uint32_t> packets,
                                             std::span<std::uint32_t> slots) const {
  std::size_t count = 0;
  for (std::size_t word = 0; word < layer.first_copies.size(); ++word) {
    std::uint64_t unheard = layer.first_copies[word] & ~reception_.heard[word];
    for (; unheard != 0; unheard &= unheard - 1, ++count) {
      slots[count] = word * 64 + std::countr_zero(unheard);
      packets[count] = index_.source_in(slots[count]);
    }
  }
  for (const std::uint32_t packet : layer.unsent) {
    slots[count] = index_.no_slot();
    packets[count++] = packet;
  }
  return count;
}

std::span<const std::uint32_t> Radio::collect_repairs(std::span<const std::uint32_t> first_slots,
                                                      std::size_t enough) {
  const auto repairs = room_in(repairs_, first_slots.size());
  const auto rows = room_in(repair_rows_, first_slots.size());
  const Ear ear(air_, reception_);
  const std::uint32_t no_slot = index_.no_slot();
  std::size_t count = 0;
  for (std::uint32_t row = 0; row < first_slots.size() && count < enough; ++row) {
    std::uint32_t slot = first_slots[row];
    while (index_.next_copy(slot) != no_slot && !ear.hears(slot)) slot = index_.next_copy(slot);
    repairs[row] = ear.payload(slot);
    rows[count] = row;
    count += ear.hears(slot);
  }
  return rows.first(count);
}

void Radio::count(std::span<const std::uint32_t> first_slots, Tally& tally) const {
  for (std::uint32_t slot : first_slots) {
    std::uint32_t copies = 0;
    for (; slot != index_.no_slot(); slot = index_.next_copy(slot)) {
      ++tally.sent;
      copies += reception_.hears(slot);
      tally.corrupted += flip_in(slot) != nullptr;
    }
    tally.heard += copies;
    if (copies > 0) tally.duplicates += copies - 1;
  }
}

const BitFlip* Radio::flip_in(std::uint32_t slot) const {
  const auto flip = std::ranges::lower_bound(reception_.flips, slot, {}, &BitFlip::slot);
  return flip != reception_.flips.end() && flip->slot == slot ? &*flip : nullptr;
}

// If the channel flipped a bit of this payload, points it at a private copy with that flip.
void Radio::corrupt(PacketIn& payload) {
  if (payload == nullptr) return;
  const BitFlip* flip = flip_in((payload - air_.packets.data()) / slot_stride(air_.packet_bytes));
  if (flip == nullptr) return;
  const PacketOut copy = corrupted_[flip - reception_.flips.data()];
  std::copy_n(payload, air_.packet_bytes, copy);
  const std::uint32_t bit = flip->bit % (air_.packet_bytes * 8);
  copy[bit / 8] ^= 1 << (bit % 8);
  payload = copy;
}

}  // namespace layercast::inline phone
