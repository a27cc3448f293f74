#pragma once

#include <cstdint>
#include <vector>

#include "core/base/random.h"
#include "core/channel/slot_bits.h"

namespace layercast::inline channel {

struct BitFlip {
  std::uint32_t slot = 0;
  // The flipped bit is this number modulo the payload's bits.
  std::uint32_t bit = 0;

  bool operator==(const BitFlip&) const = default;
};

// What the channel did to one segment's block.
struct Reception {
  // Bit i % 64 of word i / 64 is set if slot i got through. Bits past the last slot are clear.
  std::vector<std::uint64_t> heard;
  // Among the slots heard, in order.
  std::vector<BitFlip> flips;

  bool hears(std::uint32_t slot) const { return has_slot(heard, slot); }

  // Starts afresh, in the same memory. `mark_lost` sets the bits of the slots lost in clear words.
  void receive(std::uint32_t slots, const auto& mark_lost) {
    heard.assign(words_for(slots), 0);
    mark_lost(SlotWords(heard));
    for (std::uint64_t& word : heard) word = ~word;
    if (const std::uint32_t rest = slots % kWordSlots) heard.back() &= ~(kAllSlots << rest);
    flips.clear();
  }

  // Flips a bit, with this chance, in each slot heard from `begin` up to `end`. A slot that has a
  // flip keeps that one.
  void corrupt(Random random, double chance, std::uint32_t begin, std::uint32_t end);
};

}  // namespace layercast::inline channel
