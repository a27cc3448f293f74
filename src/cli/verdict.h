#pragma once

#include "core/base/error.h"
#include "results/storage/run_directory.h"

namespace layercast::inline cli {

// Judges the stored outcomes, writes the directory's page, and prints the verdict as text or as
// one JSON object. Returns kSuccess if the promises were kept, and kNotKept otherwise.
ExitStatus present_verdict(const RunDirectory& run, bool json);

}  // namespace layercast::inline cli
