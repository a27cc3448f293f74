#pragma once

#include <initializer_list>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

namespace layercast::inline web {

// One HTML file that needs no network. It holds web/page.css, Chart.js, web/page.js, and then the
// named scripts of web/, which get the data from pageData(). No text in the title or the data can
// become markup.
std::string make_page(std::string_view title, std::initializer_list<std::string_view> scripts,
                      const nlohmann::ordered_json& data);

}  // namespace layercast::inline web
