#include "core/scenario/scenario.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/scenario/limits.h"
#include "core/scenario/source.h"

namespace layercast::inline scenario {

std::size_t Scenario::group_of(std::uint32_t phone) const {
  ensure(phone < phones());
  return std::ranges::upper_bound(groups, phone, {}, &Group::first_phone) - groups.begin() - 1;
}

std::vector<double> Scenario::layer_kbps() const {
  std::vector<double> kbps(video.layers());
  for (std::uint32_t segment = 0; segment < segments; ++segment) {
    const LayerSizes sizes =
        video.cap ? layer_sizes(*this, segment) : video.sizes[segment % video.sizes.size()];
    std::ranges::transform(kbps, sizes, kbps.begin(), std::plus());
  }
  if (!video.renditions) std::partial_sum(kbps.begin(), kbps.end(), kbps.begin());
  for (double& rate : kbps) rate = rate * 8 / segments / segment_ms;
  return kbps;
}

std::uint64_t Carrier::slots_in(std::uint32_t ms) const {
  constexpr double kRounding = 1e-6;
  return static_cast<std::uint64_t>(slots_per_s * ms / 1000 + kRounding);
}

std::uint32_t Scenario::most_slots() const {
  const auto limit = std::min<std::uint64_t>(kMaxBudget, kMaxAirBytes / packet_bytes);
  return carrier ? std::min(limit, carrier->slots_in(segment_ms)) : limit;
}

std::optional<double> Scenario::carrier_share(std::optional<std::uint32_t> slots) const {
  if (!carrier || !slots) return std::nullopt;
  return 1000.0 * *slots / segment_ms / carrier->slots_per_s;
}

std::optional<double> Scenario::mhz(std::optional<std::uint32_t> slots) const {
  const std::optional<double> share = carrier_share(slots);
  if (!share || !carrier->mhz) return std::nullopt;
  return *share * *carrier->mhz;
}

std::uint32_t VideoPlayer::hold_segments(std::uint32_t segment_ms) const {
  using std::chrono::microseconds;
  const auto hold = std::chrono::round<microseconds>(std::chrono::duration<double>(hold_s));
  return std::max<std::uint32_t>(divide_up(hold.count(), std::uint64_t{1000} * segment_ms), 1);
}

void assume_independent(Scenario& scenario) {
  for (Group& group : scenario.groups) {
    group.assumed = without_bursts(group.assumed.value_or(group.loss));
  }
  scenario.assumption = Assumption::kIndependent;
}

Scenario as_assumed(Scenario scenario) {
  for (Group& group : scenario.groups) {
    if (group.assumed) group.loss = *std::exchange(group.assumed, std::nullopt);
  }
  scenario.assumption = Assumption::kNone;
  scenario.events.clear();
  return scenario;
}

}  // namespace layercast::inline scenario
