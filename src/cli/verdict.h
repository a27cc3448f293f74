#pragma once

#include "core/base/error.h"
#include "results/storage/run_directory.h"
#include "web/live_view.h"

namespace layercast::inline cli {

// Judges the stored outcomes, writes the directory's page if it may, and prints the verdict as text
// or as one JSON object. Returns kSuccess if the promises were kept, and kNotKept otherwise. A live
// view of the run, if there is one, ends on that page.
ExitStatus present_verdict(const RunDirectory& run, bool json, LiveView* view = nullptr);

}  // namespace layercast::inline cli
