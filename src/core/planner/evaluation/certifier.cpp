#include "core/planner/evaluation/certifier.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "core/base/parallel.h"
#include "core/base/random.h"
#include "core/planner/channels/chain/phase_walk.h"
#include "core/planner/channels/fresh_phones.h"
#include "core/planner/channels/trace/trace_cover.h"
#include "core/planner/evaluation/phone_sample.h"
#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

// Enough to trust a phone's variance.
constexpr std::size_t kFewestRounds = 48;
// Those at which a margin is a few percent of the usual limit, even with no guess.
constexpr std::size_t kUsualRounds = 1024;

bool are_solved(const Cases& cases, std::size_t phones) {
  constexpr std::size_t kMostFurtherRecursions = 8;
  return (cases.size() - 1) * phones <= kMostFurtherRecursions;
}

double rarity_of(const Inquiry& inquiry) { return std::clamp(inquiry.rarity, 1e-9, 0.5); }

// Rare failures of a trace, whose paths cannot lean, take many more of them. They also cost less.
std::size_t most_rounds(const Cases& cases, const PhoneModel& phone, const Inquiry& inquiry) {
  constexpr double kMost = 32'768;
  constexpr std::size_t kThoroughFactor = 4;
  const double failures_wanted = has_trace(phone) ? 8000 : 600;
  const auto wanted = static_cast<std::size_t>(
      std::clamp<double>(failures_wanted / rarity_of(inquiry) / kLanes, kUsualRounds, kMost));
  // However large the block, it takes some failures to certify with nothing but a sample.
  const double needed =
      PhoneChannel(phone, 0).sampled ? std::min(100 / rarity_of(inquiry) / kLanes, kMost) : 0;
  return batches_for(cases.slots, wanted,
                     std::max(kFewestRounds, static_cast<std::size_t>(needed))) *
         (inquiry.effort == Effort::kThorough ? kThoroughFactor : 1);
}

// Takes a fresh look(rounds), with ever more, but no more than bring the margin down to `fine`.
Finding until_decided(std::size_t rounds, std::size_t allowed, double limit, double fine,
                      const auto& look) {
  // Two standard errors are no more of a margin than this.
  constexpr double kLuck = 0.38;
  while (true) {
    const Finding found = look(rounds);
    const double margin = found.bound - found.estimate;
    const double room = limit - found.estimate;
    const double for_fine = fine > 0 ? rounds * whole_power(margin / fine, 2) : allowed;
    const auto most = static_cast<std::size_t>(std::min<double>(for_fine, allowed));
    if (found.bound <= limit || rounds >= most || margin * (1.0 * rounds / most - kLuck) > room)
      return found;
    const double too_wide = margin / std::max(room, kLeastChance);
    rounds *= static_cast<std::size_t>(std::clamp(2 * too_wide * too_wide, 2.0, 4.0));
    if (2 * rounds > most) rounds = allowed = most;
  }
}

Finding worse_of(const Finding& one, const Finding& other) {
  return {std::max(one.estimate, other.estimate), std::max(one.bound, other.bound),
          std::max(one.certainty, other.certainty)};
}

// The weighted sum of some phones' failures.
class FailureSum {
 public:
  FailureSum(const Cases& cases, std::span<const WeightedPhone> phones, OnTraces on_traces,
             const Inquiry& inquiry, std::uint64_t key)
      : cases_(cases),
        inquiry_(inquiry),
        is_solved_(are_solved(cases, phones.size())),
        most_(most_rounds(cases, phones.front().phone, inquiry)),
        fine_(PhoneChannel(phones.front().phone, 0)
                  .sampled.value_or(PhoneChannel::Sampled())
                  .margin_at(inquiry.rarity) *
              inquiry.limit / (inquiry.effort == Effort::kThorough ? 2 : 1)),
        random_(Stream::kPlanCertificate, {cases.key, key, inquiry.steering_picks}) {
    for (const auto& [phone, weight] : phones)
      open_.push_back({{cases, phone, on_traces, rarity_of(inquiry)}, weight});
    if (fine_ > 0) key_of_looks_ = random_.next();
  }

  // With no guess, its first close look has so many rounds.
  Finding find(std::size_t rounds) {
    if (is_solved_)
      for_each_phone([](OpenPhone& part, auto /*key*/) { part.proven = part.its.solve(); });
    for (const OpenPhone& part : open_) proven_ += part.weight * part.proven;
    if (!inquiry_.tight && proven_ <= inquiry_.limit) return {proven_, proven_, Certainty::kBound};
    if (is_solved_) guess();
    if (open_.empty()) return {guess_, guess_, certainty_};

    const std::size_t phones = open_.size();
    if (inquiry_.steering_picks > 0)
      return look(std::max<std::size_t>(inquiry_.steering_picks / phones, 2), 0);
    // A sample that leaves cases out keeps a promise only by a wide margin.
    if (!is_solved_ && !inquiry_.tight) {
      const Finding quick = look(kFewestRounds, 0);
      if (2 * quick.bound <= inquiry_.limit) return quick;
    }
    // Many phones share the rounds of a few.
    const bool begins_small = is_solved_ && (cases_.size() == 1 || !inquiry_.tight);
    const std::size_t first = begins_small ? 0 : batches_for(cases_.slots, rounds, 0) / phones;
    return until_decided(
        std::max(first, kFewestRounds), std::min(most_, 2 * most_ / phones), inquiry_.limit, fine_,
        [&](std::size_t each) { return look(each, cases_.size() > 1 ? cases_.size() : 0); });
  }

 private:
  struct OpenPhone {
    PhoneSample its;
    double weight = 0;
    double proven = 1;
    Odds guess;
    std::vector<Pick> picks;
    Estimate sampled;
  };

  void for_each_phone(const auto& work, std::uint64_t same_key = 0) {
    const std::uint64_t key = same_key != 0 ? same_key : random_.next();
    in_parallel(open_.size(), threads_for(cases_.slots.size()),
                [&](std::size_t index) { work(open_[index], key + index); });
  }

  // A phone needs no sample if its guess is exact, or its proof next to nothing beside the others'.
  void guess() {
    const double negligible = 1e-3 * std::min(inquiry_.limit, proven_) / open_.size();
    std::erase_if(open_, [&](const OpenPhone& part) {
      const double proven = part.weight * part.proven;
      if (proven >= negligible) return false;
      guess_ += proven;
      certainty_ = Certainty::kBound;
      return true;
    });
    for_each_phone([](OpenPhone& part, std::uint64_t key) { part.guess = part.its.guess(key); });
    std::erase_if(open_, [&](const OpenPhone& part) {
      guess_ += part.weight * part.guess.failure;
      certainty_ = std::max(certainty_, part.guess.certainty);
      return part.guess.certainty != Certainty::kSampled;
    });
  }

  // Each phone has so many rounds. They take the picks in turn, in a random order.
  Finding look(std::size_t rounds, std::size_t further_picks) {
    const std::size_t phones = open_.size();
    for (std::size_t left = phones; left > 0; --left) {
      std::swap(open_[left - 1], open_[random_.below(left)]);
      open_[left - 1].picks.clear();
    }
    const std::vector<Pick> picks = cases_.picks(rounds * phones + further_picks, random_.next());
    for (std::size_t phone = 0; phone < phones; ++phone) {
      for (std::size_t at = phone; at < picks.size(); at += phones)
        open_[phone].picks.push_back({picks[at].index, picks[at].weight * phones});
    }
    for_each_phone(
        [&](OpenPhone& part, std::uint64_t key) {
          part.sampled = part.its.draw(part.picks, rounds, key).estimate();
        },
        key_of_looks_);
    Estimate sum{guess_};
    for (const OpenPhone& part : open_) sum.add(part.sampled, part.weight);
    sum.mean = std::clamp(sum.mean, 0.0, proven_);
    return {sum.mean, std::min(sum.bound(), proven_), Certainty::kBound};
  }

  const Cases& cases_;
  Inquiry inquiry_;
  bool is_solved_;
  std::size_t most_;
  double fine_;
  Random random_;
  // Dear paths are kept, so each look begins with those of the last. The margin allows for that.
  std::uint64_t key_of_looks_ = 0;
  std::vector<OpenPhone> open_;
  double proven_ = 0;
  double guess_ = 0;
  Certainty certainty_ = Certainty::kExact;
};

// The worst start of a phase that moves. Of the phones that share a group's phases, the one with
// phase 0 answers for it.
Finding walk_phases(const Cases& cases, PhoneModel phone, OnTraces on_traces,
                    const Inquiry& inquiry) {
  const double drift = phase_drift(cases.slots.frame_ms, phone);
  if (drift == 0 || cases.segments.empty() || phone.phase > phone.phases / 2) return {};
  phone.phases = 1;
  const std::vector<WeightedPhone> stretches =
      phones_above_mean(cases.slots, std::array{WeightedPhone{phone}});
  Random random(Stream::kPlanCertificate, {cases.key});
  const auto look = [&](std::size_t rounds) {
    const std::vector<Pick> picks = cases.picks(rounds + cases.size(), random.next());
    const std::uint64_t key = random.next();
    std::vector<StretchSample> samples(stretches.size());
    in_parallel(samples.size(), threads_for(cases.slots.size()), [&](std::size_t index) {
      const PhoneSample its(cases, stretches[index].phone, on_traces, rarity_of(inquiry));
      samples[index] = {its.draw(picks, rounds, key + index), stretches[index].weight};
    });
    return worst_start(samples, cases.segments, drift, random.next());
  };
  return until_decided(kFewestRounds, most_rounds(cases, phone, inquiry), inquiry.limit, 0, look);
}

Finding worst_by_sample(const Cases& cases, const PhoneModel& phone, OnTraces on_traces,
                        Inquiry inquiry) {
  std::vector<WeightedPhone> fresh = worst_phones(cases.slots, phone);
  if (inquiry.steering_picks > 0) fresh = {fresh[(fresh.size() - 1) / 2]};
  Finding worst;
  for (std::uint64_t key = 0; const WeightedPhone& candidate : fresh) {
    worst = worse_of(worst, FailureSum(cases, {&candidate, 1}, on_traces, inquiry, ++key)
                                .find(kUsualRounds / fresh.size()));
    if (candidate.weight > 1 || candidate.phone.blur > 0) worst.certainty = Certainty::kBound;
    // Once one is past the limit, the others need only be shown to be no worse than that one.
    inquiry.limit = std::max(inquiry.limit, worst.bound);
  }
  return worse_of(worst, walk_phases(cases, phone, on_traces, inquiry));
}

// Proves the layers that meet a trace, and leaves the others to by_sample(on_traces, inquiry).
Finding with_proof(const Cases& cases, std::span<const WeightedPhone> phones, Offsets offsets,
                   const Inquiry& inquiry, const auto& by_sample) {
  const PhoneModel& phone = phones.front().phone;
  if (!has_trace(phone)) return by_sample(OnTraces::kSampled, inquiry);
  const bool is_loose = has_shared_fades(phone);
  const bool tight =
      inquiry.tight || is_loose || offsets == Offsets::kMean || !has_only_traces(phone);
  std::vector<TraceProof> proofs(phones.size());
  in_parallel(phones.size(), threads_for(cases.slots.size()), [&](std::size_t index) {
    proofs[index] = prove_on_traces(cases, phones[index].phone, offsets, inquiry.limit, tight);
    proofs[index].bound *= phones[index].weight;
  });
  TraceProof proof;
  for (const TraceProof& its : proofs) proof.add(its);
  Inquiry rest = inquiry;
  rest.limit -= proof.bound;
  Finding found = has_only_traces(phone) ? Finding() : by_sample(OnTraces::kProven, rest);
  found = found.plus(proof.bound);
  if (proof.bound > kSmallChance) found.certainty = Certainty::kBound;

  // Where the mean over the offsets counts, a sample of that may be closer than the proof.
  if (!proof.is_of_mean || (offsets == Offsets::kWorst && !is_loose) || proof.bound == 0 ||
      found.bound <= inquiry.limit / (is_loose && inquiry.tight ? 2 : 1))
    return found;
  const Finding sampled = by_sample(OnTraces::kSampled, inquiry);
  return sampled.bound < found.bound ? sampled : found;
}

}  // namespace

Finding certify_worst(const Cases& cases, const PhoneModel& phone, const Inquiry& inquiry) {
  return with_proof(cases, std::array{WeightedPhone{phone}}, Offsets::kWorst, inquiry,
                    [&](OnTraces on_traces, const Inquiry& asked) {
                      return worst_by_sample(cases, phone, on_traces, asked);
                    });
}

Finding certify_mean(const Cases& cases, std::span<const WeightedPhone> phones,
                     const Inquiry& inquiry) {
  const auto sum_of = [&](std::span<const WeightedPhone> some) {
    return [&cases, some](OnTraces on_traces, const Inquiry& asked) {
      return FailureSum(cases, phones_above_mean(cases.slots, some), on_traces, asked, some.size())
          .find(kUsualRounds);
    };
  };
  if (const std::vector<WeightedPhone> wide = in_wider_stretches(phones);
      wide.size() > 1 && inquiry.steering_picks == 0) {
    const Finding rough =
        sum_of(wide)(OnTraces::kSampled, {.limit = inquiry.limit, .rarity = inquiry.rarity});
    if (rough.bound <= inquiry.limit) return {rough.estimate, rough.bound, Certainty::kBound};
  }
  // A proof for every spot and case is dear, but it also reaches limits too small for any sample.
  constexpr double kLeastSampled = 1e-4;
  if (inquiry.rarity >= kLeastSampled && (cases.size() > 1 || inquiry.steering_picks > 0))
    return sum_of(phones)(OnTraces::kSampled, inquiry);
  return with_proof(cases, phones, Offsets::kMean, inquiry, sum_of(phones));
}

Finding certify_as_given(const Cases& cases, std::span<const WeightedPhone> phones,
                         const Inquiry& inquiry) {
  return FailureSum(cases, phones, OnTraces::kSampled, inquiry, 0).find(kUsualRounds);
}

}  // namespace layercast::inline planner
