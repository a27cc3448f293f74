// A plan as people and scripts read it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/larger_carrier.h"
#include "core/planner/report/advice.h"
#include "core/planner/report/alternatives.h"
#include "core/planner/report/assessment.h"
#include "core/planner/report/comparison.h"
#include "core/planner/report/headroom.h"
#include "core/planner/report/peaks.h"
#include "core/planner/report/sharing.h"

namespace layercast::inline cli {

struct PlanOptions {
  bool json = false;
  bool compare = false;
  // The one to show, in place of the one that needs most.
  std::optional<std::uint32_t> segment;
};

// On standard output, with progress on standard error. Whether the budget is enough comes first,
// before any search for what else would fit. With `json`, only a refusal says that, on standard
// error. Returns whether it is a refusal. `request` is what gave the planner's scenario.
bool print_plan(const Planner& planner, const ScenarioRequest& request, const PlanOptions& options);

struct PlanReport {
  bool refused() const { return is_refused(scenario, assessment); }

  Assessment assessment;
  const Scenario& scenario;
  bool sizes_vary;
  std::span<const EventPlan> event_plans;
  SegmentView shown;
  Peaks peaks;
  std::optional<Cap> cap;
  std::optional<Sharing> sharing;
  // These three are on the channels that the phones see.
  std::optional<double> video_headroom;
  std::vector<Headroom> headrooms;
  std::vector<double> seat_shares;
  std::optional<CheaperDecoding> cheaper;
  std::optional<SingleMode> single_mode;
  std::vector<NamedRadio> if_named;
  // Only if the budget, or the user's own packets, are too few.
  std::optional<Alternatives> alternatives;
  LargerCarrier larger;
  std::vector<Comparison> comparison;
};

// All that comes after the two texts below.
void print_plan_text(const PlanReport& report);
// What the largest segments need, and which targets they shed.
void print_peaks(const PlanReport& report);
void print_plan_json(const PlanReport& report);

// By its index in the plan: "2", or "goal-cam 2" among several streams.
std::string layer_label(const Video& video, std::size_t index);

// Whether the budget is enough, and which one would be.
std::string budget_text(const PlanReport& report);
// What else would fit, if it is not.
std::string offers_text(const PlanReport& report);

inline constexpr std::string_view kSeatsHeadings = "group,seat,sinr_db,covered,layer\n";
// A row for each seat of the groups that have `sinr_db`.
std::string seats_csv(const Planner& planner);

}  // namespace layercast::inline cli
