// Draws a chain that changes state often, 64 slots of a frame at a time, and picks a block's slots
// out of those words.
//
// Each word of the run has a random stream of its own. It yields the word twice: as it is after a
// good slot, and after a bad one. Such a chain soon forgets, so the two nearly always end alike,
// and the state before a word needs only the word before it, or rarely a few.
#pragma once

#include <cstdint>
#include <vector>

#include "core/base/random.h"
#include "core/channel/slot_bits.h"
#include "core/channel/two_state_chain.h"
#include "core/timeline/timeline.h"

namespace layercast::inline channel {

class WordScan {
 public:
  explicit WordScan(const Timeline& timeline);

  // As walk_fades().
  void draw(const TwoStateChain& chain, double phase, const Random& random, std::uint32_t segment,
            SlotWords bad) const;

 private:
  // The slots of a frame that start equally long after the slot before them. Without air windows,
  // that is all of them.
  struct Gap {
    double ms = 0;
    std::vector<std::uint64_t> slots;
  };

  // The block's slots in one word of its span.
  struct Part {
    std::uint64_t word = 0;  // From the first of the segment's frame.
    std::uint32_t first_slot = 0;
    BitPacker packer;
  };

  class Draw;

  FrameTiming frame_;
  std::vector<Gap> gaps_;
  std::vector<Part> parts_;
};

}  // namespace layercast::inline channel
