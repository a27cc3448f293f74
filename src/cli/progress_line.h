#pragma once

#include <string>
#include <thread>

#include "core/base/progress.h"

namespace layercast::inline cli {

// Shows progress on standard error: one line that rewrites itself on a terminal, and a line every
// few seconds elsewhere. Work that ends within a second shows nothing.
Progress progress_line();

// For planning, one step of which can take minutes. While the thread lives, it tells the time so
// far whenever no progress has shown for ten seconds.
[[nodiscard]] std::jthread planning_heartbeat();

// A progress line with such a heartbeat of its own.
Progress planning_progress();

// Prints a line on standard error, in place of any progress that is showing.
void announce(const std::string& news);

}  // namespace layercast::inline cli
