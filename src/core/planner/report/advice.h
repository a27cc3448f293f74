// What else a user should know of a plan. Each takes searches of its own.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/planner/report/assessment.h"
#include "core/scenario/open_profile.h"

namespace layercast::inline planner {

struct CheaperDecoding {
  std::uint32_t budget = 0;
  double times_faster = 0;
};

// A budget at most 2% larger at which phones decode much faster, if there is one.
std::optional<CheaperDecoding> cheaper_decoding(const Planner& planner,
                                                const Assessment& assessment);

struct SingleMode {
  std::uint8_t mode = 0;
  std::uint32_t min_budget = 0;
};

// The mode that needs the smallest budget if all layers take it. Nothing if the scenario has no
// modes, or if none is enough by itself.
std::optional<SingleMode> best_single_mode(const Planner& planner);

// radios_to_name(), each with an estimate of its smallest budget. No certificate stands behind
// that.
std::vector<NamedRadio> budgets_if_named(const Planner& planner, const Assessment& assessment);

}  // namespace layercast::inline planner
