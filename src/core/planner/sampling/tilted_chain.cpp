#include "core/planner/sampling/tilted_chain.h"

#include <algorithm>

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

double TiltedChain::fill(double tilt, ChainTable& table, std::size_t begin, std::size_t end) const {
  table.turns.resize(memory_.size());
  table.is_on_off &= chain_.loss_good == 0 && chain_.loss_bad == 1;
  return pass(tilt, &table, {begin, end});
}

double TiltedChain::pass(double tilt, ChainTable* table,
                         std::pair<std::size_t, std::size_t> words) const {
  constexpr double kRescaleAbove = 1e100;
  const double favour = portable_exp(tilt);
  const double favour_good = 1 + chain_.loss_good * (favour - 1);
  const double favour_bad = 1 + chain_.loss_bad * (favour - 1);
  for (std::size_t word = words.first; word < words.second; ++word) {
    table->losses.set(word, chain_.loss_good * favour / favour_good,
                      chain_.loss_bad * favour / favour_bad);
  }

  // The expected favour of all later slots, after a good and after a bad one.
  double after_good = 1;
  double after_bad = 1;
  double log_scale = 0;
  for (std::size_t slot = memory_.size(); slot-- > 0;) {
    const double turns_bad = chain_.bad_share * (1 - memory_[slot]);
    const double stays_bad = std::clamp(turns_bad + memory_[slot], 0.0, 1.0);
    const double if_good = favour_good * after_good;
    const double if_bad = favour_bad * after_bad;
    after_good = (1 - turns_bad) * if_good + turns_bad * if_bad;
    after_bad = (1 - stays_bad) * if_good + stays_bad * if_bad;
    if (table != nullptr) {
      const double tilted_turn = turns_bad * if_bad / after_good;
      const double tilted_stay = stays_bad * if_bad / after_bad;
      for (std::size_t word = words.first; word < words.second; ++word) {
        table->turns[slot].set(word, tilted_turn, tilted_stay);
      }
    }
    if (const double scale = std::max(after_good, after_bad); scale > kRescaleAbove) {
      log_scale += portable_log(scale);
      // A state that the chain never enters must not take the other's favour down to 0.
      after_good = std::max(after_good / scale, 1 / kRescaleAbove);
      after_bad = std::max(after_bad / scale, 1 / kRescaleAbove);
    }
  }
  return log_scale + portable_log(after_good);
}

// The entropy at a tilt t is t m'(t) - m(t), for the log moment m. This climbs a ladder of tilts,
// and takes each rung's chord for the slope.
std::vector<double> tilts_for(std::span<const TiltedChain> chains, std::uint32_t slots,
                              std::span<const double> entropies) {
  constexpr double kSteepest = 8;
  constexpr double kNearlyAllLost = 0.97;
  const auto log_moment = [&](double tilt) {
    double sum = 0;
    for (const TiltedChain& chain : chains) sum += chain.log_moment(tilt);
    return sum;
  };

  std::vector<double> tilts;
  double low = 0;
  double at_low = 0;
  double last_tilt = 0;
  double last_entropy = 0;
  for (double high = 1.0 / slots; tilts.size() < entropies.size() && high < kSteepest;) {
    const double at_high = log_moment(high);
    const double lost = (at_high - at_low) / (high - low);
    const double tilt = (low + high) / 2;
    const double entropy = low * lost - at_low;
    while (tilts.size() < entropies.size() && entropies[tilts.size()] <= entropy) {
      const double along = (entropies[tilts.size()] - last_entropy) / (entropy - last_entropy);
      tilts.push_back(entropy > last_entropy ? last_tilt + along * (tilt - last_tilt) : 0);
    }
    last_tilt = tilt;
    last_entropy = entropy;
    if (lost > kNearlyAllLost * slots * chains.size()) break;
    low = high;
    at_low = at_high;
    // Long strides while the entropy is still far off.
    high *= entropy * 30 < entropies.back() ? 1.6 : 1.2;
  }
  tilts.resize(entropies.size(), last_tilt);
  return tilts;
}

}  // namespace layercast::inline planner
