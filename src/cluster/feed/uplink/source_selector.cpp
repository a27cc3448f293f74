#include "cluster/feed/uplink/source_selector.h"

#include <algorithm>
#include <limits>

namespace layercast::inline feed {
namespace {

using namespace std::chrono_literals;

// How far a living source may lag behind the best candidate.
constexpr Duration kPatience = 100ms;
// A new source has this long to catch up.
constexpr Duration kSettling = 200ms;
// A preferred candidate is trusted again after this long without a fault.
constexpr Duration kProbation = 5s;
// A fetch that takes longer is tried on another candidate too.
constexpr Duration kFetchPatience = 300ms;

// Each move away from a source that still lives doubles kSettling and kPatience, up to these
// factors, and each calm spell halves them. Holes wait for kPatience too, and have a deadline.
constexpr int kMostCaution = 8;
constexpr int kMostPatienceFactor = 2;
constexpr Duration kCalm = 2s;

constexpr SlotNumber kNoEnd = std::numeric_limits<SlotNumber>::max();

// The first tier reads both towers at once.
bool always_streams(const Candidate& candidate) {
  return candidate.regular && candidate.id.is_tower();
}

Order ask(Candidate& candidate, bool stream, RangeSet fetch, Instant now) {
  Candidate::Session& session = candidate.session;
  if (!candidate.owes_answer()) session.unheeded_since = now;
  session.streaming = stream;
  session.fetching = fetch;
  session.asked_at = now;
  return {candidate.id, {++session.requests, stream, std::move(fetch)}};
}

}  // namespace

void SourceSelector::begin_run() {
  sightings_.clear();
  furthest_ = 0;
  overdue_ = 0;
}

std::vector<Order> SourceSelector::steer(std::span<Candidate> candidates, const RangeSet& missing,
                                         Instant now) {
  track_progress(candidates, now);
  const std::optional<NodeId> before = source_;
  reconsider(candidates, now);

  std::vector<Order> orders;
  for (Candidate& candidate : candidates) {
    const bool stream = candidate.id == source_ || always_streams(candidate);
    // After a switch every candidate is asked something, to learn who can still hear this host.
    const bool probe = source_ != before && !candidate.owes_answer();
    if (!candidate.session.heard_at || (candidate.session.streaming == stream && !probe)) continue;
    // A new source first sends all that the host lacks, so the stream joins on without a gap.
    const bool joins = candidate.id == source_ && !candidate.session.streaming;
    orders.push_back(ask(candidate, stream, joins ? missing : RangeSet(), now));
  }
  RangeSet unclaimed = holes(candidates, missing, now);
  for (Candidate& candidate : candidates) {
    if (unclaimed.empty()) break;
    if (!candidate.prompt(now) || candidate.owes_answer()) continue;
    RangeSet fetch = unclaimed.shared_with(candidate.session.heartbeat.held);
    if (fetch.empty()) continue;
    unclaimed = unclaimed.without(fetch);
    orders.push_back(ask(candidate, candidate.session.streaming, std::move(fetch), now));
  }
  return orders;
}

void SourceSelector::track_progress(std::span<Candidate> candidates, Instant now) {
  for (const Candidate& candidate : candidates) {
    if (candidate.front() <= furthest_) continue;
    furthest_ = candidate.front();
    sightings_.push_back({now, furthest_});
  }
  const Duration patience = std::min(caution_, kMostPatienceFactor) * kPatience;
  for (; !sightings_.empty() && now - sightings_.front().at >= patience; sightings_.pop_front()) {
    overdue_ = sightings_.front().front;
  }
  for (Candidate& candidate : candidates) {
    if (!candidate.useful || candidate.front() < overdue_) candidate.faltered_at = now;
  }
}

void SourceSelector::reconsider(std::span<const Candidate> candidates, Instant now) {
  if (now - caution_changed_at_ >= kCalm) set_caution(caution_ / 2, now);
  const Candidate* best = find_best(candidates, now);
  const auto found = std::ranges::find(candidates, source_, &Candidate::id);
  const Candidate* source = found != candidates.end() && found->useful ? &*found : nullptr;
  if (best == nullptr || best == source) return;

  if (source != nullptr) {
    // Going back keeps the tree in its shape. Before the first slot it costs nothing.
    const bool going_back =
        best < source && (furthest_ == 0 || now - best->faltered_at >= kProbation);
    if (has_fallen_behind(*source, *best, now)) {
      set_caution(caution_ * 2, now);
    } else if (!going_back) {
      return;
    }
  }
  source_ = best->id;
  switched_at_ = now;
}

// Among those that keep up, the order of preference decides.
const Candidate* SourceSelector::find_best(std::span<const Candidate> candidates,
                                           Instant now) const {
  const auto merit = [&](const Candidate& candidate) {
    return std::pair(candidate.prompt(now), std::min(candidate.front(), overdue_));
  };
  const Candidate* best = nullptr;
  for (const Candidate& candidate : candidates) {
    if (!candidate.useful) continue;
    if (best == nullptr || merit(candidate) > merit(*best)) best = &candidate;
  }
  return best;
}

bool SourceSelector::has_fallen_behind(const Candidate& source, const Candidate& best,
                                       Instant now) const {
  if (source.front() >= best.front()) return false;
  return (caution_ == 1 && !source.prompt(now)) ||
         (source.front() < overdue_ && now - switched_at_ >= caution_ * kSettling);
}

void SourceSelector::set_caution(int caution, Instant now) {
  caution_ = std::clamp(caution, 1, kMostCaution);
  caution_changed_at_ = now;
}

RangeSet SourceSelector::holes(std::span<const Candidate> candidates, RangeSet missing,
                               Instant now) const {
  missing.remove({overdue_, kNoEnd});
  for (const Candidate& candidate : candidates) {
    if (candidate.owes_answer() && candidate.prompt(now) &&
        now - candidate.session.asked_at < kFetchPatience) {
      missing = missing.without(candidate.session.fetching);
    }
  }
  return missing;
}

}  // namespace layercast::inline feed
