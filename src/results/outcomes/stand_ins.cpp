#include "results/outcomes/stand_ins.h"

#include <algorithm>

namespace layercast::inline results {

StandIns::StandIns(const PhoneAssignment& assignment, std::span<const Batch> batches) {
  for (const Batch& batch : batches) {
    if (batch.missing_slots.empty() && batch.excuse == Excuse::kNone && !batch.stands_for_a_gap) {
      add_guests(assignment, batch);
    }
  }
  for (const Batch& batch : batches) {
    if (const auto home = homes_.find(batch.host); home != homes_.end()) {
      home->second.batches.push_back(batch);
    }
  }
}

void StandIns::add_guests(const PhoneAssignment& assignment, const Batch& batch) {
  for (const Guests& guests : batch.guests) {
    std::vector<std::optional<GuestTry>>& firsts = homes_[guests.home].first_by_seat;
    firsts.resize(assignment.seats(guests.home));
    guests.for_each(firsts.size(), [&](std::uint32_t seat, Outcome outcome, bool has_crashed) {
      if (batch.is_draft && outcome.cause == Cause::kMissed) return;  // It may have had time left.
      const Contender guest = guest_contender(batch, outcome, has_crashed);
      if (!firsts[seat] || goes_before(guest, firsts[seat]->contender)) {
        firsts[seat] = {guest, BatchId::of(batch), has_crashed};
      }
    });
  }
}

void StandIns::apply(SegmentOutcomes& outcomes) const {
  for (const auto& [number, home] : homes_) apply(home, outcomes.hosts[number]);
}

void StandIns::apply(const Home& home, HostOutcomes& host) {
  const std::vector<std::optional<GuestTry>>& guests = home.first_by_seat;
  if (host.seats.empty()) {
    if (!std::ranges::all_of(guests, &std::optional<GuestTry>::has_value)) return;
    host.seats.assign(guests.size(), kWhileDown);
  }
  const Batch gap{.outcomes = host.seats, .stands_for_a_gap = true};
  if (host.counted_by_seat.empty())
    host.counted_by_seat.assign(guests.size(), host.counted_for_all);
  RangeSet crashed;
  for (std::uint32_t seat = 0; seat < guests.size(); ++seat) {
    const auto own = std::ranges::find_if(home.batches, [&](const Batch& batch) {
      return host.counted_by_seat[seat] == BatchId::of(batch);
    });
    const std::optional<GuestTry>& guest = guests[seat];
    const bool gives_way =
        guest &&
        goes_before(guest->contender, home_contender(own == home.batches.end() ? gap : *own, seat));
    if (gives_way) {
      host.seats[seat] = guest->contender.outcome;
      host.counted_by_seat[seat] = guest->batch;
    }
    if (gives_way ? guest->has_crashed : host.crashed_seats.contains(seat)) {
      crashed.add(Range::only(seat));
    }
  }
  host.crashed_seats = std::move(crashed);
  if (std::ranges::count(host.seats, Cause::kInDoubt, &Outcome::cause) == 0) {
    host.doubt = Doubt::kNone;
  }
}

}  // namespace layercast::inline results
