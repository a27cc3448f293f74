// Layers that take turns slot by slot can fall in step with the losses, so that one bears them all.
#pragma once

#include <functional>
#include <optional>

#include "core/planner/run/attempts.h"

namespace layercast::inline planner {

// The policy's certificate. Failing that on a rough channel, the first with which its layers take
// longer turns.
std::optional<CertifiedRun> in_any_turns(
    const Policy& policy, const std::function<std::optional<CertifiedRun>(const Policy&)>& certify);

}  // namespace layercast::inline planner
