#include "core/scenario/scenario.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/scenario/limits.h"
#include "core/scenario/source.h"

namespace layercast::inline scenario {

Ladder Video::ladder(std::size_t stream, std::uint32_t in_all) const {
  const std::uint32_t end = stream + 1 < streams.size() ? streams[stream + 1].first : in_all;
  return {std::min(streams[stream].first, in_all), std::min(end, in_all),
          streams[stream].renditions};
}

std::vector<Ladder> Video::ladders() const {
  std::vector<Ladder> all;
  while (all.size() < streams.size()) all.push_back(ladder(all.size()));
  return all;
}

std::size_t Video::stream_of(std::size_t layer) const {
  return std::ranges::upper_bound(streams, layer, {}, &VideoStream::first) - streams.begin() - 1;
}

std::uint32_t Video::most_layers() const {
  return std::ranges::max(ladders(), {}, &Ladder::layers).layers();
}

bool Video::varies() const {
  return std::ranges::any_of(streams, [](const VideoStream& one) { return one.variation > 0; });
}

bool Video::has_files() const {
  return std::ranges::any_of(streams, [](const VideoStream& one) { return !one.files.empty(); });
}

bool Video::has_only_renditions() const {
  return std::ranges::all_of(streams, &VideoStream::renditions);
}

std::size_t Scenario::place_of(std::size_t group) const {
  const std::string& place = groups[group].place;
  while (!place.empty() && group > 0 && groups[group - 1].place == place) --group;
  return group;
}

double Scenario::audience_of(std::size_t stream) const {
  double watching = 0;
  double all = 0;
  for (const Group& group : groups) {
    watching += group.stream == stream ? group.phones : 0;
    all += group.phones;
  }
  return all > 0 ? watching / all : 1;
}

std::size_t Scenario::unplanned_events() const {
  return std::ranges::count(events, false, &ChannelEvent::planned);
}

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
  for (const Ladder& ladder : video.ladders()) {
    const std::span own = ladder.part_of(kbps);
    if (!ladder.renditions) std::partial_sum(own.begin(), own.end(), own.begin());
  }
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

Cap Scenario::stated(Cap cap) const {
  cap.slots = stated(cap.slots);
  for (double& weight : cap.slots_per_packet) weight = stated(weight);
  return cap;
}

std::uint32_t Scenario::stated_budget() const {
  const bool is_as_read = carrier && carrier->stated_budget / packet_slots() == budget;
  return is_as_read ? carrier->stated_budget : stated(budget);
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
  for (ChannelEvent& event : scenario.events) {
    if (event.assumed) event.loss = *std::exchange(event.assumed, std::nullopt);
  }
  scenario.assumption = Assumption::kNone;
  std::erase_if(scenario.events, [](const ChannelEvent& event) { return !event.planned; });
  return scenario;
}

}  // namespace layercast::inline scenario
