// What a host's past turns allow it to claim, whatever its probe says. It touches no clock, and
// learns only whether seats were finished in time, never which layers they got.
//
//   own places:   all --a turn fails--> none --a wait--> 1/16 --> 1/4 --> all
//   guests:       any --it fails some--> fewer --a wait--> any, once its own places are proven
//
// Each step is a trial, which one turn must bear out. If a turn fails again after the wait, the
// next wait is twice as long. See journal/decisions/claims-lapse.md.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>

#include "cluster/standins/rules.h"

namespace layercast::inline standins {

// What a host made of one segment's turn. By default it tells nothing.
struct PlayedTurn {
  // The host, or one of its own receivers, stood still or was dead. Absent phones are not late.
  bool was_away = false;
  // Of its own places, from the first: those that it was to play ever since the block opened, and
  // those up to the first that was not finished in time.
  std::uint32_t places = 0;
  std::uint32_t places_in_time = 0;
  // Both are 0 if guests came after the block had opened, and so had less than their time.
  std::uint32_t guests = 0;
  std::uint32_t guests_in_time = 0;

  bool was_late() const { return places_in_time < places; }
  bool failed_its_own() const { return was_away || was_late(); }
  bool operator==(const PlayedTurn&) const = default;
};

class TrackRecord {
 public:
  // Until a turn fails, it allows all.
  TrackRecord(std::uint32_t seats, const StandInRules& rules);

  void note(const PlayedTurn& turn, Instant now);

  // It plays so many of its own even if stand-ins have them. Only lateness lowers that: no stand-in
  // can mend a late try, but any can mend an absence.
  std::uint32_t tries() const { return tries_; }
  // Of its own, from the first: those that it may claim, and those of them that are not on trial.
  std::uint32_t places() const { return places_; }
  std::uint32_t proven_places() const { return proven_places_; }
  std::uint32_t guests() const { return has_just_failed_ || proven_places_ < seats_ ? 0 : guests_; }

 private:
  static constexpr std::uint32_t kAny = std::numeric_limits<std::uint32_t>::max();

  // From a failed turn to the next trial.
  class Wait {
   public:
    void begin(Instant now, const StandInRules& rules);
    // If so, a trial has begun.
    bool ends(Instant now);

   private:
    std::optional<Instant> since_;
    Duration length_{};
    bool has_ended_ = false;
  };

  void note_own(const PlayedTurn& turn, Instant now);
  void note_guests(const PlayedTurn& turn, Instant now);

  const StandInRules rules_;
  const std::uint32_t seats_;
  std::uint32_t tries_ = seats_;
  std::uint32_t places_ = seats_;
  std::uint32_t proven_places_ = seats_;
  std::uint32_t guests_ = kAny;
  bool has_just_failed_ = false;  // A host with no seats has no other sign of it.
  Wait for_places_;
  Wait for_guests_;
};

}  // namespace layercast::inline standins
