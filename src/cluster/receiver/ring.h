// The memory through which a host hands the air to its receivers. There is one writer, which never
// waits, and any number of readers, which never write.
//
//   | notices | settings | seating | frame 0 | frame 1 | ...     segment s lies in frame s % frames
//
//   a frame:  | progress, clock | a state for each slot | a packet for each slot |
//
// A frame's packets lie as SegmentAir wants them, so phones decode straight from the ring. A slot
// is written once, and stays until a later segment takes the frame, which is past its deadline.
//
// A block is published once all its slots have arrived. It has one clock, by which that is done and
// its deadline is judged. The clock never goes back.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "cluster/receiver/seating.h"
#include "core/base/bytes.h"
#include "core/coding/air.h"
#include "core/scenario/scenario.h"
#include "os/clock.h"

namespace layercast::inline receiver {

struct RingShape {
  std::uint32_t frames = 0;
  std::uint32_t slots = 0;
  std::uint32_t packet_bytes = 0;
  std::uint32_t settings_bytes = 0;
  SeatingShape seating{};

  // A frame for every segment that can be between its begin and its deadline, and one to spare.
  static RingShape of(const Scenario& scenario, std::string_view settings,
                      const SeatingShape& seating = {});

  std::size_t bytes() const;
  std::size_t seating_offset() const;
  std::size_t frame_bytes() const;
  std::size_t frame_offset(std::uint32_t segment) const;
  std::size_t packets_offset() const;  // Within a frame.
};

// What the host knows of the run's course.
struct Schedule {
  // Until a block has a clock of its own, run time is the boot clock's time since this instant.
  Instant origin;
  // The first segment that the host has yet to seal.
  std::uint32_t unsealed = 0;
};

struct RingNotices;

class RingWriter {
 public:
  // `memory` is zeroed, starts on a cache line and has the shape's bytes().
  RingWriter(ByteSpan memory, const RingShape& shape, std::string_view settings);

  // Readers sleep until the first call.
  void announce(const Schedule& schedule);

  // The block's time is at least the boot clock's since `origin`. Call it before writing the slots
  // that are due by that, and first when the block's first slot is.
  void advance_clock(std::uint32_t segment, Instant origin);

  // An idle slot's packet is empty, and any other has a label and at most slot_bytes(). Returns
  // false, and changes nothing, if the slot is there already or a later segment has its frame. The
  // slot that completes a segment wakes the readers.
  bool write(std::uint32_t segment, std::uint32_t slot, ByteView packet);

  // The slots that are not there never will be. They count as arrived, and stay missing.
  void close(std::uint32_t segment);

  // Ring the bell after a change.
  Seating seating() const;
  void ring_bell();

 private:
  // False if a later segment has the frame.
  bool take_frame(std::uint32_t segment);

  ByteSpan memory_;
  RingShape shape_;
  RingNotices& notices_;
};

class RingReader {
 public:
  // Throws BadInput unless the memory holds a ring in this program's format.
  explicit RingReader(ByteView memory);

  std::string_view settings() const;
  std::optional<Schedule> schedule() const;
  const Seating& seating() const { return seating_; }
  // By the block's clock, or by the schedule if the ring lacks that. Only once there is a schedule.
  Duration time_of(std::uint32_t segment, Instant now) const;

  // How many of the segment's slots the ring holds.
  std::uint32_t arrived(std::uint32_t segment) const;
  // Of a published block: no slot is missing.
  bool is_whole(std::uint32_t segment) const;

  // The segment as it stands, with at least the slots that arrived() last counted. Later slots do
  // not change it. It is valid until the next call.
  SegmentAir air(RunId run, std::uint32_t segment);

  // Ask after reading packets. If true, a later segment may have overwritten what was read.
  bool lapped(std::uint32_t segment) const;

  // Take the bell's count before looking at the ring, and then sleep with it: any news since then
  // ends the sleep at once.
  std::uint32_t bell() const;
  void sleep(std::uint32_t bell, Duration longest) const;

 private:
  ByteView memory_;
  const RingNotices& notices_;
  RingShape shape_;
  Seating seating_;
  std::vector<SlotState> states_;
};

}  // namespace layercast::inline receiver
