#pragma once

#include <map>
#include <string_view>

namespace layercast::inline web {

// The scripts and style sheets of web/ by their paths, such as "report/main.js", as they were when
// the program was built. The charting library is under "library/", and any hls.js under "hls/".
const std::map<std::string_view, std::string_view>& assets();

}  // namespace layercast::inline web
