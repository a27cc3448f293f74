// JSON as the commands and pages write it.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>

namespace layercast::inline results {

template <typename T>
nlohmann::ordered_json or_null(const std::optional<T>& value) {
  return value ? nlohmann::ordered_json(*value) : nlohmann::ordered_json();
}

// On one line, unless it is indented. Bytes that are no UTF-8, as a path may hold, become U+FFFD.
inline std::string json_text(const nlohmann::ordered_json& json, int indent = -1) {
  return json.dump(indent, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
}

}  // namespace layercast::inline results
