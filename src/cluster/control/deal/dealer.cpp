#include "cluster/control/deal/dealer.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "cluster/feed/uplink/tree.h"
#include "core/scenario/wording.h"

namespace layercast::inline control {
namespace {

// A host that is left out has no receivers.
std::vector<HostLoad> loads_of(const Scenario& scenario, const Layout& layout,
                               const HostSpeeds& speeds, std::optional<std::uint32_t> receivers,
                               Duration planning) {
  std::map<std::string, std::map<RoleKind, std::uint32_t>> machines;
  for (const Node& node : layout.nodes) ++machines[node.address][node.role];
  std::vector<std::uint32_t> left_out;
  for (std::uint32_t host = 0; host < speeds.size(); ++host) {
    if (!speeds[host]) left_out.push_back(host);
  }
  const TreePlaces places(speeds.size(), left_out);
  const std::vector<std::uint32_t> streams = streams_to_allow_for(speeds.size());
  const double planning_cores = to_seconds(planning) / to_seconds(scenario.times().frame_length());

  std::vector<HostLoad> loads(speeds.size(), {.cores = 0, .receivers = 0});
  for (const Node& node : layout.with_role(RoleKind::kHost)) {
    const std::optional<HostSpeed>& speed = speeds[node.index];
    if (!speed) continue;
    auto& here = machines[node.address];
    const double towers = 1.0 * here[RoleKind::kTower] / here[RoleKind::kHost];
    const std::uint32_t of_towers = towers * std::min<std::size_t>(speeds.size(), kFanOut);
    loads[node.index] = {.cores = speed->cores - towers * planning_cores,
                         .phone = speed->phone,
                         .receivers = receivers.value_or(most_receivers(speed->cores)),
                         .children = streams[places.swapped(node.index)] - 1 + of_towers};
  }
  return loads;
}

// More cards follow the room more closely, but leave fewer rounds to spread each group over all
// hosts. With n phones to a host, these keep both errors near 1 / sqrt(n).
std::vector<Hand> hands_in_proportion(std::uint32_t phones, const std::vector<double>& room) {
  const auto takers = std::ranges::count_if(room, [](double some) { return some > 0; });
  const double round = std::sqrt(1.0 * phones * takers) / 2;
  const double total = std::reduce(room.begin(), room.end());
  const double most = std::ranges::max(room);
  std::vector<Hand> hands(room.size(), {0, 0});
  for (std::size_t host = 0; host < room.size(); ++host) {
    const double exact = round * room[host] / total;
    // Rounding up must not overload a weak host, which would refuse a crowd that fits.
    const double rounded = std::max(1.0, std::round(exact));
    hands[host].cards = rounded * phones / round <= room[host]
                            ? rounded
                            : std::max(std::floor(exact), room[host] == most ? 1.0 : 0.0);
  }
  return hands;
}

std::vector<Hand> hands_for(std::uint32_t phones, const HostSpeeds& speeds,
                            const std::vector<double>& room, std::uint32_t chosen_receivers) {
  const auto fills_receivers = [&](double some) { return some >= chosen_receivers; };
  const bool each_alone = phones <= std::ranges::count_if(room, fills_receivers) * chosen_receivers;
  if (!each_alone && std::ranges::max(room) > 0) return hands_in_proportion(phones, room);
  std::vector<Hand> hands(room.size(), {0, 0});
  for (std::size_t host = 0; host < room.size(); ++host) {
    if (each_alone ? fills_receivers(room[host]) : speeds[host].has_value()) hands[host].cards = 1;
  }
  return hands;
}

std::string limit_of(const Scenario& scenario, std::vector<HostLoad> loads, std::uint32_t fit) {
  std::erase_if(loads, [](const HostLoad& load) { return load.receivers == 0; });
  double cores = 0;
  for (const HostLoad& load : loads) cores += std::max(0.0, load.cores);
  const std::string offer =
      fmt::format("its {} got {:.1f} cores in a trial", counted(loads.size(), "host"), cores);
  if (fit == 0) return offer + ", which the feed and the receivers alone would fill";
  const auto [quickest, slowest] =
      std::ranges::minmax(loads, {}, [](const HostLoad& load) { return load.phone.cpu; });
  return fmt::format(
      "{}, and with relaying and slack the phones need {:.1f}, at {:.0f} to {:.0f} µs a segment "
      "each{}",
      offer, cores * scenario.phones() / fit, to_seconds(quickest.phone.cpu) * 1e6,
      to_seconds(slowest.phone.cpu) * 1e6, advice_on_late_work(scenario, slowest.phone));
}

}  // namespace

Dealing deal_phones(const Scenario& scenario, const Layout& layout, const HostSpeeds& speeds,
                    std::optional<std::uint32_t> receivers_per_host, Duration planning) {
  const std::vector<HostLoad> loads =
      loads_of(scenario, layout, speeds, receivers_per_host, planning);
  std::vector<double> room(loads.size());
  for (std::size_t host = 0; host < loads.size(); ++host) {
    if (speeds[host]) room[host] = phones_that_fit(scenario, loads[host]);
  }
  const std::uint32_t phones = scenario.phones();
  Dealing dealing{.hands = hands_for(phones, speeds, room, receivers_per_host.value_or(0))};
  const PhoneAssignment assignment{.phones = phones,
                                   .hosts = static_cast<std::uint32_t>(loads.size()),
                                   .deal = std::make_shared<Deal>(dealing.hands)};
  Sizing& sizing = dealing.sizing;
  double fit = std::min(std::reduce(room.begin(), room.end()), 1e9);
  for (std::uint32_t host = 0; host < loads.size(); ++host) {
    if (!speeds[host]) continue;
    const std::uint32_t seats = assignment.seats(host);
    if (seats > room[host]) fit = std::min(fit, room[host] * phones / seats);
    std::uint32_t& receivers = dealing.hands[host].receivers;
    const double needed = seats * loads[host].phone.cores;
    receivers =
        std::min(receivers_per_host.value_or(default_receivers(speeds[host]->cores, needed)),
                 std::max(seats, 1U));
    sizing.receivers_per_host = std::max(sizing.receivers_per_host, receivers);
    ++sizing.hosts;
  }
  sizing.phones_that_fit = fit;
  sizing.limit = limit_of(scenario, loads, sizing.phones_that_fit);
  sizing.remedy = "fewer receivers, or hosts with more cores";
  return dealing;
}

}  // namespace layercast::inline control
