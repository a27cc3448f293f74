#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

namespace layercast::inline web {

// One HTML file that needs no network. It holds the charting library, web/common, web/chart and the
// named folder of web/, and calls, say, reportMain() with the data. No text in the title or the
// data can become markup.
std::string make_page(std::string_view title, std::string_view folder,
                      const nlohmann::ordered_json& data);

}  // namespace layercast::inline web
