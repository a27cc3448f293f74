#include "cluster/feed/uplink/candidate_set.h"

#include <algorithm>
#include <span>
#include <utility>

#include "core/base/bytes.h"

namespace layercast::inline feed {
namespace {

// How many spares a host tries at once.
constexpr std::size_t kSparesOfTheReserve = 2;
constexpr std::size_t kSparesOfAWideSearch = 6;

bool is_in_reserve(std::uint32_t host) { return kFanOut <= host && host < kTowerSeats; }

bool is_steady(const Candidate& candidate, Instant now) {
  return candidate.useful && now - candidate.since >= kSpareTrial;
}

bool is_spare_tower(const Candidate& candidate) {
  return !candidate.regular && candidate.id.is_tower();
}

}  // namespace

CandidateSet::CandidateSet(std::uint32_t host, std::uint32_t hosts, Instant now)
    : host_(host),
      hosts_(hosts),
      random_(Stream::kSpareRelays, {host}),
      born_(now),
      last_loss_(now) {
  for (const NodeId id : regular_candidates(host, hosts)) {
    candidates_.push_back({.id = id, .regular = true, .since = now});
  }
  regulars_ = candidates_.size();
}

Candidate* CandidateSet::find(NodeId id) {
  const auto found = std::ranges::find(candidates_, id, &Candidate::id);
  return found != candidates_.end() ? &*found : nullptr;
}

// A relayed supply counts only from a lower index, so no ring without a tower can vouch for itself.
bool CandidateSet::is_useful(const Candidate& candidate, Instant now) const {
  const Supply supply = candidate.session.heartbeat.supply;
  return candidate.alive(now) &&
         (supply == Supply::kDirect || (supply == Supply::kRelayed && candidate.id.index < host_));
}

// A relay's detour may lead through this very host, so it never takes the place of a spare tower.
void CandidateSet::assess(Instant now) {
  const bool has_spare_tower = std::ranges::any_of(candidates_, [&](const Candidate& candidate) {
    return is_spare_tower(candidate) && is_useful(candidate, now);
  });
  std::size_t useful = 0;
  for (Candidate& candidate : candidates_) {
    const bool is =
        is_useful(candidate, now) && !(has_spare_tower && candidate.session.heartbeat.detour);
    if (std::exchange(candidate.useful, is) != is) candidate.since = now;
    useful += is ? 1 : 0;
  }
  if (std::exchange(useful_, useful) > useful) last_loss_ = now;
  towers_down_ = is_adrift() && finds_towers_down(now);
}

// Only the first tier can tell, since a tower may turn other hosts away for want of seats. Word
// comes from lower indexes alone, so no ring keeps it alive.
bool CandidateSet::finds_towers_down(Instant now) const {
  bool has_word = false;
  for (const Candidate& candidate : std::span(candidates_).first(regulars_)) {
    if (candidate.id.is_tower()) {
      const Instant since = std::max(candidate.since, now - kShortestCut);
      if (candidate.alive(now) || candidate.answered_at < since) return false;
    } else if (candidate.alive(now) && host_ >= kFanOut) {
      if (!candidate.session.heartbeat.towers_down) return false;
    } else {
      continue;
    }
    has_word = true;
  }
  return has_word;
}

void CandidateSet::revise(Instant now) {
  if (now - born_ < kSilence) return;
  revise_relays(now);
  revise_towers(now);
  was_adrift_ = is_adrift();
}

// The trial grows as a search drags on, for slow links and long outages. A spare that answers will
// say when it has a way, and another would most likely cost a handshake to be just as lost.
bool CandidateSet::has_failed(const Candidate& spare, Instant now) const {
  const Duration trial = std::clamp(spare.since - last_loss_, kSpareTrial, kProbation);
  return !spare.useful && now - spare.since >= (spare.alive(now) ? kProbation : trial);
}

CandidateSet::Search CandidateSet::search(Instant now) const {
  if (!is_adrift()) return Search::kNone;
  const Duration adrift = now - last_loss_;
  const bool hears_a_relay = std::ranges::any_of(candidates_, [now](const Candidate& candidate) {
    return !candidate.id.is_tower() && candidate.alive(now);
  });
  // In its first beat adrift, a host of the first tier is still asking the towers' machines.
  if (hears_a_relay && (towers_down_ || (host_ < kFanOut && !was_adrift_))) {
    return adrift < kSpareTrial ? Search::kNone : Search::kSingle;
  }
  if (leads_the_search(now)) return adrift < kSilence ? Search::kReserve : Search::kWide;
  return adrift < kSpareTrial ? Search::kNone : Search::kWide;
}

bool CandidateSet::leads_the_search(Instant now) const {
  return host_ < kFanOut || std::ranges::none_of(candidates_, [&](const Candidate& candidate) {
           return !candidate.id.is_tower() && candidate.id.index < host_ && candidate.alive(now);
         });
}

// While any candidate serves there is no hurry: a lost one may well return.
std::size_t CandidateSet::wanted(Instant now) const {
  switch (search(now)) {
    case Search::kNone:
      break;
    case Search::kSingle:
      return 1;
    case Search::kReserve:
      return is_in_reserve(host_) ? 0 : kSparesOfTheReserve;
    case Search::kWide:
      return kSparesOfAWideSearch;
  }
  return now - last_loss_ >= kProbation ? regulars_ : 0;
}

void CandidateSet::revise_relays(Instant now) {
  std::vector<NodeId> leaving;
  std::size_t steady = 0;
  std::size_t hopeful = 0;
  for (const Candidate& candidate : candidates_) {
    if (is_spare_tower(candidate)) continue;
    if (!candidate.regular && (steady >= regulars_ || has_failed(candidate, now))) {
      leaving.push_back(candidate.id);
      continue;
    }
    steady += is_steady(candidate, now) ? 1 : 0;
    hopeful += candidate.useful || !candidate.regular ? 1 : 0;
  }
  // Picking comes first, so that no spare is picked again as it leaves.
  for (; hopeful < wanted(now); ++hopeful) {
    if (const auto spare = pick_spare(now)) add(*spare, now);
  }
  for (const NodeId id : leaving) {
    candidates_.erase(std::ranges::find(candidates_, id, &Candidate::id));
  }
}

// A tower that answers may still air nothing, so a host that relies on one keeps both.
void CandidateSet::revise_towers(Instant now) {
  const bool relieved = std::ranges::any_of(candidates_, [now](const Candidate& candidate) {
    return !candidate.id.is_tower() && is_steady(candidate, now);
  });
  const auto serves = [](const Candidate& one) { return is_spare_tower(one) && one.useful; };
  if (should_try_towers(now) || (!relieved && std::ranges::any_of(candidates_, serves))) {
    for (std::uint32_t turn = 0; turn < kTowers; ++turn) {
      const NodeId tower{RoleKind::kTower, (host_ + turn) % kTowers};
      if (find(tower) == nullptr) add(tower, now);
    }
    return;
  }
  std::erase_if(candidates_, [&](const Candidate& candidate) {
    // A tower that many hosts dial at once is slow to answer, and hanging up would start that anew.
    const bool silent = !candidate.alive(now) && now - candidate.since >= kSpareTrial;
    return is_spare_tower(candidate) && (relieved || silent);
  });
}

// The relays above may be cut off from the towers alone. So all hosts take turns, as many at a time
// as a tower has seats, beginning with the reserve.
bool CandidateSet::should_try_towers(Instant now) const {
  if (search(now) == Search::kWide && leads_the_search(now)) return true;
  const auto turn = static_cast<std::size_t>((now - last_loss_) / kSpareTrial);
  return is_adrift() && turn % divide_up(hosts_, kTowerSeats) == host_ / kTowerSeats;
}

// In a wide search every other pick is from just below this host. Those are the ones left when the
// top of the tree is gone, and picks from all would mostly be dead.
std::optional<NodeId> CandidateSet::pick_spare(Instant now) {
  const std::uint32_t reserve_end = std::min(hosts_, kTowerSeats);
  const std::uint32_t end = std::max(host_, reserve_end);
  const bool seeks_a_seat = search(now) == Search::kSingle && host_ < kFanOut && hosts_ > kFanOut;
  if (search(now) == Search::kReserve || seeks_a_seat) return pick_among({kFanOut, reserve_end});
  const Range all{0, end};
  const Range just_below{end - std::min(end, kTowerSeats), end};
  return pick_among(picks_++ % 2 == 0 ? all : just_below);
}

std::optional<NodeId> CandidateSet::pick_among(Range hosts) {
  if (hosts.empty()) return std::nullopt;
  const std::uint64_t start = random_.below(hosts.size());
  for (std::uint64_t step = 0; step < hosts.size(); ++step) {
    const NodeId id{RoleKind::kHost,
                    static_cast<std::uint32_t>(hosts.begin + (start + step) % hosts.size())};
    if (id.index != host_ && find(id) == nullptr) return id;
  }
  return std::nullopt;
}

void CandidateSet::add(NodeId id, Instant now) {
  const auto place =
      id.is_tower() ? candidates_.end() : std::ranges::find_if(candidates_, is_spare_tower);
  candidates_.insert(place, {.id = id, .since = now});
}

Supply CandidateSet::supply() const {
  Supply best = Supply::kNone;
  for (const Candidate& candidate : candidates_) {
    if (!candidate.useful) continue;
    best = std::max(best, candidate.id.is_tower() ? Supply::kDirect : Supply::kRelayed);
  }
  return best;
}

bool CandidateSet::on_detour() const {
  return useful_ > 0 && std::ranges::all_of(candidates_, [](const Candidate& candidate) {
           return !candidate.useful || is_spare_tower(candidate) ||
                  candidate.session.heartbeat.detour;
         });
}

}  // namespace layercast::inline feed
