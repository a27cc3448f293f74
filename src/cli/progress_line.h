#pragma once

#include "base/progress.h"

namespace layercast {

// Shows progress on standard error: one line that rewrites itself on a terminal, and a line every
// few seconds elsewhere. Work that ends within a second shows nothing.
Progress progress_line();

}  // namespace layercast
