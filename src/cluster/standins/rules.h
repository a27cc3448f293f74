// Every time and share that stand-ins go by. All nodes use these values, and only
// bench/stand_in_survey tries others: see journal/decisions/stand-ins.md.
#pragma once

#include <cstdint>

#include "os/clock.h"

namespace layercast::inline standins {

struct StandInRules {
  // From one timing of a host's speed to the next, and at most from one beat to the next.
  Duration beat = std::chrono::milliseconds(250);
  // A beat or a vouch shows how things stand for this long. It outlasts one retransmission by TCP.
  Duration fresh = std::chrono::milliseconds(500);
  // A host that is silent for this long carries nothing. Those that vanished with it are no longer
  // fresh by then, so none of them gets its phones.
  Duration silence = std::chrono::milliseconds(750);

  Duration review = std::chrono::milliseconds(100);
  // A collector leaves a hole for this long to each lower-numbered one that it hears of.
  Duration stagger = std::chrono::milliseconds(250);
  // A host is relied on once it has carried the same seats for this long.
  Duration probation = std::chrono::seconds(5);

  // An order or a vouch is void if it took longer than this from a host's beat to the collector and
  // back. These two and the stagger come on top of the quickest collector's round trip, up to a
  // limit.
  Duration order_life = std::chrono::seconds(1);
  Duration vouch_life = std::chrono::milliseconds(400);
  Duration longest_round_trip = std::chrono::seconds(3);

  // The share of a host's speed that it offers. It sheds phones only above the whole of it.
  double fill = 0.95;
  // With guests, a host counts on this share of what its probe reads. They cannot use every gap
  // that its own phones leave, and a reading may be too high: see
  // journal/decisions/trusting-a-reading.md.
  double trust = 0.9;

  // After a turn that failed, a host waits this long for a trial of this part of its seats. Each
  // further trial is so many times larger.
  Duration first_wait = std::chrono::milliseconds(750);
  Duration longest_wait = std::chrono::seconds(48);
  std::uint32_t first_trial = 16;
  std::uint32_t trial_growth = 4;
  // For each guest that it did not finish in time, it stops claiming so many.
  std::uint32_t shed_for_a_guest = 8;

  // A home's seats go in pieces of this part, so that no stand-in is full while others idle.
  std::uint32_t pieces = 8;
  // The hosts that take turns to pass on each vouch. 0 sends no vouches.
  std::uint32_t couriers = 4;
};

}  // namespace layercast::inline standins
