// A host's record of when it was out of touch with the towers, and which slots that cost it. It
// touches no socket or clock.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "cluster/feed/protocol/message.h"
#include "cluster/feed/uplink/candidate_set.h"
#include "core/base/ranges.h"
#include "results/format/outage.h"

namespace layercast::inline feed {

// Where a run stands at one moment.
struct AirPosition {
  Duration time{};
  // The slots that were on air in the last second or so. The next one has not started.
  Range recent;
  // Nobody will ask about slots below this one.
  SlotNumber forgotten = 0;
};

class ContactLog {
 public:
  void slots_arrived(Range slots);
  void asked_for(const RangeSet& slots);
  void got_answer() { unanswered_.reset(); }

  // Call it at every beat. `trying` is whether the host dials the towers without a break.
  void note(Contact contact, bool trying, const AirPosition& air);

  // Whether any of the slots is known to have been out of reach, and whether one may yet prove so.
  bool proves_cut(const RangeSet& slots) const { return !slots.shared_with(cut_off_).empty(); }
  bool may_prove_cut(const RangeSet& slots) const;

  // Oldest first.
  std::vector<Outage> outages() const;

 private:
  struct Spell {
    Outage outage;
    Range slots;
  };
  struct Fetch {
    SlotNumber first_slot = 0;
    Duration asked_at{};
  };

  SlotNumber first_slot_at_stake() const;
  void extend_spell(Contact contact, bool trying, const AirPosition& air);

  AirPosition air_;  // At the last beat.
  // One past the highest slot that has arrived.
  SlotNumber arrived_ = 0;
  // The first fetch since any node last answered a request.
  std::optional<Fetch> unanswered_;

  std::deque<Spell> spells_;
  // Whether the last of them goes on, and is proven to be a cut.
  bool out_of_touch_ = false;
  bool proven_ = false;
  RangeSet cut_off_;
};

}  // namespace layercast::inline feed
