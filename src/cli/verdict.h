#pragma once

#include "core/base/error.h"
#include "os/clock.h"
#include "results/storage/run_directory.h"
#include "web/live_view.h"

namespace layercast::inline cli {

// Judges the stored outcomes, prints the verdict as text or as one JSON object, and then writes the
// directory's page if it may. Returns kSuccess if the promises were kept, and kNotKept otherwise. A
// live view of the run, if there is one, ends on that page. The page gets its advice last, and goes
// without if that is not there by `limit`.
ExitStatus present_verdict(const RunDirectory& run, bool json, LiveView* view = nullptr,
                           Instant limit = Instant::max());

}  // namespace layercast::inline cli
