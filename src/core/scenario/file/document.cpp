#include "core/scenario/file/document.h"

#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "core/base/toml_depth.h"
#include "core/scenario/schema/schema.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

using Json = nlohmann::json;
using Pointer = Json::json_pointer;

// Twice as deep as any setting lies.
constexpr std::ptrdiff_t kDeepestValue = 10;

// Tells `seen` of every value, with its place and its line.
Json convert(const toml::node& node, const Pointer& at, const auto& seen) {
  const std::string place = at.to_string();
  if (std::ranges::count(place, '/') > kDeepestValue) {
    throw toml::parse_error("tables and lists are nested too deeply", node.source());
  }
  seen(place, node.source().begin.line);
  if (const toml::table* table = node.as_table()) {
    Json object = Json::object();
    for (const auto& [key, value] : *table) {
      const std::string name(key.str());
      object[name] = convert(value, at / name, seen);
    }
    return object;
  }
  if (const toml::array* array = node.as_array()) {
    Json list = Json::array();
    for (const toml::node& item : *array) list.push_back(convert(item, at / list.size(), seen));
    return list;
  }
  if (const auto* whole = node.as_integer()) {
    return whole->get() < 0 ? Json(whole->get()) : Json(static_cast<std::uint64_t>(whole->get()));
  }
  if (const auto* number = node.as_floating_point()) return number->get();
  if (const auto* flag = node.as_boolean()) return flag->get();
  if (const auto* text = node.as_string()) return text->get();
  std::ostringstream date_or_time;
  date_or_time << toml::node_view(node);
  return date_or_time.str();
}

std::string_view line_of(std::string_view text, std::size_t line) {
  for (; line > 1 && text.find('\n') != std::string_view::npos; --line) {
    text.remove_prefix(text.find('\n') + 1);
  }
  return trimmed(text.substr(0, text.find_first_of("\r\n")));
}

Json parse_value(std::string_view text) {
  if (text.empty()) return nullptr;
  try {
    const toml::table table = toml::parse("value = " + std::string(text));
    if (table.size() == 1) return convert(*table.get("value"), Pointer(), [](auto&&...) {});
  } catch (const toml::parse_error&) {
    // Bare text. The schema refuses it, and shows it, where it wants anything else.
  }
  return text;
}

// What follows `step` in a dotted path that begins with it.
std::optional<std::string_view> path_after(std::string_view step, std::string_view path) {
  if (path == step) return "";
  if (path.starts_with(step) && path[step.size()] == '.') return path.substr(step.size() + 1);
  return std::nullopt;
}

// A burst length alone cannot stand in for a whole channel, so it leaves that conflict to be seen.
void remove_rivals(Json& table, std::string_view key) {
  using Keys = std::span<const std::string_view>;
  const auto among = [](Keys keys, std::string_view one) {
    return std::ranges::count(keys, one) > 0;
  };
  for (const Keys keys :
       {Keys(kVideoSources), Keys(kLossSources), Keys(kBurstSources), Keys(kPayloadSources)}) {
    if (!among(keys, key)) continue;
    for (const std::string_view rival : keys) {
      const bool irreplaceable = among(kLossSources, rival) && !among(kLossSources, key);
      if (rival != key && !irreplaceable) table.erase(std::string(rival));
    }
  }
}

// A standard's modes need no tables in the file, but a path that leads into one does.
void add_standard_modes(Json& values, std::string_view path) {
  const std::optional<std::string_view> rest = path_after("mode", path);
  const Json carrier = values.value("carrier", Json());
  if (!rest || !carrier.contains("standard")) return;
  const bool has_rates = carrier.contains("rates");
  for (const Json& item : carrier.value(has_rates ? "rates" : "mcs", Json())) {
    if (!item.is_number()) continue;
    const std::string number = to_text(item.get<double>());
    const std::string name = has_rates ? number + "-mbps" : "mcs-" + number;
    if (!path_after(name, *rest) && !path_after("*", *rest)) continue;
    Json& modes = values["mode"];
    if (!modes.is_array() && !modes.is_null()) modes = Json::array({modes});
    const auto is_named = [&](const Json& mode) { return name_in_list(mode, 0) == name; };
    if (std::none_of(modes.begin(), modes.end(), is_named)) modes.push_back({{"name", name}});
  }
}

}  // namespace

Document::Document(std::string_view toml_text, const std::string& file) {
  refuse_deep_keys(toml_text, file);
  const auto at_line = [&](std::size_t line) { return file + ", line " + std::to_string(line); };
  try {
    values_ =
        convert(toml::parse(toml_text), Pointer(), [&](const std::string& place, std::size_t line) {
          origins_[place] = place.empty() ? file : at_line(line);
        });
  } catch (const toml::parse_error& error) {
    const std::size_t line = error.source().begin.line;
    const std::string_view cause = error.description();
    if (cause.find("utf-8") != std::string_view::npos) {
      throw BadInput(file + ": is not UTF-8 text; save it as UTF-8");
    }
    throw BadInput(at_line(line) + ": " + std::string(cause) + ", in " +
                   in_quotes(line_of(toml_text, line)));
  }
}

void Document::set(std::string_view assignment, const std::string& origin, bool is_varied) {
  refuse_deep_keys(assignment, origin);
  const std::size_t equals = assignment.find('=');
  const std::string_view key = trimmed(assignment.substr(0, equals));
  if (equals == std::string_view::npos || key.empty()) {
    throw BadInput(origin + ": expected KEY=VALUE, such as coding.scheme=plain");
  }
  const auto is_idle = [this](const Change& change) {
    return std::ranges::none_of(change.places, [&](const Pointer& place) {
      const auto from = origins_.find(place.to_string());
      return values_.contains(place) && from != origins_.end() && from->second == change.origin;
    });
  };
  std::erase_if(changes_, is_idle);
  Change change{std::string(key), parse_value(trimmed(assignment.substr(equals + 1))), origin,
                is_varied};
  add_standard_modes(values_, key);
  apply(change, Pointer(), key);
  if (const auto idle = std::ranges::find_if(changes_, is_idle);
      is_varied && idle != changes_.end()) {
    throw BadInput(idle->origin + ": has no effect, since " + origin +
                   " replaces all that it sets");
  }
  changes_.push_back(std::move(change));
}

bool Document::varies(std::string_view key) const {
  return std::ranges::any_of(changes_, [&](const Change& change) {
    return change.is_varied && change.key.ends_with(key);
  });
}

void Document::apply(Change& change, const Pointer& at, std::string_view rest) {
  const std::string place = at.to_string();
  if (rest.empty()) {
    values_[at] = change.value;
    std::erase_if(origins_,
                  [&](const auto& entry) { return entry.first.starts_with(place + "/"); });
    origins_[place] = change.origin;
    if (!change.value.is_null()) change.places.push_back(at);
  } else if (values_[at].is_array()) {
    apply_in_list(change, at, rest);
  } else if (values_[at].is_object()) {
    apply_in_table(change, at, rest);
  } else {
    throw BadInput(change.origin + ": " + at.back() + " is a single value, and has no " +
                   in_quotes(rest) + " in it");
  }
}

void Document::apply_in_list(Change& change, const Pointer& list, std::string_view rest) {
  const Json& items = values_[list];
  if (const auto after = path_after("*", rest)) {
    for (std::size_t i = 0; i < items.size(); ++i) apply(change, list / i, *after);
    return;
  }
  // A name may have dots in it, so the longest that fits wins.
  std::vector<std::string> names;
  for (std::size_t i = 0; i < items.size(); ++i) names.push_back(name_in_list(items[i], i));
  const auto fit = [&](const std::string& name) {
    return path_after(name, rest) ? name.size() : 0;
  };
  const auto best = std::ranges::max_element(names, {}, fit);
  if (best == names.end() || fit(*best) == 0) {
    std::vector<std::string_view> known(names.begin(), names.end());
    known.emplace_back("*");
    const std::string_view step = rest.substr(0, rest.find('.'));
    throw BadInput(change.origin + ": there is no " + list.back() + " " + in_quotes(step) + "; " +
                   suggest(step, known));
  }
  apply(change, list / static_cast<std::size_t>(best - names.begin()), *path_after(*best, rest));
}

void Document::apply_in_table(Change& change, const Pointer& table, std::string_view rest) {
  Json& entries = values_[table];
  // The keys of these tables are names of modes, which may have dots in them.
  const bool by_mode = !table.empty() && table.back().starts_with("mode_");
  std::string key(rest.substr(0, rest.find('.')));
  if (by_mode && values_.contains("mode")) {
    for (const Json& mode : values_["mode"]) {
      const std::string name = name_in_list(mode, 0);
      if (name.size() > key.size() && path_after(name, rest)) key = name;
    }
  }
  const std::string_view after = *path_after(key, rest);
  const bool is_there = entries.contains(key) && !entries[key].is_null();
  if (change.value.is_null() && is_there && after.empty()) {
    entries.erase(key);
    return;
  }
  if (change.value.is_null() && !is_there) {
    // The schema takes a null for no value, and still refuses it under a key that it does not know.
    entries[key] = nullptr;
    origins_[(table / key).to_string()] = change.origin;
    return;
  }
  remove_rivals(entries, key);
  if (!is_there) {
    entries[key] = Json::object();
    origins_[(table / key).to_string()] = change.origin;
  }
  apply(change, table / key, after);
}

std::string Document::locate(const BadSetting& error) const {
  Pointer at = error.pointer;
  while (!origins_.contains(at.to_string())) at.pop_back();
  return origins_.at(at.to_string()) + ": " + error.what();
}

}  // namespace layercast::inline scenario
