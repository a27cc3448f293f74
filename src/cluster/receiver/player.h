// Plays a receiver's phones on a published block, a cohort at a time, and writes their results.
//
// A real phone has a CPU of its own, and the margin from the block's end to the deadline. So a
// cohort's start stands for the block's end, and a layer counts only if it is verified both within
// the margin of that start and before the deadline.
//
// A phone that overran the margin only because the receiver was kept from its core is played again
// from scratch, in a later cohort and under the same two limits. It keeps the better result. No
// other phone that has a result is played again, by this process or by its successor.
//
// In a run with stand-ins, the table shows that a phone was begun before it has a result.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/receiver/cast.h"
#include "cluster/receiver/result_table.h"
#include "cluster/receiver/ring.h"
#include "core/phone/phone.h"
#include "os/thread_usage.h"

namespace layercast::inline receiver {

// All that a receiver learns of time.
struct Clocks {
  std::function<Instant()> now = BootClock::now;
  std::function<ThreadUsage()> usage = thread_usage;
};

class Player {
 public:
  // Keeps references to the settings, the ring and the table.
  Player(const RunSettings& settings, const PhoneShare& share, RingReader& ring, ResultTable& table,
         Clocks clocks = {});

  const Cast& cast() const { return cast_; }
  Pass begin(std::uint32_t segment) const { return cast_.begin(segment); }

  // The next of a pass whose block is published.
  void play_cohort(Pass& pass);

  // Frees the memory that the phones keep from one cohort to the next.
  void free_scratch();

 private:
  void tune(std::uint32_t segment);
  void gather(Pass& pass);
  bool was_kept_from_core(const ThreadUsage& before, Duration took) const;
  void write(std::uint32_t segment, std::uint32_t place, PhoneResult result);

  const RunId run_;
  const Scenario& scenario_;
  const Cast cast_;
  RingReader& ring_;
  ResultTable& table_;
  Clocks clocks_;
  std::unique_ptr<Phones> phones_;
  std::optional<std::uint32_t> tuned_to_;
  CohortSize size_{scenario_.times().margin()};

  // Of the cohort's phones.
  std::vector<std::uint32_t> places_;
  std::vector<std::uint32_t> numbers_;
};

}  // namespace layercast::inline receiver
