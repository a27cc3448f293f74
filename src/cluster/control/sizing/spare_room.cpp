#include "cluster/control/sizing/spare_room.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/scenario/wording.h"

namespace layercast::inline control {

HostRoom room_of_a_host(double cores, const Scenario& scenario, const Costs& costs,
                        const Tenants& tenants) {
  const double open = load_on(cores, scenario, costs, tenants).open;
  const double waking =
      cores_to_wake(scenario, tenants.receivers + tenants.guest_receivers, costs.receiver.block);
  const double phones = std::max(0.0, open - waking) / std::max(costs.phone.cores, 1e-12);
  return {.phones = static_cast<std::uint32_t>(std::min(phones, 1e9) / tenants.hosts),
          .cores = open / tenants.hosts,
          .yardstick = costs.phone.yardstick};
}

Survivors survivors_of(std::vector<double> rooms, const StandInChoice& choice, double offered) {
  constexpr double kUsualLoss = 0.1;
  std::erase(rooms, 0);
  const char* unit = choice.when == StandInUse::kAlways ? "host" : "machine";
  const double share = choice.survive.value_or(rooms.size() > 1 ? kUsualLoss : 0);
  if (share == 0) return {{}, HUGE_VAL};
  if (rooms.size() < 2) {
    return {{fmt::format("no other {} could stand in for one that is lost", unit),
             fmt::format("more {}s or --survive 0", unit)}};
  }
  const auto all = std::ssize(rooms);
  // A third may be given as 0.33, but a tenth of 15 is not two.
  const auto lost = std::clamp<std::int64_t>(share * all + 0.4, 1, all - 1);
  std::ranges::sort(rooms);
  // Each host rounds its offer down.
  const double phones =
      std::transform_reduce(rooms.begin(), rooms.end() - lost, 0.0, std::plus(),
                            [=](double room) { return std::floor(offered * room); });
  return {
      {fmt::format("with {} of its {} lost, the rest would have room for {:.0f} (see --survive)",
                   lost, counted(rooms.size(), unit), phones),
       fmt::format("more {}s or a lower --survive", unit)},
      phones};
}

}  // namespace layercast::inline control
