// Whom the nodes that reported a segment had links to, while its block was on its way.
#pragma once

#include "results/format/batch.h"

namespace layercast::inline results {

// Nodes go by their numbers as writers.
struct Sightings {
  // Those that have a report of the segment.
  RangeSet reported;
  // The hosts that any of those may have fed.
  RangeSet fed;
  // The rolls of both towers together.
  Roll roll;
  // A host that reported had every slot.
  bool reached_a_host = false;
  // The collectors that any such host heard.
  CollectorSet near_the_block = 0;
  // The hosts whose batches say so.
  RangeSet short_of_memory;
  // The hosts of which a stand-in played phones.
  RangeSet stood_in_for;

  // A roll from the other side of a partition says nothing.
  bool has_roll() const { return (roll.collectors & near_the_block) != 0; }

  void add(const SendRecord& record) {
    reported.add(Range::only(record.writer));
    fed.add(record.children);
    roll.add(record.roll);
  }

  void add(const Batch& batch) {
    reported.add(Range::only(batch.host));
    fed.add(batch.children);
    if (batch.short_of_memory) short_of_memory.add(Range::only(batch.host));
    for (const Guests& guests : batch.guests) stood_in_for.add(Range::only(guests.home));
    if (!batch.missing_slots.empty()) return;
    reached_a_host = true;
    near_the_block |= batch.collectors_heard | batch.heard_beside_towers;
  }
};

}  // namespace layercast::inline results
