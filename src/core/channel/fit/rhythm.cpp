#include "core/channel/fit/rhythm.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <vector>

namespace layercast::inline channel {

bool has_rhythm(const LossTrace& trace, double longest_period) {
  constexpr double kLeastRise = 0.05;
  constexpr double kDeviations = 4;
  constexpr double kFewestPeriods = 8;
  constexpr double kMostLags = 1 << 15;
  constexpr std::size_t kMostPackets = 1 << 20;
  constexpr std::size_t kWord = 64;
  const std::size_t packets = std::min(trace.packets(), kMostPackets) / kWord * kWord;
  const auto lags =
      static_cast<std::size_t>(std::min({longest_period, packets / kFewestPeriods, kMostLags}));
  std::vector<std::uint64_t> bits(packets / kWord);
  for (std::size_t packet = 0; packet < packets; ++packet)
    bits[packet / kWord] |= std::uint64_t{trace.lost()[packet]} << packet % kWord;

  // The share of the packets that are lost, as is the one `lag` later in the loop.
  const auto lost_twice = [&](std::size_t lag) {
    const auto word = [&](std::size_t at) {
      return bits[at < bits.size() ? at : at - bits.size()];
    };
    std::size_t both = 0;
    for (std::size_t at = 0, shift = lag % kWord; at < bits.size(); ++at) {
      const std::size_t later = at + lag / kWord;
      both += std::popcount(bits[at] &
                            (word(later) >> shift | word(later + 1) << 1 << (kWord - 1 - shift)));
    }
    return static_cast<double>(both) / static_cast<double>(packets);
  };
  const double loss = lags > 0 ? lost_twice(0) : 0;
  if (loss == 0 || loss == 1) return false;

  // By Bartlett's formula, a correlation varies with the squares of those at shorter lags. Among
  // few outages, one pair that lies so far apart by chance weighs more than that.
  double squares = 1;
  double least = 1;
  for (std::size_t lag = 1; lag <= lags; ++lag) {
    const double correlation = (lost_twice(lag) - loss * loss) / (loss * (1 - loss));
    const double variance = squares / static_cast<double>(packets);
    const double chance = kDeviations * (std::sqrt(variance) + variance / loss);
    if (correlation - least > kLeastRise + chance) return true;
    if (correlation < least) squares += 2 * correlation * correlation;
    least = std::min(least, correlation);
  }
  return false;
}

}  // namespace layercast::inline channel
