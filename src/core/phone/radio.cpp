#include "core/phone/radio.h"

#include <algorithm>
#include <bit>

namespace layercast::inline phone {
namespace {

// With this many dense rows to spare, the chance that more would help is below 2^-64.
constexpr std::size_t kSpareDenseRows = 64;

template <typename T>
std::span<T> room_in(std::vector<T>& memory, std::size_t count) {
  if (memory.size() < count) memory.resize(count);
  return {memory.data(), count};
}

// std::popcount is a call unless the whole program may use the instruction. This is vectorised.
std::uint64_t ones_in(std::uint64_t bits) {
  bits -= bits >> 1 & 0x5555555555555555;
  bits = (bits & 0x3333333333333333) + (bits >> 2 & 0x3333333333333333);
  bits = (bits + (bits >> 4)) & 0x0f0f0f0f0f0f0f0f;
  bits += bits >> 8;
  bits += bits >> 16;
  return (bits + (bits >> 32)) & 0x7f;
}

// What the inner loops need, small enough to stay in registers.
class HeardSlots {
 public:
  HeardSlots(const SegmentAir& air, const SegmentIndex& index, std::span<const std::uint64_t> heard,
             const LayerIndex& layer)
      : index_(index),
        has_copies_(layer.has_copies),
        heard_(heard.data()),
        payloads_(reinterpret_cast<std::uintptr_t>(air.payload(0))),
        stride_(slot_stride(air.packet_bytes)) {}

  bool hears(std::uint32_t slot) const { return (heard_[slot / 64] >> (slot % 64) & 1) != 0; }

  // The first copy heard of the packet in this slot, or else its last copy.
  std::uint32_t best_copy(std::uint32_t slot) const {
    while (has_copies_ && index_.next_copy(slot) != index_.no_slot() && !hears(slot))
      slot = index_.next_copy(slot);
    return slot;
  }

  // Null unless heard.
  PacketIn payload(std::uint32_t slot) const {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): for a mask, where a choice would become a branch.
    return reinterpret_cast<PacketIn>((payloads_ + slot * stride_) & -std::uintptr_t{hears(slot)});
  }

 private:
  const SegmentIndex& index_;
  bool has_copies_;
  const std::uint64_t* heard_;
  std::uintptr_t payloads_;
  std::size_t stride_;
};

}  // namespace

void Radio::listen(const Reception& reception) {
  heard_ = reception.heard;
  heard_.resize(index_.no_slot() / 64 + 1);
  flips_ = reception.flips;
  first_lacking_ = index_.no_slot();
  const std::span<const std::uint64_t> missing = index_.missing_slots();
  for (std::size_t word = 0; word < missing.size(); ++word) {
    if (const std::uint64_t lacking = missing[word] & heard_[word]; lacking != 0) {
      first_lacking_ = word * 64 + std::countr_zero(lacking);
      break;
    }
  }
}

void Radio::stop_at_first_lacking() {
  heard_[first_lacking_ / 64] &= (std::uint64_t{1} << (first_lacking_ % 64)) - 1;
  std::fill(heard_.begin() + first_lacking_ / 64 + 1, heard_.end(), 0);
}

bool Radio::hears_any(std::span<const std::uint64_t> slots) const {
  for (std::size_t word = 0; word < slots.size(); ++word) {
    if ((slots[word] & heard_[word]) != 0) return true;
  }
  return false;
}

std::uint32_t Radio::count_heard(std::span<const std::uint64_t> slots) const {
  std::uint64_t count = 0;
  for (std::size_t word = 0; word < slots.size(); ++word)
    count += ones_in(slots[word] & heard_[word]);
  return count;
}

HeardLayer Radio::collect(const LayerIndex& layer) {
  HeardLayer heard{.lost = collect_sources(layer), .lines = lines_of(layer.packet_bytes)};
  heard.sources = sources_;
  const RepairParameters& code = layer.rows.parameters();
  if (const std::size_t shortfall = heard.lost.size(); shortfall > 0) {
    const bool is_dense =
        code.density == RepairParameters::kDense && code.groups == 1 && code.weight == 0;
    heard.repair_rows =
        collect_globals(layer, is_dense ? shortfall + kSpareDenseRows : layer.repairs.size());
    heard.repairs = repairs_;
  }
  if (!flips_.empty()) {
    corrupted_.take(flips_.size(), heard.lines);
    for (PacketIn& payload : heard.sources) corrupt(payload, layer.packet_bytes);
    for (const std::uint32_t row : heard.repair_rows) corrupt(repairs_[row], layer.packet_bytes);
  }
  return heard;
}

// No branch depends on one slot, since none could be predicted.
std::span<const std::uint32_t> Radio::collect_sources(const LayerIndex& layer) {
  sources_ = layer.source_payloads;
  const auto lost = room_in(lost_, sources_.size());
  const HeardSlots slots(air_, index_, heard_, layer);
  std::size_t count = 0;
  for (std::uint32_t packet = 0; const std::uint32_t slot : layer.sources) {
    lost[count] = packet++;
    count += !slots.hears(slot);
  }
  last_taken_ = layer.last_source_slot;
  for (const std::uint32_t packet : lost.first(count)) sources_[packet] = nullptr;
  return layer.has_copies ? collect_copies(layer, lost.first(count)) : lost.first(count);
}

// Tries the second copy of each lost packet, then the third of those still lost, and so on.
std::span<const std::uint32_t> Radio::collect_copies(const LayerIndex& layer,
                                                     std::span<std::uint32_t> lost) {
  const auto tried = room_in(tried_slots_, lost.size());
  std::ranges::transform(lost, tried.begin(),
                         [&](std::uint32_t packet) { return layer.sources[packet]; });
  const HeardSlots slots(air_, index_, heard_, layer);
  std::uint32_t last = last_taken_;
  for (bool copies_left = true; copies_left;) {
    copies_left = false;
    std::size_t count = 0;
    for (std::size_t i = 0; i < lost.size(); ++i) {
      const std::uint32_t slot = index_.next_copy(tried[i]);
      const bool is_heard = slots.hears(slot);
      copies_left |= slot != index_.no_slot();
      sources_[lost[i]] = slots.payload(slot);
      last = std::max(last, slot * is_heard);
      lost[count] = lost[i];
      tried[count] = slot;
      count += !is_heard;
    }
    lost = lost.first(count);
  }
  last_taken_ = last;
  return lost;
}

std::span<const std::uint32_t> Radio::collect_globals(const LayerIndex& layer, std::size_t enough) {
  const auto repairs = room_in(repairs_, layer.repairs.size());
  const auto rows = room_in(repair_rows_, layer.repairs.size());
  const HeardSlots slots(air_, index_, heard_, layer);
  std::size_t count = 0;
  for (std::uint32_t row = 0; row < layer.repairs.size() && count < enough; ++row) {
    const std::uint32_t slot = slots.best_copy(layer.repairs[row]);
    repairs[row] = slots.payload(slot);
    rows[count] = row;
    count += slots.hears(slot);
  }
  return rows.first(count);
}

Radio::Tally Radio::tally(const LayerIndex& layer) const {
  const HeardSlots slots(air_, index_, heard_, layer);
  Tally tally;
  const auto count_copies = [&](std::uint32_t slot) {
    std::uint32_t copies = 0;
    for (; slot != index_.no_slot(); slot = index_.next_copy(slot)) {
      ++tally.sent;
      copies += slots.hears(slot);
      tally.corrupted += slots.hears(slot) && flip_in(slot) != nullptr;
    }
    tally.heard += copies;
    if (copies > 0) tally.duplicates += copies - 1;
  };
  std::ranges::for_each(layer.sources, count_copies);
  std::ranges::for_each(layer.repairs, count_copies);
  return tally;
}

const BitFlip* Radio::flip_in(std::uint32_t slot) const {
  const auto flip = std::ranges::lower_bound(flips_, slot, {}, &BitFlip::slot);
  return flip != flips_.end() && flip->slot == slot ? &*flip : nullptr;
}

// If the channel flipped a bit of this payload, points it at a private copy with that flip.
void Radio::corrupt(PacketIn& payload, std::uint32_t bytes) {
  if (payload == nullptr) return;
  const BitFlip* flip = flip_in((payload - air_.packets.data()) / slot_stride(air_.packet_bytes));
  if (flip == nullptr) return;
  const PacketOut copy = corrupted_[flip - flips_.data()];
  std::copy_n(payload, bytes, copy);
  const std::uint32_t bit = flip->bit % (bytes * 8);
  copy[bit / 8] ^= 1 << (bit % 8);
  payload = copy;
}

}  // namespace layercast::inline phone
