#include "results/outcomes/stand_ins.h"

#include <algorithm>
#include <utility>

namespace layercast::inline results {

StandIns::StandIns(PhoneAssignment assignment, std::span<const Batch> batches)
    : assignment_(std::move(assignment)) {
  for (const Batch& batch : batches) {
    if (!batch.missing_slots.empty() || batch.excuse != Excuse::kNone || batch.stands_for_a_gap) {
      continue;
    }
    for (const Guests& guests : batch.guests) {
      homes_[guests.home].visits.push_back({BatchId::of(batch), batch.format, guests});
    }
  }
  for (const Batch& batch : batches) {
    if (const auto home = homes_.find(batch.host); home != homes_.end()) {
      home->second.batches.push_back(batch);
    }
  }
}

void StandIns::apply(SegmentOutcomes& outcomes) const {
  for (const auto& [number, home] : homes_) {
    outcomes.has_differing_decodes |=
        apply(home, assignment_.seats(number), outcomes.hosts[number]);
  }
}

std::vector<Contender> StandIns::own_contenders(const Home& home, const HostOutcomes& host) {
  const Batch gap{.outcomes = host.seats, .stands_for_a_gap = true};
  std::vector<Contender> contenders;
  contenders.reserve(host.seats.size());
  for (std::uint32_t seat = 0; seat < host.seats.size(); ++seat) {
    const auto own = std::ranges::find_if(home.batches, [&](const Batch& batch) {
      return host.counted.of(seat) == BatchId::of(batch);
    });
    contenders.push_back(home_contender(own == home.batches.end() ? gap : *own, seat));
  }
  return contenders;
}

bool StandIns::apply(const Home& home, std::uint32_t seats, HostOutcomes& host) {
  const bool was_unreported = host.seats.empty();
  host.seats.resize(seats, kWhileDown);
  std::vector<Contender> firsts = own_contenders(home, host);
  std::vector<bool> guest_crashed(seats);
  bool differ = false;
  for (const Visit& visit : home.visits) {
    const BatchId batch = visit.batch;
    visit.guests.for_each(seats, [&](std::uint32_t seat, Outcome outcome, bool has_crashed) {
      if (batch.is_draft && outcome.cause == Cause::kMissed) return;  // It may have had time left.
      const Contender guest =
          guest_contender(batch.host, batch.incarnation, outcome, has_crashed, visit.format);
      differ = differ || contradict(guest, firsts[seat]);
      if (!goes_before(guest, firsts[seat])) return;
      firsts[seat] = guest;
      guest_crashed[seat] = has_crashed;
      host.seats[seat] = outcome;
      host.counted.set(seat, batch);
    });
  }

  RangeSet crashed;
  for (std::uint32_t seat = 0; seat < seats; ++seat) {
    if (firsts[seat].is_guest ? guest_crashed[seat] : host.crashed_seats.contains(seat)) {
      crashed.add(Range::only(seat));
    }
  }
  host.crashed_seats = std::move(crashed);
  if (std::ranges::count(host.seats, Cause::kInDoubt, &Outcome::cause) == 0) {
    host.doubt = Doubt::kNone;
  }
  if (was_unreported) host.unreport_gap();
  return differ && host.missing_slots.empty();
}

}  // namespace layercast::inline results
