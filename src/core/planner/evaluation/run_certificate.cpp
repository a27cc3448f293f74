#include "core/planner/evaluation/run_certificate.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

#include "core/base/parallel.h"
#include "core/base/random.h"
#include "core/planner/evaluation/fresh_phones.h"
#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

// A sample is taken in rounds. Each has one fresh batch of paths, which all of its picks meet.
constexpr std::size_t kRounds = 1024;
// The phones of a mean are taken in so many strata, one in each round.
constexpr std::size_t kStrata = 8;
constexpr std::size_t kFewestRounds = 4 * kStrata;

std::span<const PlacedLayer> needed_by(const Promise& promise, const PlacedSegment& segment) {
  if (promise.first == 0)
    return segment.needed_for(promise.end, *promise.phones.front().phone.loss);
  return std::span(segment.layers).subspan(promise.first, promise.end - promise.first);
}

// The failure of one phone, or the weighted sum of several, in the segments that are not shed.
class Track {
 public:
  Track(std::size_t claim, const Claim& its, std::vector<WeightedPhone> phones, std::uint64_t key)
      : claim_(claim),
        promise_(its.promise),
        rarity_(std::clamp(its.allowed, kSmallChance, 0.5)),
        phones_(std::move(phones)),
        strata_(std::min(phones_.size(), kStrata)),
        random_(Stream::kPlanCertificate, {key}) {}

  std::size_t claim() const { return claim_; }

  void add_round(const PlannedRun& run, std::span<const PlacedPick> picks) {
    if (rounds_++ % strata_.size() == 0) {
      sums_.push_back(0);
      turn_ = random_.below(strata_.size());
    }
    turn_ = (turn_ + 1) % strata_.size();
    const std::size_t begin = turn_ * phones_.size() / strata_.size();
    const std::size_t size = (turn_ + 1) * phones_.size() / strata_.size() - begin;
    const auto& [phone, share] = phones_[begin + random_.below(size)];
    if (size > 1) strata_[turn_].clear();
    const std::uint64_t key = random_.next();

    std::map<std::uint8_t, bool> is_drawn;
    for (const PlacedPick& pick : picks) {
      if (run.split(pick.index).top < promise_->end) continue;
      const std::span<const PlacedLayer> needed = needed_by(*promise_, *pick.segment);
      PerLane<float> fails{};

      for (const PlacedLayer& layer : needed) {
        const std::uint8_t mode = layer.allocation.mode;

        if (!std::exchange(is_drawn[mode], true)) {
          strata_[turn_]
              .try_emplace(mode, run.block().slots, PathMix::leaning(phone, rarity_), mode)
              .first->second.draw(key, batches_[mode]);
        }
        add_failures(batches_[mode], layer, fails);
      }
      const PerLane<float>& weights = batches_[needed.front().allocation.mode].weight;
      const double weight = pick.weight * share * size * strata_.size();
      const double spoiled = chance_spoiled(*phone.loss, needed);
      sums_.back() += weight * (spoiled + (1 - spoiled) * dot(weights, fails) / kLanes);
      // The last word's paths lean furthest, and so are the nearest to failing.
      const auto rarest = std::span(weights).last(kWordLanes);
      one_failure_ +=
          weight * std::accumulate(rarest.begin(), rarest.end(), 0.0) / kWordLanes / kLanes;
    }
  }

  // The sums are independent, and their neighbours are alike, so their differences give the error.
  Finding finding(double shed) const {
    double squares = 0;
    for (std::size_t unit = 1; unit < sums_.size(); ++unit)
      squares += (sums_[unit] - sums_[unit - 1]) * (sums_[unit] - sums_[unit - 1]) / 2;
    const double mean = shed + std::accumulate(sums_.begin(), sums_.end(), 0.0);
    const double error =
        std::sqrt(squares * sums_.size() / std::max<double>(sums_.size() - 1.0, 1));
    const double bound = mean + confidence_margin(error, one_failure_ / rounds_);
    return {std::min(mean, 1.0), std::min(bound, 1.0), Certainty::kBound};
  }

 private:
  std::size_t claim_;
  const Promise* promise_;
  double rarity_;
  std::vector<WeightedPhone> phones_;
  std::vector<std::map<std::uint8_t, PathSampler>> strata_;
  std::map<std::uint8_t, PathBatch> batches_;
  Random random_;
  std::size_t rounds_ = 0;
  std::size_t turn_ = 0;
  std::vector<double> sums_;
  double one_failure_ = 0;
};

// The phones that may be the worst are sought on a few of the segments where the failures are. A
// steady run's certifier does that, so its samples need to only for a trace, whose worst offset can
// be far from the mean.
void add_tracks(const PlannedRun& run, std::size_t index, const Claim& claim, std::uint64_t key,
                std::vector<Track>& tracks) {
  const Promise& promise = *claim.promise;
  if (promise.is_mean || claim.is_only_screened ||
      (run.is_steady() && !PhoneChannel(promise.phones.front().phone, 0).trace))
    return void(tracks.emplace_back(index, claim, promise.phones, key));
  std::vector<std::size_t> seen;
  for (const double quantile : {0.5, 0.9}) {
    const std::size_t segment = run.typical(promise.end, quantile);
    if (std::ranges::count(seen, segment) > 0) continue;
    seen.push_back(segment);
    const FreshPhones fresh =
        worst_phones(run.block().slots, promise.phones.front().phone,
                     needed_by(promise, PlacedSegment(run.allocation(segment))), claim.allowed, key,
                     !run.policy().problem().is_steady());
    for (const PhoneModel& phone : fresh.phones)
      tracks.emplace_back(index, claim, std::vector{WeightedPhone{phone, fresh.margin}},
                          key + tracks.size());
    if (fresh.margin == 1) return;
  }
}

void sample(const PlannedRun& run, std::span<const Pick> picks, std::size_t rounds,
            std::span<Track> tracks) {
  constexpr std::size_t kRoundsAtOnce = 16;
  std::vector<std::vector<PlacedPick>> placed(kRoundsAtOnce);
  PlacedPick last{{.index = run.classes().size()}};
  for (std::size_t first = 0; first < rounds; first += kRoundsAtOnce) {
    for (std::vector<PlacedPick>& round : placed) round.clear();
    for (std::size_t row = first; row < picks.size(); row += rounds) {
      for (std::size_t at = row; at < std::min(row + kRoundsAtOnce, picks.size()); ++at) {
        if (picks[at].index != last.index)
          last.segment = std::make_shared<PlacedSegment>(run.allocation(picks[at].index));
        last = {picks[at], last.segment};
        placed[at - row].push_back(last);
      }
    }
    in_parallel(tracks.size(), threads_for(run.block().size()), [&](std::size_t track) {
      for (const std::vector<PlacedPick>& round : placed) tracks[track].add_round(run, round);
    });
  }
}

Finding certify_one(const Broadcast& broadcast, const Claim& claim, Effort effort) {
  const Promise& promise = *claim.promise;
  const PhoneModel& phone = promise.phones.front().phone;
  const std::span<const PlacedLayer> needed = needed_by(promise, broadcast);
  const double spoiled = chance_spoiled(*phone.loss, needed);
  const double room = spoiled < claim.allowed ? (claim.allowed - spoiled) / (1 - spoiled) : -1;
  Finding found = promise.is_mean
                      ? certify_mean(broadcast.slots, promise.phones, needed, room, effort)
                      : certify_worst(broadcast.slots, phone, needed, room, effort, claim.tight);
  if (promise.first == 0 && broadcast.has_other_headers(needed))
    found.certainty = Certainty::kBound;
  return {either(found.estimate, spoiled), either(found.bound, spoiled), found.certainty};
}

}  // namespace

std::vector<Finding> sample_failures(const PlannedRun& run, std::span<const Claim> claims,
                                     std::size_t picks) {
  // Each track holds a batch and its sampler.
  const std::size_t tracks_at_once = 4 * threads_for(run.block().size());
  const std::uint64_t key = run.key() + picks;
  const std::vector<Pick> chosen = run.picks(picks, key);
  const std::size_t rounds =
      std::max(
          chosen.size() - (chosen.size() > run.classes().size() ? run.classes().size() - 1 : 0),
          kFewestRounds) /
      kFewestRounds * kFewestRounds;
  std::vector<Finding> findings(claims.size());
  std::vector<Track> tracks;
  for (std::size_t index = 0; index < claims.size(); ++index) {
    add_tracks(run, index, claims[index], Random(Stream::kPlanCertificate, {key, index}).next(),
               tracks);
    if (tracks.size() < tracks_at_once && index + 1 < claims.size()) continue;
    sample(run, chosen, rounds, tracks);
    for (const Track& track : tracks) {
      const Finding found = track.finding(run.shed_share(claims[track.claim()].promise->end));
      Finding& worst = findings[track.claim()];
      worst = {std::max(worst.estimate, found.estimate), std::max(worst.bound, found.bound),
               found.certainty};
    }
    tracks.clear();
  }
  return findings;
}

std::vector<Finding> certify(const PlannedRun& run, std::span<const Claim> claims, Effort effort) {
  std::vector<Finding> findings(claims.size());
  if (run.is_steady()) {
    const Broadcast broadcast = run.broadcast(0);
    in_parallel(claims.size(), threads_for(run.block().size()), [&](std::size_t index) {
      findings[index] = certify_one(broadcast, claims[index], effort);
    });
    return findings;
  }

  // A loose claim first gets a small sample, which keeps it only by a wide margin.
  constexpr std::size_t kQuickPicks = 2 * kFewestRounds;
  constexpr double kWideMargin = 2;
  constexpr std::size_t kThoroughFactor = 4;
  std::vector<std::size_t> open(claims.size());
  std::iota(open.begin(), open.end(), 0);
  const auto look = [&](std::size_t picks, const auto& is_looked_at) {
    std::vector<Claim> some;
    for (const std::size_t index : open) {
      if (is_looked_at(claims[index])) some.push_back(claims[index]);
    }
    const std::vector<Finding> found = sample_failures(run, some, picks);
    auto next = found.begin();
    std::erase_if(open, [&](std::size_t index) {
      return is_looked_at(claims[index]) &&
             kWideMargin * (findings[index] = *next++).bound <= claims[index].allowed;
    });
  };
  look(kQuickPicks, [](const Claim& claim) { return !claim.tight; });
  // Rare failures of a trace, whose paths cannot lean, take more paths.
  constexpr double kFailuresWanted = 1000;
  double rounds = kRounds;
  for (const std::size_t index : open) {
    if (PhoneChannel(claims[index].promise->phones.front().phone, 0).trace)
      rounds = std::clamp(kFailuresWanted / claims[index].allowed / kLanes, rounds, 32.0 * kRounds);
  }
  look(run.picks_for_all(
           batches_for(run.block().slots, static_cast<std::size_t>(rounds), kFewestRounds) *
           (effort == Effort::kThorough ? kThoroughFactor : 1)),
       [](const Claim& /*claim*/) { return true; });
  return findings;
}

}  // namespace layercast::inline planner
