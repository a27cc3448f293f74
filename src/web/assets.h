#pragma once

#include <string_view>

namespace layercast::inline web {

// A file of web/, or "chart.min.js", as it was when the program was built. It must exist.
std::string_view asset(std::string_view name);

}  // namespace layercast::inline web
