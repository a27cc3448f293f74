// Plays a receiver's phones on a published block, a cohort at a time, and writes their results.
//
// A real phone has a CPU of its own, and the margin from the block's end to the deadline. So a
// cohort's start stands for the block's end, and a layer counts only if it is verified both within
// the margin of that start and before the deadline. A phone that has a result is not played again,
// by this process or by its successor.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/receiver/cohorts.h"
#include "cluster/receiver/phone_share.h"
#include "cluster/receiver/result_table.h"
#include "cluster/receiver/ring.h"
#include "core/phone/phone.h"

namespace layercast::inline receiver {

using ReadClock = std::function<Instant()>;

class Player {
 public:
  // Keeps references to the settings, the ring and the table.
  Player(const RunSettings& settings, const PhoneShare& share, RingReader& ring, ResultTable& table,
         ReadClock now = BootClock::now);

  Pass begin(std::uint32_t segment) const { return {share_, segment}; }

  // The next of a pass whose block is published.
  void play_cohort(Pass& pass);

  // Frees the memory that the phones keep from one cohort to the next.
  void free_scratch();

 private:
  void tune(std::uint32_t segment);
  void gather(Pass& pass);

  const RunId run_;
  const Scenario& scenario_;
  const PhoneShare share_;
  RingReader& ring_;
  ResultTable& table_;
  ReadClock now_;
  std::unique_ptr<Phones> phones_;
  std::optional<std::uint32_t> tuned_to_;
  CohortSize size_{scenario_.times().margin()};

  // Of the cohort's phones.
  std::vector<std::uint32_t> places_;
  std::vector<std::uint32_t> numbers_;
};

}  // namespace layercast::inline receiver
