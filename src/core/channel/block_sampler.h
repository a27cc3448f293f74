// The one interface of every loss process over run time: which slots of a segment's block it loses.
//
// A process is a pure function of its random stream and the time, whatever the block. So a fade
// runs on from one segment into the next, and interleaved segments see the same fades. Any segment
// costs the same to draw.
#pragma once

#include <cstdint>

#include "core/base/random.h"
#include "core/channel/loss_model.h"
#include "core/channel/sampling/block_times.h"
#include "core/channel/sampling/word_scan.h"
#include "core/channel/slot_bits.h"
#include "core/timeline/timeline.h"

namespace layercast::inline channel {

// Takes time and memory in proportion to the budget, so keep it. Threads may share it. Both
// functions set the bits of the slots lost in clear words, and may set bits past the last slot.
class BlockSampler {
 public:
  explicit BlockSampler(Timeline timeline);

  const Timeline& timeline() const { return timeline_; }
  const BlockTimes& times() const { return times_; }

  // `random` names the realization, such as one phone's, and is the same for all segments.
  void draw(const LossProcess& process, double placement, const Random& random,
            std::uint32_t segment, SlotWords lost, const PacketSpan& span = {}) const;

  // For a block whose frame begins `start` of the way through the loop of the placement's spot.
  void replay(const TraceReplay& trace, double placement, double start, SlotWords lost) const;

 private:
  Timeline timeline_;
  BlockTimes times_{timeline_};
  WordScan word_scan_{timeline_};
};

}  // namespace layercast::inline channel
