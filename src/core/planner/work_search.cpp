#include "core/planner/work_search.h"

#include <algorithm>
#include <array>
#include <span>
#include <utility>
#include <vector>

#include "core/planner/code_search.h"

namespace layercast::inline planner {
namespace {

// The shares of its aim that a promise may use with codes that have no formula, whose bound is
// wider. The smaller is tried first, since its certificate takes few paths.
constexpr std::array kSharesOfAim{0.88, 0.96};
// A promise that a certificate did not bear out gives up this much of its share.
constexpr double kShareWithdrawn = 0.08;
// A code's harm is known from few failing paths, and may be this many times greater.
constexpr double kHarmDoubted = 1.25;

struct Attempt {
  // Of kBitrateForSpeed. The layers' harms overlap, so they may add up to more than the whole.
  double bitrate;
  // Of the promises' free room. Nothing: all of it, and what can be bought.
  std::optional<double> free_room;
};

constexpr std::array<Attempt, 5> kBoldAttempts{
    {{1.15, {}}, {1, {}}, {0.85, {}}, {0.65, {}}, {0.9, 1}}};
// After these the codes stay dense, which is far slower than even the last of them.
constexpr std::array<Attempt, 3> kCautiousAttempts{{{0.6, 0.8}, {0.4, 0.8}, {0.2, 0.8}}};

// The room that each promise has for weaker codes, and what more room would cost.
Room room_for_codes(const WorkSearch& search) {
  // Lost in the rounding of any prediction.
  constexpr double kNoHarm = 0.0005;
  constexpr double kShareBought = 0.3;
  const PerPromise& aim = search.aim;
  Room room{.most{.bitrate = kBoldAttempts.front().bitrate * kBitrateForSpeed}};
  for (std::size_t promise = 0; promise < aim.size(); ++promise) {
    const double failure = search.trial.failures[promise].failure;
    const double free = std::max((kSharesOfAim.back() * aim[promise] - failure) / kHarmDoubted,
                                 kNoHarm * aim[promise]);
    room.free.push_back(free);
    room.prices.push_back(0);
    room.most.failure.push_back(free);
    if (search.packets == nullptr || free > kShareBought * aim[promise]) continue;

    PerPromise lower = scaled(aim, kBelowAim);
    lower[promise] = (1 - kShareBought) * failure;
    const Packets moved = search.packets->propose(search.trial, lower);
    if (!search.trial.model.keeps(moved, lower)) continue;
    const double bought = kShareBought * failure / kHarmDoubted;
    room.prices.back() = search.packets->bitrate_lost(search.trial, moved) / bought;
    room.most.failure.back() += bought;
  }
  return room;
}

struct Proposal {
  Allocation allocation;
  // The share of their aims that packets were moved to keep the promises within, if they were.
  std::optional<double> share;
};

// Proposes allocations in faster codes, and learns from the certificates that refute them.
class Proposer {
 public:
  explicit Proposer(const WorkSearch& search)
      : search_(search),
        room_(room_for_codes(search)),
        options_(code_options(search.scenario, search.sizes, search.crowds.seen, search.examiner,
                              search.trial.allocation, room_.most)),
        yardstick_(search.crowds.unseen, search.sizes, search.trial.allocation),
        most_shares_(search.aim.size(), kSharesOfAim.back()) {}

  // Nothing if the attempt finds no new codes, or they cost too much bitrate.
  std::optional<Proposal> propose(const Attempt& attempt) {
    room_.most.bitrate = attempt.bitrate * kBitrateForSpeed;
    if (attempt.free_room) room_.most.failure = scaled(room_.free, *attempt.free_room);
    const Codes codes = fastest_codes(options_, room_);
    Allocation coded = codes.applied_to(search_.trial.allocation);
    if (coded == search_.trial.allocation) return std::nullopt;
    const bool moves = search_.packets != nullptr && !attempt.free_room;
    const std::pair tried(codes.layers, moves);
    if (std::exchange(last_, tried) == tried) return std::nullopt;

    if (!costs_little(coded, moves ? room_.cost_of_making(codes.harm) / 2 : 0)) return std::nullopt;
    return moves ? with_room_for(codes) : Proposal{std::move(coded)};
  }

  // From now on, packets move to keep these promises further within their aims than `share`.
  void leave_more_room(std::span<const std::size_t> promises, double share) {
    for (const std::size_t promise : promises) most_shares_[promise] = share - kShareWithdrawn;
    last_ = {};
  }

  // Their layers stay dense in attempts that move no packets.
  void leave_dense(std::span<const std::size_t> promises) {
    for (const std::size_t promise : promises) room_.free[promise] = 0;
  }

 private:
  // `besides` is a share of the bitrate that is yet to be lost.
  bool costs_little(const Allocation& coded, double besides = 0) const {
    // One sample judges every attempt, and the first that passes is taken.
    constexpr double kErrors = 3;
    const Estimate lost = yardstick_.given_up(coded);
    return besides + lost.failure + kErrors * lost.error <= kBitrateForSpeed;
  }

  // The codes, on packets under which the promises have room for their harm.
  std::optional<Proposal> with_room_for(const Codes& codes) const {
    constexpr int kRounds = 3;
    for (const double share : kSharesOfAim) {
      PerPromise aim = search_.aim;
      for (std::size_t promise = 0; promise < aim.size(); ++promise) {
        aim[promise] *= std::min(share, most_shares_[promise]);
        aim[promise] -= kHarmDoubted * codes.harm.failure[promise];
      }
      Trial trial = search_.trial;
      for (int round = 0; round < kRounds && trial.excess(aim) > 0; ++round) {
        trial = search_.packets->follow(search_.packets->propose(trial, aim), trial);
      }
      Allocation coded = codes.applied_to(trial.allocation);
      if (trial.excess(aim) <= 1 - kBelowAim && costs_little(coded)) {
        return Proposal{std::move(coded), share};
      }
    }
    return std::nullopt;
  }

  const WorkSearch& search_;
  Room room_;
  std::vector<std::vector<CodeOption>> options_;
  BitrateYardstick yardstick_;
  PerPromise most_shares_;
  // The latest codes, and whether packets could move for them.
  std::pair<std::vector<LayerCode>, bool> last_;
};

std::vector<std::size_t> broken_promises(const Certificate& certificate, const Demand& demand) {
  std::vector<std::size_t> broken;
  for (std::size_t promise = 0; promise < demand.promises.size(); ++promise) {
    if (certificate.findings[promise].failure > demand.promises[promise].allowed) {
      broken.push_back(promise);
    }
  }
  return broken;
}

// A refuted proposal mostly lacks only a few packets, so its attempt is made again with more room.
// But certificates are dear: that is done once, and any other refutation ends the attempts.
std::optional<Certified> try_boldly(Proposer& proposer, Examiner& examiner) {
  bool may_repeat = true;
  for (const Attempt& attempt : kBoldAttempts) {
    while (std::optional<Proposal> proposal = proposer.propose(attempt)) {
      Certificate certificate = examiner.certify(proposal->allocation);
      if (certificate.kept)
        return Certified{std::move(proposal->allocation), std::move(certificate)};
      const std::vector<std::size_t> broken = broken_promises(certificate, examiner.demand());
      if (!proposal->share || !std::exchange(may_repeat, false)) {
        proposer.leave_dense(broken);
        return std::nullopt;
      }
      proposer.leave_more_room(broken, *proposal->share);
    }
  }
  return std::nullopt;
}

std::optional<Certified> try_cautiously(Proposer& proposer, Examiner& examiner) {
  for (const Attempt& attempt : kCautiousAttempts) {
    std::optional<Proposal> proposal = proposer.propose(attempt);
    if (!proposal) continue;
    Certificate certificate = examiner.certify(proposal->allocation);
    if (certificate.kept) return Certified{std::move(proposal->allocation), std::move(certificate)};
    proposer.leave_dense(broken_promises(certificate, examiner.demand()));
  }
  return std::nullopt;
}

}  // namespace

std::optional<Certified> WorkSearch::lower_work() const {
  if (scenario.coding.scheme != Scheme::kAuto) return std::nullopt;
  Proposer proposer(*this);
  if (std::optional<Certified> fastest = try_boldly(proposer, examiner)) return fastest;
  return try_cautiously(proposer, examiner);
}

}  // namespace layercast::inline planner
