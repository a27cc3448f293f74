#include "web/page.h"

#include <fmt/core.h>

#include "results/export/json.h"
#include "web/assets.h"

namespace layercast::inline web {
namespace {

constexpr const char* kFrame = R"(<!DOCTYPE html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; connect-src 'self';
  img-src data:; script-src 'unsafe-inline'; style-src 'unsafe-inline'">
<link rel="icon" href="data:,">
<title>{title}</title>
<style>{style}</style>
<main></main>
<noscript>This page draws itself with JavaScript.</noscript>
<script id="data" type="application/json">{data}</script>
{scripts}</html>
)";

std::string replaced(std::string_view text, char letter, std::string_view escape) {
  std::string result;
  for (const char& next : text) result += next == letter ? escape : std::string_view(&next, 1);
  return result;
}

std::string script_element(std::string_view name) {
  return fmt::format("<script>\n{}\n</script>\n", asset(name));
}

}  // namespace

std::string make_page(std::string_view title, std::initializer_list<std::string_view> scripts,
                      const nlohmann::ordered_json& data) {
  std::string elements = script_element("chart.min.js") + script_element("page.js");
  for (const std::string_view name : scripts) elements += script_element(name);
  return fmt::format(
      kFrame, fmt::arg("title", replaced(replaced(title, '&', "&amp;"), '<', "&lt;")),
      fmt::arg("style", asset("page.css")),
      fmt::arg("data", replaced(json_text(data), '<', "\\u003c")), fmt::arg("scripts", elements));
}

}  // namespace layercast::inline web
