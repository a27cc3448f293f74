#include "cluster/feed/uplink/source_selector.h"

#include <algorithm>

namespace layercast::inline feed {
namespace {

// The first tier reads both towers at once.
bool always_streams(const Candidate& candidate) {
  return candidate.regular && candidate.id.is_tower();
}

RangeSet lowest_of(const RangeSet& slots, std::uint64_t count) {
  RangeSet lowest;
  for (const Range range : slots.ranges()) {
    const std::uint64_t taken = std::min(count, range.size());
    lowest.add({range.begin, range.begin + taken});
    count -= taken;
  }
  return lowest;
}

// Holes are filled at this many times the speed of the air, by all their holders together.
constexpr double kFetchSpeed = 3;

// A node answers one request in a round trip.
std::uint64_t portion_for(const Candidate& candidate, const Needs& needs, std::ptrdiff_t holders) {
  const Duration round_trip = std::min(candidate.session.round_trip.value_or(Duration()), kSilence);
  const double slots = kFetchSpeed * needs.slots_per_second * to_seconds(round_trip) /
                       static_cast<double>(std::max<std::ptrdiff_t>(holders, 1));
  return std::max(needs.portion, static_cast<std::uint64_t>(slots));
}

Order ask(Candidate& candidate, bool stream, RangeSet fetch, Instant now) {
  Candidate::Session& session = candidate.session;
  session.streaming = stream;
  session.fetching = fetch;
  session.asked_at = now;
  return {candidate.id, {++session.requests, stream, std::move(fetch)}};
}

}  // namespace

void SourceSelector::begin_run() {
  sightings_.clear();
  furthest_ = 0;
  long_offered_ = 0;
}

std::vector<Order> SourceSelector::steer(std::span<Candidate> candidates, const Needs& needs,
                                         Instant now) {
  track_progress(candidates, now);
  reconsider(candidates, now);

  std::vector<Order> orders;
  RangeSet unclaimed = holes(candidates, needs, now);
  const auto holders = std::ranges::count_if(candidates, [&](const Candidate& candidate) {
    return candidate.alive(now) && !unclaimed.shared_with(candidate.session.heartbeat.held).empty();
  });
  for (Candidate& candidate : candidates) {
    if (!candidate.session.heard_at) continue;
    const bool stream = candidate.id == source_ || always_streams(candidate);
    RangeSet fetch;
    if (candidate.alive(now) && !candidate.owes_answer()) {
      fetch = lowest_of(unclaimed.shared_with(candidate.session.heartbeat.held),
                        portion_for(candidate, needs, holders));
      unclaimed = unclaimed.without(fetch);
    }
    if (!fetch.empty() || stream != candidate.session.streaming) {
      orders.push_back(ask(candidate, stream, std::move(fetch), now));
    }
  }
  return orders;
}

void SourceSelector::track_progress(std::span<Candidate> candidates, Instant now) {
  for (const Candidate& candidate : candidates) {
    if (candidate.session.front <= furthest_) continue;
    furthest_ = candidate.session.front;
    sightings_.push_back({now, furthest_});
  }
  for (; !sightings_.empty() && now - sightings_.front().at >= kSilence; sightings_.pop_front()) {
    long_offered_ = sightings_.front().front;
  }
  for (Candidate& candidate : candidates) {
    if (!is_sound(candidate)) candidate.faltered_at = now;
  }
}

void SourceSelector::reconsider(std::span<const Candidate> candidates, Instant now) {
  const auto source = std::ranges::find(candidates, source_, &Candidate::id);
  const bool usable = source != candidates.end() && source->useful;
  if (usable && is_sound(*source)) source_sound_at_ = now;

  // Among those that keep up, the order of preference decides.
  const auto best = std::ranges::max_element(candidates, {}, [this](const Candidate& candidate) {
    return std::pair(candidate.useful, std::min(candidate.session.front, long_offered_));
  });
  if (!best->useful || best == source) return;

  const bool lagging = is_sound(*best) && now - source_sound_at_ >= kSilence;
  // Going back keeps the tree in its shape. Before the first slot it costs nothing.
  const bool going_back =
      best < source && (furthest_ == 0 || now - best->faltered_at >= kProbation);
  if (!usable || lagging || going_back) {
    source_ = best->id;
    source_sound_at_ = now;
  }
}

// A missing slot is a hole once it has long been on offer. One that is long due and that the source
// has passed, as after a cut, need not wait for that.
RangeSet SourceSelector::holes(std::span<const Candidate> candidates, const Needs& needs,
                               Instant now) const {
  SlotNumber passed = long_offered_;
  RangeSet missing = needs.missing;
  for (const Candidate& candidate : candidates) {
    const Candidate::Session& session = candidate.session;
    if (candidate.id == source_) passed = std::max(passed, std::min(session.front, needs.long_due));
    if (candidate.owes_answer() && now - session.asked_at < kSilence) {
      missing = missing.without(session.fetching);
    }
  }
  const RangeSet all = missing.shared_with(RangeSet({0, passed}));
  const RangeSet awaited = all.without(RangeSet({0, needs.awaited}));
  return awaited.empty() ? all : awaited;
}

}  // namespace layercast::inline feed
