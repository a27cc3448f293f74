#include "core/planner/channels/seat/even_fades.h"

#include <algorithm>
#include <functional>
#include <numbers>

#include "core/base/portable_math.h"
#include "core/channel/radio/true_fades.h"

namespace layercast::inline planner {

EvenFades::EvenFades(std::span<const double> ms) : packets_(ms.size()) {
  constexpr double kRounding = 1e-9;
  std::vector<double> gaps(ms.size() - 1);
  std::ranges::transform(ms.subspan(1), ms, gaps.begin(), std::minus());
  std::ranges::sort(gaps);
  for (const double gap : gaps) {
    if (gaps_.empty() || gap > gaps_.back().ms + kRounding) gaps_.push_back({gap});
    ++gaps_.back().count;
  }
  // Windows of air time bring packets closer than their mean gap.
  usual_gap_ms_ =
      std::min(gaps[gaps.size() / 2], (ms.back() - ms.front()) / static_cast<double>(gaps.size()));
}

std::vector<double> EvenFades::excess(const Fading& fading, double margin_db) const {
  const TwoStateChain chain = fading.chain_at(margin_db);
  if (chain.bad_share == 0 || chain.bad_share == 1) return {};
  const Fades fades = true_fades(fading, margin_db);
  const double fades_per_ms = fades.per_period * fading.doppler_hz / 1000;
  const double fade_ms = fades.share / fades_per_ms;

  // The mean number of fades that the packets meet, which bounds the chance of any. And the
  // logarithm of the chain's chance of none.
  double met = fades.share;
  double log_none = portable_log(1 - chain.bad_share);
  for (const auto& [ms, count] : gaps_) {
    met += count * fades_per_ms * std::min(ms, fade_ms);
    log_none += count * portable_log(1 - chain.bad_share * (1 - chain.memory(ms)));
  }

  std::vector<double> excess;
  while (excess.size() < packets_) {
    // A brief fade's length has Rayleigh's law (Rice, 1958). Markov's inequality holds for any.
    const auto spare = static_cast<double>(excess.size());
    const double lengths = spare * usual_gap_ms_ / fade_ms;
    const double outlasts = portable_exp(-std::numbers::pi / 4 * lengths * lengths);
    const double stays =
        portable_exp(-spare * usual_gap_ms_ * chain.forget_rate * (1 - chain.bad_share));
    const double truly =
        std::min({1.0, met * outlasts, fades.share * static_cast<double>(packets_) / (spare + 1)});
    const double more = truly - (1 - portable_exp(log_none * stays));
    if (more <= 0 && lengths > 1) break;
    excess.push_back(std::max(more, 0.0));
  }
  return excess;
}

}  // namespace layercast::inline planner
