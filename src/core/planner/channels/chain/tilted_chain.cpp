#include "core/planner/channels/chain/tilted_chain.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "core/base/portable_math.h"

namespace layercast::inline planner {

TiltedChain::TiltedChain(const TwoStateChain& chain, double phase, const UsedSlots& slots)
    : chain_(chain), memory_(slots.size()) {
  if (chain.is_memoryless()) return;
  ChainMemory memory(chain, phase, slots);
  for (std::uint32_t slot = 1; slot < slots.size(); ++slot) {
    memory_[slot] = memory.between(slot - 1, slot);
  }
}

// Calls note_turns(slot, word, after_good, after_bad) with the tilted chances of the bad state.
Tilts TiltedChain::pass(const Tilts& tilts, const auto& note_turns) const {
  // Often enough that the steepest tilt cannot overflow.
  constexpr std::size_t kRescaleEvery = 32;
  constexpr double kLeastFavour = 1e-100;
  Tilts favour_good;
  Tilts favour_bad;
  for (std::size_t word = 0; word < kLaneWords; ++word) {
    favour_good[word] = 1 + chain_.loss_good * (portable_exp(tilts[word]) - 1);
    favour_bad[word] = 1 + chain_.loss_bad * (portable_exp(tilts[word]) - 1);
  }

  // The expected favour of all later slots, after a good and after a bad one.
  Tilts after_good;
  after_good.fill(1);
  Tilts after_bad = after_good;
  std::array<int, kLaneWords> doublings{};
  in_widest_vectors([&](auto /*width*/) {
    for (std::size_t slot = memory_.size(); slot-- > 0;) {
      const double turns_bad = chain_.bad_share * (1 - memory_[slot]);
      const double stays_bad = std::clamp(turns_bad + memory_[slot], 0.0, 1.0);
      for (std::size_t word = 0; word < kLaneWords; ++word) {
        const double if_good = favour_good[word] * after_good[word];
        const double if_bad = favour_bad[word] * after_bad[word];
        after_good[word] = (1 - turns_bad) * if_good + turns_bad * if_bad;
        after_bad[word] = (1 - stays_bad) * if_good + stays_bad * if_bad;
        note_turns(slot, word, turns_bad * if_bad / after_good[word],
                   stays_bad * if_bad / after_bad[word]);
      }
      for (std::size_t word = 0; word < kLaneWords && slot % kRescaleEvery == kRescaleEvery - 1;
           ++word) {
        if (std::max(after_good[word], after_bad[word]) < 0x1p64) continue;
        const int exponent = std::ilogb(std::max(after_good[word], after_bad[word]));
        doublings[word] += exponent;
        // A state that the chain never enters must not take the other's favour down to 0.
        after_good[word] = std::max(std::ldexp(after_good[word], -exponent), kLeastFavour);
        after_bad[word] = std::max(std::ldexp(after_bad[word], -exponent), kLeastFavour);
      }
    }
  });
  for (std::size_t word = 0; word < kLaneWords; ++word) {
    after_good[word] = portable_log(after_good[word]) + doublings[word] * std::numbers::ln2;
  }
  return after_good;
}

Tilts TiltedChain::log_moments(const Tilts& tilts) const {
  return pass(tilts, [](auto... /*turns*/) {});
}

void TiltedChain::prepare(ChainTable& table) const {
  Chances stays;
  stays.if_set.words.fill(~std::uint64_t{0});
  table.turns.resize(memory_.size(), stays);
  table.is_on_off &= chain_.loss_good == 0 && chain_.loss_bad == 1;
}

Tilts TiltedChain::fill(const Tilts& tilts, ChainTable& table) const {
  prepare(table);
  for (std::size_t word = 0; word < kLaneWords; ++word) {
    const double favour = portable_exp(tilts[word]);
    const auto tilted = [&](double loss) { return loss * favour / (1 + loss * (favour - 1)); };
    table.losses.set(word, tilted(chain_.loss_good), tilted(chain_.loss_bad));
  }
  return pass(tilts, [&](std::size_t slot, std::size_t word, double after_good, double after_bad) {
    table.turns[slot].set(word, after_good, after_bad);
  });
}

void TiltedChain::fill_plainly(std::size_t word, ChainTable& table) const {
  prepare(table);
  table.losses.set(word, chain_.loss_good, chain_.loss_bad);
  for (std::size_t slot = 0; slot < memory_.size(); ++slot) {
    const double turns_bad = chain_.bad_share * (1 - memory_[slot]);
    table.turns[slot].set(word, turns_bad, turns_bad + memory_[slot]);
  }
}

// The entropy at a tilt t is t m'(t) - m(t), for the log moment m. This climbs a ladder of tilts,
// and takes each rung's chord for the slope.
Tilts tilts_for(std::span<const TiltedChain> chains, std::uint32_t slots, const Tilts& entropies) {
  constexpr double kRung = 1.25;
  constexpr double kSteepest = 8;
  constexpr double kNearlyAllLost = 0.97;
  struct Rung {
    double tilt = 0;
    double value = 0;
  };
  Tilts tilts{};
  std::size_t found = 0;
  Rung moment;
  Rung entropy;
  for (bool can_climb = true; can_climb && found < kLaneWords;) {
    Tilts rungs{std::max(moment.tilt * kRung, 1.0 / slots)};
    for (std::size_t rung = 1; rung < kLaneWords; ++rung)
      rungs[rung] = std::min(rungs[rung - 1] * kRung, kSteepest);
    Tilts moments{};
    for (const TiltedChain& chain : chains)
      std::ranges::transform(moments, chain.log_moments(rungs), moments.begin(), std::plus());

    for (std::size_t rung = 0; rung < kLaneWords && can_climb; ++rung) {
      const double lost = (moments[rung] - moment.value) / (rungs[rung] - moment.tilt);
      const Rung next{(moment.tilt + rungs[rung]) / 2, moment.tilt * lost - moment.value};
      for (; found < kLaneWords && entropies[found] <= next.value; ++found) {
        if (next.value <= entropy.value) continue;
        tilts[found] = entropy.tilt + (next.tilt - entropy.tilt) *
                                          (entropies[found] - entropy.value) /
                                          (next.value - entropy.value);
      }
      entropy = next;
      moment = {rungs[rung], moments[rung]};
      can_climb = moment.tilt < kSteepest &&
                  lost < kNearlyAllLost * slots * static_cast<double>(chains.size());
    }
  }
  std::fill(tilts.begin() + found, tilts.end(), entropy.tilt);
  return tilts;
}

}  // namespace layercast::inline planner
