// JSON as the commands and pages write it.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "core/base/ranges.h"

namespace layercast::inline results {

template <typename T>
nlohmann::ordered_json or_null(const std::optional<T>& value) {
  return value ? nlohmann::ordered_json(*value) : nlohmann::ordered_json();
}

// As [begin, end) pairs.
inline nlohmann::ordered_json ranges_json(const RangeSet& set) {
  nlohmann::ordered_json list = nlohmann::ordered_json::array();
  for (const Range range : set.ranges()) list.push_back({range.begin, range.end});
  return list;
}

// On one line, unless it is indented. Bytes that are no UTF-8, as a path may hold, become U+FFFD.
inline std::string json_text(const nlohmann::ordered_json& json, int indent = -1) {
  return json.dump(indent, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
}

}  // namespace layercast::inline results
