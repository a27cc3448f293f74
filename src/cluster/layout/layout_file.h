// A layout as the text of cluster.toml, which people may edit.
#pragma once

#include <string>
#include <string_view>

#include "cluster/layout/layout.h"

namespace layercast::inline layout {

std::string to_toml(const Layout& layout);

// Throws BadInput unless the text is a valid layout in a known format.
Layout parse_layout(std::string_view text);

}  // namespace layercast::inline layout
