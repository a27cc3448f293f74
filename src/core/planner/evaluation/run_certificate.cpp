#include "core/planner/evaluation/run_certificate.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <numeric>
#include <optional>
#include <utility>

#include "core/base/parallel.h"
#include "core/base/random.h"
#include "core/planner/evaluation/fresh_phones.h"
#include "core/planner/evaluation/phase_walk.h"
#include "core/planner/evaluation/trace_cover.h"
#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

// A sample is taken in rounds. Each has one fresh batch of paths, which all of its picks meet.
constexpr std::size_t kRounds = 1024;
// The phones of a mean are taken in so many strata, one in each round.
constexpr std::size_t kStrata = 8;
constexpr std::size_t kFewestRounds = 4 * kStrata;

// How the layers that meet a trace are judged.
enum class OnTraces { kSampled, kProven };

// The failure of one phone, or the weighted sum of several, in the segments that are not shed.
class Track {
 public:
  Track(std::size_t claim, const Claim& its, std::vector<WeightedPhone> phones, OnTraces on_traces,
        std::uint64_t key)
      : claim_(claim),
        promise_(its.promise),
        rarity_(std::clamp(its.allowed, kSmallChance, 0.5)),
        phones_(std::move(phones)),
        on_traces_(on_traces),
        strata_(std::min(phones_.size(), kStrata)),
        waiting_(strata_.size()),
        is_met_(phones_.size()),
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
    std::vector<std::size_t>& waiting = waiting_[turn_];
    if (waiting.empty()) {
      waiting.resize(size);
      std::iota(waiting.begin(), waiting.end(), begin);
    }
    const std::size_t index = std::exchange(waiting[random_.below(waiting.size())], waiting.back());
    waiting.pop_back();
    const auto& [phone, share] = phones_[index];
    is_met_[index] = true;
    if (size > 1) strata_[turn_].clear();
    const std::uint64_t key = random_.next();

    std::map<std::uint8_t, bool> is_drawn;
    for (const PlacedPick& pick : picks) {
      if (run.split(pick.index).top < promise_->end) continue;
      const std::span<const PlacedLayer> needed = needed_by(*promise_, *pick.segment);
      const double weight = pick.weight * share * size * strata_.size();
      const double spoiled = chance_spoiled(*phone.loss, needed);
      PerLane<float> fails{};
      const PathBatch* paths = nullptr;
      for (const PlacedLayer& layer : needed) {
        const std::uint8_t mode = layer.allocation.mode;
        if (on_traces_ == OnTraces::kProven && meets_trace(phone, mode)) continue;
        if (!std::exchange(is_drawn[mode], true)) {
          strata_[turn_]
              .try_emplace(mode, run.block().slots, PathMix::leaning(phone, rarity_), mode)
              .first->second.draw(key, batches_[mode]);
        }
        paths = &batches_[mode];
        add_failures(*paths, layer, fails);
      }
      const double lost =
          paths != nullptr ? weight * (1 - spoiled) * dot(paths->weight, fails) / kLanes : 0;
      sums_.back() += weight * spoiled;
      sums_.back() += lost;
      picks_.push_back({pick.index, sums_.size() - 1, weight * spoiled + lost});
      if (paths == nullptr) continue;
      // The last word's paths lean furthest, and so are the nearest to failing a dense code. But a
      // trace may fail any.
      const auto rarest = std::span(paths->weight).last(kWordLanes);
      const double unseen = has_trace(phone)
                                ? std::ranges::max(paths->weight)
                                : std::accumulate(rarest.begin(), rarest.end(), 0.0) / kWordLanes;
      one_failure_ += weight * unseen / kLanes;
    }
  }

  // The sums are independent, and their neighbours are alike, so their differences give the error.
  // `known` is what the sample leaves out. A phone that no round has met counts as failing.
  Finding finding(double known) const {
    double squares = 0;
    for (std::size_t unit = 1; unit < sums_.size(); ++unit)
      squares += (sums_[unit] - sums_[unit - 1]) * (sums_[unit] - sums_[unit - 1]) / 2;
    const double mean = known + std::accumulate(sums_.begin(), sums_.end(), 0.0);
    const double error =
        std::sqrt(squares * sums_.size() / std::max<double>(sums_.size() - 1.0, 1));
    double bound = mean + confidence_margin(error, unseen());
    for (std::size_t index = 0; index < phones_.size(); ++index)
      bound += is_met_[index] ? 0 : phones_[index].weight;
    return {std::min(mean, 1.0), std::min(bound, 1.0), Certainty::kBound};
  }

  // Of one phone, which stands for so wide a stretch of phases.
  StretchSample as_stretch(double width) const { return {width, picks_, unseen()}; }

 private:
  double unseen() const { return one_failure_ / rounds_; }

  std::size_t claim_;
  const Promise* promise_;
  double rarity_;
  std::vector<WeightedPhone> phones_;
  OnTraces on_traces_;
  std::vector<std::map<std::uint8_t, PathSampler>> strata_;
  // For each stratum, the phones that must have a turn before any other has its next.
  std::vector<std::vector<std::size_t>> waiting_;
  std::vector<bool> is_met_;
  std::map<std::uint8_t, PathBatch> batches_;
  Random random_;
  std::size_t rounds_ = 0;
  std::size_t turn_ = 0;
  std::vector<double> sums_;
  std::vector<PickFailure> picks_;
  double one_failure_ = 0;
};

// Whether the layers that meet a trace have a proof. A mean has one only where it is too small for
// a sample, which is closer.
bool is_proven_on_traces(const Claim& claim) {
  constexpr double kLeastSampled = 1e-4;
  return has_trace(claim.promise->phones.front().phone) && !claim.is_only_screened &&
         (!claim.promise->is_mean || claim.allowed < kLeastSampled);
}

// For each claim, what a proof says of the layers that meet a trace. Nothing if they are sampled.
std::vector<std::optional<double>> proven_failures(const PlannedRun& run,
                                                   std::span<const Claim> claims) {
  std::vector<TraceClaim> on_traces;
  for (const Claim& claim : claims) {
    if (!is_proven_on_traces(claim)) continue;
    for (const WeightedPhone& each : claim.promise->phones)
      on_traces.push_back({claim.promise, &each.phone, claim.allowed});
  }
  const std::vector<TraceProof> proofs = prove_on_traces(run, on_traces);
  auto next = proofs.begin();
  std::vector<std::optional<double>> failures;
  for (const Claim& claim : claims) {
    std::optional<double>& failure = failures.emplace_back();
    if (!is_proven_on_traces(claim)) continue;
    TraceProof all;
    for (const WeightedPhone& each : claim.promise->phones) {
      all.add({each.weight * next->bound, next->is_of_mean});
      ++next;
    }
    const bool is_better_sampled = all.is_of_mean && all.bound > claim.allowed / 2 &&
                                   has_shared_fades(claim.promise->phones.front().phone);
    if (!is_better_sampled) failure = all.bound;
  }
  return failures;
}

// A steady run has the certifier, so its samples only steer, and one of the worst phones will do.
void add_tracks(const PlannedRun& run, std::size_t index, const Claim& claim, OnTraces on_traces,
                std::uint64_t key, std::vector<Track>& tracks) {
  const Promise& promise = *claim.promise;
  const auto add = [&](std::vector<WeightedPhone> phones) {
    tracks.emplace_back(index, claim, std::move(phones), on_traces, key++);
  };
  if (claim.is_only_screened) return add(promise.phones);
  if (promise.is_mean) return add(phones_above_mean(run.block().slots, promise.phones));
  const FreshPhones fresh = worst_phones(run.block().slots, promise.phones.front().phone, key);
  if (run.is_steady()) return add({{fresh.phones[(fresh.phones.size() - 1) / 2]}});
  for (const PhoneModel& phone : fresh.phones) add({{phone, fresh.margin}});
}

// Each track holds a batch and its sampler.
std::size_t tracks_at_once(const PlannedRun& run) { return 4 * threads_for(run.block().size()); }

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

// The worst start of a phase that moves. Of the claims that share a group's phases, the one with
// phase 0 answers for it. Strata of a run have no order, so they have none.
std::optional<Finding> walk_phases(const PlannedRun& run, const Claim& claim, OnTraces on_traces,
                                   std::span<const Pick> picks, std::size_t rounds,
                                   std::uint64_t key) {
  PhoneModel phone = claim.promise->phones.front().phone;
  const double drift = phase_drift(run.policy().problem().scenario(), phone);
  if (drift == 0 || run.is_steady() || claim.promise->is_mean || claim.is_only_screened ||
      phone.phase > phone.phases / 2)
    return std::nullopt;
  const std::vector<std::vector<std::uint32_t>> segments = segments_by_class(run);
  if (segments.front().empty()) return std::nullopt;
  phone.phases = 1;
  const std::vector<WeightedPhone> stretches =
      phones_above_mean(run.block().slots, std::array{WeightedPhone{phone}});
  std::vector<StretchSample> samples;
  while (samples.size() < stretches.size()) {
    std::vector<Track> tracks;
    for (std::size_t at = samples.size();
         at < stretches.size() && tracks.size() < tracks_at_once(run); ++at)
      tracks.emplace_back(0, claim, std::vector{WeightedPhone{stretches[at].phone}}, on_traces,
                          ++key);
    sample(run, picks, rounds, tracks);
    for (const Track& track : tracks)
      samples.push_back(track.as_stretch(stretches[samples.size()].weight));
  }
  return worst_start(samples, segments, drift, key + 1);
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
  const std::uint64_t key = run.key() + picks;
  const std::vector<Pick> chosen = run.picks(picks, key);
  const std::size_t rounds =
      std::max(
          chosen.size() - (chosen.size() > run.classes().size() ? run.classes().size() - 1 : 0),
          kFewestRounds) /
      kFewestRounds * kFewestRounds;
  std::vector<Finding> findings(claims.size());
  const std::vector<std::optional<double>> proven = proven_failures(run, claims);
  const auto known = [&](std::size_t index) {
    return run.shed_share(claims[index].promise->end) + proven[index].value_or(0);
  };
  std::vector<Track> tracks;
  for (std::size_t index = 0; index < claims.size(); ++index) {
    const OnTraces on_traces = proven[index] ? OnTraces::kProven : OnTraces::kSampled;
    Random keys(Stream::kPlanCertificate, {key, index});
    add_tracks(run, index, claims[index], on_traces, keys.next(), tracks);
    if (const std::optional<Finding> walked =
            walk_phases(run, claims[index], on_traces, chosen, rounds, keys.next())) {
      findings[index] = {std::min(known(index) + walked->estimate, 1.0),
                         std::min(known(index) + walked->bound, 1.0)};
    }
    if (tracks.size() < tracks_at_once(run) && index + 1 < claims.size()) continue;
    sample(run, chosen, rounds, tracks);
    for (const Track& track : tracks) {
      const Finding found = track.finding(known(track.claim()));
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
  const auto look = [&](std::size_t picks, double margin, const auto& is_looked_at) {
    std::vector<Claim> some;
    for (const std::size_t index : open) {
      if (is_looked_at(claims[index])) some.push_back(claims[index]);
    }
    if (some.empty()) return;
    const std::vector<Finding> found = sample_failures(run, some, picks);
    auto next = found.begin();
    std::erase_if(open, [&](std::size_t index) {
      return is_looked_at(claims[index]) &&
             margin * (findings[index] = *next++).bound <= claims[index].allowed;
    });
  };
  look(kQuickPicks, kWideMargin,
       [](const Claim& claim) { return !claim.tight && !is_proven_on_traces(claim); });
  // Each stretch of phases takes a sample of its own, so a small one decides what it can.
  const auto has_stretches = [](const Claim& claim) {
    return !claim.promise->is_mean && has_steps(claim.promise->phones.front().phone);
  };
  look(run.picks_for_all(kQuickPicks), 1, has_stretches);
  const auto plainly_fails = [&](std::size_t index) {
    const Finding& found = findings[index];
    return has_stretches(claims[index]) && 2 * found.estimate - found.bound > claims[index].allowed;
  };
  if (std::ranges::any_of(open, plainly_fails))
    std::erase_if(open, [&](std::size_t index) { return has_stretches(claims[index]); });

  // Rare failures of a trace, whose paths cannot lean, take more paths.
  constexpr double kFailuresWanted = 1000;
  double rounds = kRounds;
  std::size_t fewest = kFewestRounds;
  for (const std::size_t index : open) {
    const Claim& claim = claims[index];
    if (has_trace(claim.promise->phones.front().phone) && !is_proven_on_traces(claim))
      rounds = std::clamp(kFailuresWanted / claim.allowed / kLanes, rounds, 32.0 * kRounds);
    // Each phone of a mean must have its turn.
    const std::size_t phones = phones_above_mean(run.block().slots, claim.promise->phones).size();
    if (claim.promise->is_mean) fewest = std::max(fewest, round_up(2 * phones, kFewestRounds));
  }
  look(run.picks_for_all(batches_for(run.block().slots, static_cast<std::size_t>(rounds), fewest) *
                         (effort == Effort::kThorough ? kThoroughFactor : 1)),
       1, [](const Claim& /*claim*/) { return true; });
  return findings;
}

}  // namespace layercast::inline planner
