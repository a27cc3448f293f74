#include "cluster/standins/track_record.h"

#include <algorithm>

#include "core/base/bytes.h"

namespace layercast::inline standins {

void TrackRecord::Wait::begin(Instant now, const StandInRules& rules) {
  if (!since_ || now - *since_ > length_ + rules.longest_wait) {
    length_ = rules.first_wait;
  } else if (has_ended_) {
    length_ = std::min(2 * length_, rules.longest_wait);
  }
  since_ = now;
  has_ended_ = false;
}

bool TrackRecord::Wait::ends(Instant now) {
  has_ended_ = !since_ || now - *since_ >= length_;
  return has_ended_;
}

TrackRecord::TrackRecord(std::uint32_t seats, const StandInRules& rules)
    : rules_(rules), seats_(seats) {}

void TrackRecord::note(const PlayedTurn& turn, Instant now) {
  note_own(turn, now);
  tries_ = turn.was_late() ? 0 : std::max(tries_, places_);
  note_guests(turn, now);
  has_just_failed_ = turn.failed_its_own();
}

// It gives up all, since no stand-in can mend a late try at home. Nor does the turn in which a
// fault begins tell how bad that is.
void TrackRecord::note_own(const PlayedTurn& turn, Instant now) {
  if (turn.failed_its_own()) {
    places_ = proven_places_ = 0;
    return for_places_.begin(now, rules_);
  }
  proven_places_ = std::max(proven_places_, turn.places_in_time);
  places_ = std::max(places_, proven_places_);
  if (proven_places_ == places_ && for_places_.ends(now)) {
    places_ = std::clamp<std::uint64_t>(std::uint64_t{rules_.trial_growth} * places_,
                                        divide_up(seats_, rules_.first_trial), seats_);
  }
}

// A host that is a little too full keeps most guests, or they would overfill the next in turn.
void TrackRecord::note_guests(const PlayedTurn& turn, Instant now) {
  const std::uint64_t lacking = turn.guests - turn.guests_in_time;
  if (lacking > 0) {
    const auto shed = std::min<std::uint64_t>(rules_.shed_for_a_guest * lacking, turn.guests);
    guests_ = std::min<std::uint32_t>(guests_, turn.guests - shed);
    for_guests_.begin(now, rules_);
  } else if (!turn.failed_its_own()) {
    guests_ = for_guests_.ends(now) ? kAny : std::max(guests_, turn.guests);
  }
}

}  // namespace layercast::inline standins
