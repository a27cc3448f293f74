#include "planner/work_search.h"

#include <algorithm>
#include <array>
#include <utility>

#include "planner/code_search.h"

namespace layercast {
namespace {

// The shares of its aim that a promise may use with codes that have no formula, whose bound is
// wider. The smaller is tried first, since its certificate takes few paths.
constexpr std::array kSharesOfAim{0.88, 0.96};
// A code's harm is known from few failing paths, and may be this many times greater.
constexpr double kHarmDoubted = 1.25;

struct Attempt {
  // Of kBitrateForSpeed. The layers' harms overlap, so they may add up to more than the whole.
  double bitrate;
  // Of the promises' free room. Nothing: all of it, and what can be bought.
  std::optional<double> free_room;
};

constexpr std::array<Attempt, 6> kAttempts{
    {{1.15, {}}, {1, {}}, {0.85, {}}, {0.65, {}}, {0.9, 1}, {0.6, 0.8}}};

// The room that each promise has for weaker codes, and what more room would cost.
Room room_for_codes(const WorkSearch& search) {
  // Lost in the rounding of any prediction.
  constexpr double kNoHarm = 0.0005;
  constexpr double kShareBought = 0.3;
  const PerPromise& aim = search.aim;
  Room room{.most{.bitrate = kAttempts.front().bitrate * kBitrateForSpeed}};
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

// `besides` is a share of the bitrate that is yet to be lost.
bool costs_little(const WorkSearch& search, const Allocation& coded, double besides = 0) {
  constexpr double kErrors = 2.5;
  const Estimate lost =
      bitrate_given_up(search.crowds.unseen, search.sizes, search.trial.allocation, coded);
  return besides + lost.failure + kErrors * lost.error <= kBitrateForSpeed;
}

// The codes, on packets under which the promises have room for their harm.
std::optional<Allocation> with_room_for(const Codes& codes, const WorkSearch& search) {
  constexpr int kRounds = 3;
  for (const double share : kSharesOfAim) {
    PerPromise aim = scaled(search.aim, share);
    for (std::size_t promise = 0; promise < aim.size(); ++promise) {
      aim[promise] -= kHarmDoubted * codes.harm.failure[promise];
    }
    Trial trial = search.trial;
    for (int round = 0; round < kRounds && trial.excess(aim) > 0; ++round) {
      trial = search.packets->follow(search.packets->propose(trial, aim), trial);
    }
    Allocation coded = codes.applied_to(trial.allocation);
    if (trial.excess(aim) <= 1 - kBelowAim && costs_little(search, coded)) return coded;
  }
  return std::nullopt;
}

}  // namespace

std::optional<Certified> WorkSearch::lower_work() const {
  if (scenario.coding.scheme != Scheme::kAuto) return std::nullopt;
  Room room = room_for_codes(*this);
  const auto options =
      code_options(scenario, sizes, crowds.seen, examiner, trial.allocation, room.most);
  std::pair<std::vector<LayerCode>, bool> last;
  bool refuted = false;
  for (const Attempt& attempt : kAttempts) {
    // A certificate is dear, so after a failed one its broken promises keep their dense layers.
    if (refuted && &attempt != &kAttempts.back()) continue;
    room.most.bitrate = attempt.bitrate * kBitrateForSpeed;
    if (attempt.free_room) room.most.failure = scaled(room.free, *attempt.free_room);
    const Codes codes = fastest_codes(options, room);
    if (codes.applied_to(trial.allocation) == trial.allocation) break;
    const bool moves = packets != nullptr && !attempt.free_room;
    if (std::exchange(last, {codes.layers, moves}) == std::pair(codes.layers, moves)) continue;

    std::optional coded = codes.applied_to(trial.allocation);
    if (!costs_little(*this, *coded, moves ? room.cost_of_making(codes.harm) / 2 : 0)) continue;
    if (moves) coded = with_room_for(codes, *this);
    if (!coded) continue;
    Certificate certificate = examiner.certify(*coded);
    if (certificate.kept) return Certified{std::move(*coded), std::move(certificate)};
    refuted = true;
    for (std::size_t promise = 0; promise < aim.size(); ++promise) {
      const double allowed = examiner.demand().promises[promise].allowed;
      if (certificate.findings[promise].failure > allowed) room.free[promise] = 0;
    }
  }
  return std::nullopt;
}

}  // namespace layercast
