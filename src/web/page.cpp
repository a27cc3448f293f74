#include "web/page.h"

#include <fmt/core.h>

#include "results/export/json.h"
#include "web/assets.h"

namespace layercast::inline web {
namespace {

using namespace std::string_view_literals;

constexpr const char* kFrame = R"(<!DOCTYPE html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; connect-src 'self';
  worker-src 'self'; img-src data:; script-src 'unsafe-inline'; style-src 'unsafe-inline'">
<link rel="icon" href="data:,">
<title>{title}</title>
<style>{style}</style>
<main></main>
<noscript>This page draws itself with JavaScript.</noscript>
<script id="data" type="application/json">{data}</script>
<script>
"use strict";
{scripts}
{folder}Main(JSON.parse(document.getElementById("data").textContent));
</script>
</html>
)";

std::string replaced(std::string_view text, char letter, std::string_view escape) {
  std::string result;
  for (const char& next : text) result += next == letter ? escape : std::string_view(&next, 1);
  return result;
}

// Of the files that every page has, and of those in the page's own folder.
std::string joined(std::string_view own_folder, std::string_view extension) {
  std::string text;
  for (const std::string_view folder : {"library"sv, "common"sv, "chart"sv, own_folder}) {
    for (const auto& [path, content] : assets()) {
      if (path.substr(0, path.find('/')) == folder && path.ends_with(extension)) {
        text += fmt::format("{}\n", content);
      }
    }
  }
  return text;
}

}  // namespace

std::string make_page(std::string_view title, std::string_view folder,
                      const nlohmann::ordered_json& data) {
  return fmt::format(kFrame,
                     fmt::arg("title", replaced(replaced(title, '&', "&amp;"), '<', "&lt;")),
                     fmt::arg("style", joined(folder, ".css")),
                     fmt::arg("data", replaced(json_text(data), '<', "\\u003c")),
                     fmt::arg("scripts", joined(folder, ".js")), fmt::arg("folder", folder));
}

}  // namespace layercast::inline web
