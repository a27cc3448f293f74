#include "study/sweep/grid.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <optional>

#include "core/base/error.h"
#include "core/scenario/wording.h"

namespace layercast::inline sweep {
namespace {

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  std::size_t begin = 0;
  int depth = 0;
  char quote = 0;
  for (std::size_t i = 0; i < text.size(); ++i) {
    const char letter = text[i];
    if (quote != 0) {
      if (letter == quote) quote = 0;
    } else if (letter == '"' || letter == '\'') {
      quote = letter;
    } else if (letter == '[' || letter == '{') {
      ++depth;
    } else if (letter == ']' || letter == '}') {
      --depth;
    } else if (letter == separator && depth == 0) {
      parts.push_back(trimmed(text.substr(begin, i - begin)));
      begin = i + 1;
    }
  }
  parts.push_back(trimmed(text.substr(begin)));
  return parts;
}

std::string too_many() { return "the sweep passes the limit of " + counted(kMaxPoints, "point"); }

// Whole numbers keep every digit. Others keep all that a setting can hold, and none that the steps'
// rounding adds.
std::string text_of(long double value) {
  return value == std::round(value) ? fmt::format("{:.0f}", value) : fmt::format("{:.15g}", value);
}

// TO is the last value if a whole number of steps leads to it.
void add_range(const std::vector<std::string_view>& parts, std::vector<std::string>& values) {
  constexpr double kRounding = 1e-9;
  const auto part = [&](std::size_t index) {
    const auto number = parts.size() == 3 ? to_number<long double>(parts[index]) : std::nullopt;
    if (!number || !std::isfinite(*number))
      throw BadInput("a range is three numbers, FROM:TO:STEP");
    return *number;
  };
  const long double from = part(0);
  const long double step = part(2);
  const long double steps = std::floor((part(1) - from) / step + kRounding);
  if (step == 0 || steps < 0) throw BadInput("the step does not lead from FROM to TO");
  if (steps >= kMaxPoints) throw BadInput(too_many());
  for (int taken = 0; taken <= steps; ++taken) {
    const long double value = from + taken * step;
    values.push_back(text_of(std::abs(value / step) < kRounding ? 0 : value));
  }
}

Axis parse_axis(std::string_view text) {
  const std::size_t equals = text.find('=');
  Axis axis{std::string(trimmed(text.substr(0, equals)))};
  if (equals == std::string_view::npos || axis.key.empty()) {
    throw BadInput("expected KEY=A,B,C or KEY=FROM:TO:STEP");
  }
  for (const std::string_view value : split(text.substr(equals + 1), ',')) {
    if (value.empty()) throw BadInput("a value is missing");
    const std::vector<std::string_view> parts = split(value, ':');
    if (parts.size() > 1) {
      add_range(parts, axis.values);
    } else {
      axis.values.emplace_back(value);
    }
    if (axis.values.size() > kMaxPoints) throw BadInput(too_many());
  }
  return axis;
}

}  // namespace

Grid::Grid(const std::vector<std::string>& varied) {
  for (const std::string& text : varied) {
    try {
      Axis axis = parse_axis(text);
      if (std::ranges::find(axes_, axis.key, &Axis::key) != axes_.end()) {
        throw BadInput("the key is varied twice");
      }
      points_ *= axis.values.size();
      if (points_ > kMaxPoints) throw BadInput(too_many());
      axes_.push_back(std::move(axis));
    } catch (const BadInput& error) {
      throw BadInput("--vary " + text + ": " + error.what());
    }
  }
}

std::vector<std::string> Grid::values_at(std::size_t point) const {
  std::vector<std::string> values;
  for (const Axis& axis : axes_) {
    values.push_back(axis.values[point % axis.values.size()]);
    point /= axis.values.size();
  }
  return values;
}

ScenarioRequest Grid::request_at(std::size_t point, ScenarioRequest base) const {
  const std::vector<std::string> values = values_at(point);
  for (std::size_t i = 0; i < axes_.size(); ++i) {
    const std::string& key = axes_[i].key;
    if ((key == "seed" && base.seed) || (key == "phones" && base.phones)) {
      throw BadInput(fmt::format("--{0} has no effect beside --vary {0}; leave one out", key));
    }
    if (key == "phones") {
      base.phones = to_number<std::uint32_t>(values[i]);
      if (!base.phones) throw BadInput("--vary phones=" + values[i] + ": must be a whole number");
    } else {
      base.varied.push_back(key + "=" + values[i]);
    }
  }
  return base;
}

}  // namespace layercast::inline sweep
