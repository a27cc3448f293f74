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

// What the inner loops need, small enough to stay in registers.
class HeardSlots {
 public:
  HeardSlots(const SegmentAir& air, const SegmentIndex& index, std::span<const std::uint64_t> heard)
      : index_(index),
        heard_(heard.data()),
        payloads_(reinterpret_cast<std::uintptr_t>(air.packets.data()) + kHeaderBytes),
        stride_(slot_stride(air.packet_bytes)) {}

  bool hears(std::uint32_t slot) const { return (heard_[slot / 64] >> (slot % 64) & 1) != 0; }

  // The first copy heard of the packet in this slot, or else its last copy.
  std::uint32_t best_copy(std::uint32_t slot) const {
    while (index_.next_copy(slot) != index_.no_slot() && !hears(slot))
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

std::uint32_t Radio::count_heard(std::span<const std::uint64_t> slots) const {
  std::uint32_t count = 0;
  for (std::size_t word = 0; word < slots.size(); ++word) {
    count += std::popcount(slots[word] & heard_[word]);
  }
  return count;
}

HeardLayer Radio::collect(const LayerIndex& layer) {
  HeardLayer heard{.lost = collect_sources(layer), .lines = lines_of(layer.packet_bytes)};
  heard.sources = std::span(sources_).first(layer.sources.size());
  const RepairParameters& code = layer.rows.parameters();
  if (code.groups > 1) heard.locals = collect_locals(layer, heard);
  if (const std::size_t shortfall = heard.shortfall(); shortfall > 0) {
    const bool is_dense = code.density == RepairParameters::kDense;
    heard.repair_rows = collect_globals(
        layer.repairs, is_dense ? shortfall + kSpareDenseRows : layer.repairs.size());
    heard.repairs = repairs_;
  }
  if (!flips_.empty()) {
    corrupted_.take(flips_.size(), heard.lines);
    for (PacketIn& payload : heard.sources) corrupt(payload, layer.packet_bytes);
    for (std::size_t i = 0; i < heard.locals.size(); ++i)
      corrupt(locals_[i].payload, layer.packet_bytes);
    for (const std::uint32_t row : heard.repair_rows) corrupt(repairs_[row], layer.packet_bytes);
  }
  return heard;
}

// No branch depends on one slot, since none could be predicted.
std::span<const std::uint32_t> Radio::collect_sources(const LayerIndex& layer) {
  const auto sources = room_in(sources_, layer.sources.size());
  const auto lost = room_in(lost_, sources.size());
  const HeardSlots slots(air_, index_, heard_);
  const bool has_copies = layer.has_copies;
  std::size_t count = 0;
  std::uint32_t last = 0;
  for (std::uint32_t packet = 0; packet < sources.size(); ++packet) {
    const std::uint32_t first = layer.sources[packet];
    const std::uint32_t slot = has_copies ? slots.best_copy(first) : first;
    sources[packet] = slots.payload(slot);
    lost[count] = packet;
    count += !slots.hears(slot);
    last = std::max(last, slot * slots.hears(slot));
  }
  last_taken_ = last;
  return lost.first(count);
}

std::span<const LocalRow> Radio::collect_locals(const LayerIndex& layer, HeardLayer& heard) {
  const auto locals = room_in(locals_, heard.lost.size());
  const Grouping grouping(layer.sources.size(), layer.rows.parameters().groups);
  const HeardSlots slots(air_, index_, heard_);
  for (std::size_t i = 0; i < locals.size();) {
    const std::uint32_t group = grouping.group_of(heard.lost[i]);
    std::size_t end = i + 1;
    while (end < locals.size() && heard.lost[end] < grouping.first(group + 1)) ++end;
    for (auto at = layer.local_starts[group]; at < layer.local_starts[group + 1] && i < end; ++at) {
      const std::uint32_t slot = slots.best_copy(layer.locals[at].slot);
      locals[i] = {slots.payload(slot), static_cast<std::uint8_t>(layer.locals[at].row)};
      i += slots.hears(slot);
      last_taken_ = std::max(last_taken_, slot);
    }
    for (; i < end; ++i) locals[i] = {};
  }
  return locals;
}

std::span<const std::uint32_t> Radio::collect_globals(std::span<const std::uint32_t> first_slots,
                                                      std::size_t enough) {
  const auto repairs = room_in(repairs_, first_slots.size());
  const auto rows = room_in(repair_rows_, first_slots.size());
  const HeardSlots slots(air_, index_, heard_);
  std::size_t count = 0;
  for (std::uint32_t row = 0; row < first_slots.size() && count < enough; ++row) {
    const std::uint32_t slot = slots.best_copy(first_slots[row]);
    repairs[row] = slots.payload(slot);
    rows[count] = row;
    count += slots.hears(slot);
  }
  return rows.first(count);
}

Radio::Tally Radio::tally(const LayerIndex& layer) const {
  const HeardSlots slots(air_, index_, heard_);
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
  for (const LayerIndex::Local local : layer.locals) count_copies(local.slot);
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
