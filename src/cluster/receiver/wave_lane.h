// The receivers of a host that follow each other through the waves share a lane, and only one of
// them plays at a time. The timetable sees to that until something delays them. The lane then keeps
// them from taking each other's core while a margin runs, and their host within its share of the
// cores. Whoever overstays its wave moves to the lane's shoulder, where it is in the way only of
// others that did. So one that stops, crawls or dies holds the rest up for an eighth of a block's
// time at most.
//
// No receiver may write memory that another reads, so the kernel keeps the book: see moments.h.
#pragma once

#include <cstdint>
#include <optional>

#include "cluster/receiver/shared_memory.h"
#include "core/scenario/scenario.h"
#include "os/clock.h"

namespace layercast::inline receiver {

// For all of a host's receivers. Nobody can write it. Throws MachineFailure.
Descriptor make_lanes(std::uint32_t receivers);

class WaveLane {
 public:
  // `lanes` is from make_lanes(). A process has only one.
  WaveLane(Descriptor lanes, std::uint32_t number, const SegmentTimes& times, std::uint32_t waves);

  // Books it for a cohort that begins now, unless another has it or waits with an earlier segment.
  bool enter(std::uint32_t segment, Instant now);
  // Calls the next. It does nothing unless enter() was tried since.
  void leave();

  // After enter() has failed, sleeps until that is worth another try. Otherwise it returns false.
  bool await_turn() const;

 private:
  std::uint32_t track() const { return 2 * number_ + (is_on_shoulder_ ? 1 : 0); }
  const std::uint32_t* bell() const;  // A futex.
  void vacate() const;
  bool call_one_of(std::uint32_t segments) const;

  const Descriptor lanes_;
  const Mapping bells_;
  const std::uint32_t number_;
  const Duration patience_;
  const Duration booking_;
  const Duration longest_stay_;
  const bool keeps_order_;
  std::optional<std::uint32_t> segment_;  // Of the last try.
  Instant stay_ends_ = Instant::max();    // Once it has entered for that segment.
  bool is_on_shoulder_ = false;
  bool is_inside_ = false;
};

}  // namespace layercast::inline receiver
