#pragma once

#include <string>

#include "core/base/progress.h"

namespace layercast::inline cli {

// Shows progress on standard error: one line that rewrites itself on a terminal, and a line every
// few seconds elsewhere. Work that ends within a second shows nothing.
Progress progress_line();

// Prints a line on standard error, in place of any progress that is showing.
void announce(const std::string& news);

}  // namespace layercast::inline cli
