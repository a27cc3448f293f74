#include "core/planner/run/best_packets.h"

#include <algorithm>
#include <cmath>

#include "core/base/parallel.h"
#include "core/planner/planner.h"
#include "core/planner/run/smallest_budget.h"
#include "core/scenario/open_profile.h"
#include "core/scenario/packet_choice.h"
#include "core/scenario/planned_events.h"

namespace layercast::inline planner {
namespace {

// Of the carrier, for the neediest segment of a run without events.
double expected_share(Scenario part, double plan_for) {
  part = as_assumed(std::move(part));
  // Fitting a delay profile to every span would take longer than the plan.
  for (Group& group : part.groups) {
    if (group.loss.radio) group.loss.radio->fit_to({});
  }
  part.plan_for = plan_for;
  part.shed_peaks |= part.video.capped;
  const std::optional<std::uint32_t> slots = estimated_slots(part, {part.spread_ms});
  return slots ? *part.carrier_share(*slots) : HUGE_VAL;
}

struct Choice {
  const Scenario* shaped;
  double share;
};

Choice cheapest_of(std::span<const Scenario> shaped, double plan_for) {
  // Sturdier packets bear what nobody foresaw better, and are kinder to the upper layers.
  constexpr double kWorthwhile = 1.02;
  std::vector<double> shares(shaped.size());
  in_parallel(shaped.size(), shaped.size(), [&](std::size_t index) {
    shares[index] = expected_share(shaped[index], plan_for);
    for (const StruckSegments& struck : struck_by_planned_events(shaped[index]))
      shares[index] =
          std::max(shares[index], expected_share(under_events(shaped[index], struck), plan_for));
  });
  const double enough = kWorthwhile * std::ranges::min(shares);
  // So are those that leave out fewer modes.
  std::optional<Choice> best;
  for (std::size_t index = 0; index < shaped.size(); ++index) {
    if (shares[index] <= enough &&
        (!best || shaped[index].modes.size() > best->shaped->modes.size()))
      best = {&shaped[index], shares[index]};
  }
  return *best;
}

// At the usual margin, unless the user's then passes the carrier.
Choice best_of(std::span<const Scenario> shaped) {
  const double asked = shaped.front().plan_for;
  const double usual = default_plan_for(shaped.front().promise);
  const Choice choice = cheapest_of(shaped, usual);
  if (asked <= usual) return choice;
  const Choice as_asked = cheapest_of({choice.shaped, 1}, asked);
  if (as_asked.share <= 1) return as_asked;
  const Choice other = cheapest_of(shaped, asked);
  return other.share < as_asked.share ? other : as_asked;
}

const Scenario& with_least_air_time(std::span<const Scenario> shaped) {
  // Those are Wi-Fi's slowest rates.
  const auto roomy = std::ranges::find_if_not(shaped, lacks_room_for_budget);
  if (roomy != shaped.begin() && roomy != shaped.end()) {
    if (const Choice choice = best_of({roomy, shaped.end()}); choice.share <= 1)
      return *choice.shaped;
  }
  return *best_of(shaped).shaped;
}

bool fits_its_budget(Scenario shaped) {
  shaped.best_effort = false;
  meet_neediest_profiles(shaped);
  return !must_refuse(Planner::on_leanest_bearers(shaped));
}

}  // namespace

Scenario with_best_packets(const Scenario& scenario) {
  if (!scenario.packet_choice || scenario.packet_choice->shapes.size() == 1) return scenario;
  const std::vector<Scenario> shaped = in_each_shape(scenario);
  const Scenario& cheapest = with_least_air_time(shaped);
  const std::size_t slower = &cheapest - shaped.data();
  const PacketChoice& choice = *scenario.packet_choice;
  if (!choice.has_budget || !choice.standard.has_one_mode || slower == 0) return cheapest;
  // Wi-Fi's budget counts frames, and a slower rate loses fewer of them.
  for (std::size_t index = slower + 1; index-- > 0;) {
    if (fits_its_budget(shaped[index])) return shaped[index];
  }
  return cheapest;
}

}  // namespace layercast::inline planner
