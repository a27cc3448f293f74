#include "phone/radio.h"

#include <algorithm>
#include <utility>

namespace layercast {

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

// Tries all first copies, then the second copies of what is still lost, and so on. The loops have
// no branch on what was heard, since none could be predicted.
void Radio::collect(std::span<const std::uint32_t> first_slots, Catch& caught) {
  caught.payloads.resize(first_slots.size());
  caught.lost.resize(first_slots.size());
  next_slots_.resize(std::max(next_slots_.size(), first_slots.size()));
  const std::uint8_t* const first_payload = air_.packets.data() + kHeaderBytes;
  const std::size_t stride = slot_stride(air_.packet_bytes);
  const std::uint32_t no_slot = index_.no_slot();

  std::size_t lost = 0;
  const auto try_slot = [&](std::uint32_t packet, std::uint32_t slot) {
    const bool heard = reception_.hears(slot);
    caught.payloads[packet] = first_payload + (heard ? slot : 0) * stride;
    caught.lost[lost] = packet;
    next_slots_[lost] = slot;
    lost += !heard;
  };
  for (std::uint32_t packet = 0; packet < first_slots.size(); ++packet) {
    try_slot(packet, first_slots[packet]);
  }
  for (bool copies_left = true; copies_left;) {
    copies_left = false;
    for (std::size_t i = 0, tries = std::exchange(lost, 0); i < tries; ++i) {
      const std::uint32_t slot = index_.next_copy(next_slots_[i]);
      copies_left |= slot != no_slot;
      try_slot(caught.lost[i], slot);
    }
  }
  caught.lost.resize(lost);
  for (const std::uint32_t packet : caught.lost) caught.payloads[packet] = nullptr;

  if (reception_.flips.empty()) return;
  for (PacketIn& payload : caught.payloads) {
    if (payload != nullptr) corrupt(payload);
  }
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
  const BitFlip* flip = flip_in((payload - air_.packets.data()) / slot_stride(air_.packet_bytes));
  if (flip == nullptr) return;
  const PacketOut copy = corrupted_[flip - reception_.flips.data()];
  std::copy_n(payload, air_.packet_bytes, copy);
  const std::uint32_t bit = flip->bit % (air_.packet_bytes * 8);
  copy[bit / 8] ^= 1 << (bit % 8);
  payload = copy;
}

}  // namespace layercast
