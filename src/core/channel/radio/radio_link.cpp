#include "core/channel/radio/radio_link.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include <numbers>
#include "core/channel/radio/fading_chain.h"
#include "core/channel/radio/seat_link.h"

namespace layercast::inline channel {

std::size_t SeatMap::index_at(double placement) const {
  constexpr double kRounding = 1e-9;
  const auto count = static_cast<double>(sinr_db.size());
  const double seat = std::clamp(std::ceil(placement * count - kRounding), 1.0, count);
  return static_cast<std::size_t>(seat) - 1;
}

double SeatMap::at(double placement) const {
  return is_range ? std::lerp(sinr_db.front(), sinr_db.back(), placement)
                  : sinr_db[index_at(placement)];
}

std::pair<double, double> SeatMap::placements_near(double mean_db) const {
  if (const double width = sinr_db.front() - sinr_db.back(); is_range && width > 0) {
    const double along = std::clamp((sinr_db.front() - mean_db) / width, 0.0, 1.0);
    return {along, along};
  }
  const double nearest =
      std::ranges::min(sinr_db, {}, [&](double seat) { return std::abs(seat - mean_db); });
  const auto [first, end] =
      std::equal_range(sinr_db.begin(), sinr_db.end(), nearest, std::greater());
  const auto count = static_cast<double>(sinr_db.size());
  return {static_cast<double>(first - sinr_db.begin()) / count,
          static_cast<double>(end - sinr_db.begin()) / count};
}

std::size_t RadioLink::sturdiest_mode() const {
  return std::ranges::min_element(thresholds_db) - thresholds_db.begin();
}

void RadioLink::fit_to(const PacketSpan& span) {
  propagation = propagation->in_packets_of(span);
  for (std::shared_ptr<const Propagation>& open : open_profiles) {
    open = open->fading() == propagation->fading() ? propagation : open->in_packets_of(span);
  }
}

double RadioLink::memory(double placement, double ms) const {
  double most = 0;
  for (std::size_t mode = 0; mode < thresholds_db.size(); ++mode) {
    const SeatLink link(*this, placement, mode);
    if (const auto& fading = propagation->fading(); fading && !is_independent) {
      // Fades are longest for their rate where they take half the time, with a line of sight.
      const double slowest = 2 * std::numbers::sqrt2 * fading->doppler_hz / 1000;
      const TwoStateChain chain = propagation->has_chain()
                                      ? fading_chain(*fading, link.margin_db())
                                      : TwoStateChain{.clock = TwoStateChain::Clock::kMilliseconds,
                                                      .bad_share = link.mean_loss(),
                                                      .forget_rate = slowest};
      if (!chain.is_memoryless()) most = std::max(most, chain.memory(ms));
    }
    // A drift that lasts n stretches multiplies a long sum's variance by n, as this ratio does.
    const double stretches = 1000 * propagation->drift().every_s / ms;
    if (link.drifts()) most = std::max(most, (stretches - 1) / (stretches + 1));
  }
  return most;
}

}  // namespace layercast::inline channel
