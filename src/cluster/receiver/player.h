// Plays a receiver's phones on a published block, a cohort at a time, and writes their results.
//
// A real phone has a CPU of its own, and the margin from the block's end to the deadline. So a
// cohort's start stands for the block's end, and a layer counts only if it is verified both within
// the margin of that start and before the deadline.
//
// A phone that overran the margin only because the receiver was kept from its core is played again
// from scratch, in a later cohort and under the same two limits. So is one whose cohort
// overran by the work of several phones, which then has a cohort to itself. Each keeps the better
// result. No other phone that has a result is played again, by this process or by its successor.
//
// Repeats that shared a core would all overrun again, until the deadline and into the next segment.
// So each books its core, and the pass rests if that is taken or the repeat fails. A receiver whose
// phones have proved too dear to share a core books it for first tries too.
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
  // As CoreBookings. By default, the core is always free.
  std::function<bool(Instant from, Instant to)> book_core = [](Instant, Instant) { return true; };
  std::function<void()> free_core = [] {};

  // With no word of its usage, it plays no phone again. A trial's clock stands still, so no
  // deadline would end that.
  static Clocks for_a_trial() {
    return {.usage = [] { return ThreadUsage(); }};
  }
};

class Player {
 public:
  // Keeps references to the settings, the ring and the table.
  Player(const RunSettings& settings, const PhoneShare& share, RingReader& ring, ResultTable& table,
         Clocks clocks = {});

  const Cast& cast() const { return cast_; }
  Pass begin(std::uint32_t segment) const { return cast_.begin(segment); }

  // The next of a pass whose block is published, and which is not resting.
  void play_cohort(Pass& pass, Instant now);

  // Frees the memory that the phones keep from one cohort to the next.
  void free_scratch();

 private:
  void tune(std::uint32_t segment);
  void rest(Pass& pass, Instant now) const;
  // Returns when the cohort ended, if it overran because it was kept from its core.
  std::optional<Instant> play_gathered(Pass& pass);
  void gather(Pass& pass);
  bool was_kept_from_core(std::optional<Duration> own) const;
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
  bool has_dear_phones_ = false;

  // Of the cohort's phones.
  std::vector<std::uint32_t> places_;
  std::vector<std::uint32_t> numbers_;
};

}  // namespace layercast::inline receiver
