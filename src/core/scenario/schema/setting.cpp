#include "core/scenario/schema/setting.h"

#include <algorithm>
#include <cmath>

#include "core/scenario/limits.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

using Json = nlohmann::json;

std::string describe(const Json& value) {
  if (value.is_array()) return value.empty() ? "an empty list" : "a list";
  if (value.is_object()) return "a table";
  if (value.is_string()) return "the text " + in_quotes(value.get_ref<const std::string&>());
  if (value.is_number_float()) return to_text(value.get<double>());
  return value.dump();
}

std::string describe(Bounds bounds) {
  const std::string low = to_text(bounds.low);
  const std::string high = to_text(bounds.high);
  if (bounds.low_allowed && bounds.high_allowed) return "from " + low + " to " + high;
  return (bounds.low_allowed ? "at least " : "above ") + low +
         (bounds.high_allowed ? " and at most " : " and below ") + high;
}

bool is_within(const Json& value, Bounds bounds) {
  if (!value.is_number()) return false;
  const auto number = value.get<double>();
  return (bounds.low_allowed ? number >= bounds.low : number > bounds.low) &&
         (bounds.high_allowed ? number <= bounds.high : number < bounds.high);
}

}  // namespace

Setting::Setting(const Setting& parent, const std::string& step, const std::string& name,
                 const Json* value)
    : value_(value),
      pointer_(parent.pointer_ / step),
      key_(parent.key_.empty() ? name : parent.key_ + "." + name) {}

void Setting::refuse(const std::string& cause) const {
  throw BadSetting(pointer_, key_.empty() ? cause : key_ + ": " + cause);
}

void Setting::expected(const std::string& kind) const {
  refuse("must be " + kind + ", not " + describe(value()));
}

const Json& Setting::value() const {
  if (value_ == nullptr) refuse("is missing");
  return *value_;
}

const Json& Setting::table() const {
  static const Json empty = Json::object();
  if (value_ == nullptr) return empty;
  if (!value_->is_object()) expected("a table");
  return *value_;
}

Setting Setting::operator[](std::string_view key) const {
  const std::string name(key);
  const auto found = table().find(name);
  return {*this, name, name, found == table().end() || found->is_null() ? nullptr : &*found};
}

void Setting::allow_only(const std::vector<std::string_view>& keys, const std::string& noun) const {
  for (const auto& entry : table().items()) {
    if (std::ranges::find(keys, entry.key()) == keys.end()) {
      (*this)[entry.key()].refuse("unknown " + noun + "; " + suggest(entry.key(), keys));
    }
  }
}

std::optional<std::string_view> Setting::at_most_one_of(
    std::span<const std::string_view> keys) const {
  std::optional<std::string_view> found;
  for (const std::string_view key : keys) {
    if (!(*this)[key]) continue;
    if (found) (*this)[key].refuse("conflicts with " + std::string(*found) + "; keep one of them");
    found = key;
  }
  return found;
}

std::vector<Setting> Setting::list(std::size_t most) const {
  if (!value().is_array()) return {*this};
  if (value_->empty()) refuse("is an empty list");
  if (value_->size() > most) {
    refuse("has " + counted(value_->size(), "item") + ", and the limit is " + std::to_string(most));
  }
  std::vector<Setting> items;
  items.reserve(value_->size());
  for (const Json& item : *value_) {
    items.push_back({*this, std::to_string(items.size()), name_in_list(item, items.size()), &item});
  }
  return items;
}

double Setting::number(Bounds bounds) const {
  if (!is_within(value(), bounds)) expected("a number " + describe(bounds));
  return value_->get<double>() + 0.0;  // The sum turns -0 into 0.
}

std::uint32_t Setting::whole(std::uint32_t low, std::uint32_t high) const {
  const Bounds bounds{static_cast<double>(low), static_cast<double>(high)};
  if (!is_within(value(), bounds) || std::fmod(value_->get<double>(), 1) != 0) {
    expected("a whole number " + describe(bounds));
  }
  return value_->get<std::uint32_t>();
}

std::uint64_t Setting::whole() const {
  if (!value().is_number_unsigned()) expected("a whole number, 0 or more");
  return value_->get<std::uint64_t>();
}

bool Setting::flag() const {
  if (!value().is_boolean()) expected("true or false");
  return value_->get<bool>();
}

std::string Setting::text() const {
  if (!value().is_string()) expected("text in quotes");
  auto text = value_->get<std::string>();
  if (!is_storable(text)) refuse("is not UTF-8 text");
  return text;
}

std::string Setting::word() const {
  return value().is_number() || value_->is_boolean() ? value_->dump() : text();
}

std::map<std::string, std::string> Setting::words() const {
  std::map<std::string, std::string> words;
  for (const auto& entry : table().items()) {
    const Setting item = (*this)[entry.key()];
    if (!item) continue;
    if (!item.is_table()) {
      words[entry.key()] = item.word();
      continue;
    }
    for (const auto& [rest, word] : item.words()) words[entry.key() + "." + rest] = word;
  }
  return words;
}

std::size_t Setting::choice(std::span<const std::string_view> words) const {
  const std::string word = text();
  const auto found = std::ranges::find(words, word);
  if (found == words.end()) refuse(in_quotes(word) + " is unknown; " + suggest(word, words));
  return found - words.begin();
}

std::string name_in_list(const Json& item, std::size_t index) {
  if (item.contains("name") && item["name"].is_string()) {
    const auto& name = item["name"].get_ref<const std::string&>();
    if (!name.empty() && name.size() <= kMaxNameBytes) return name;
  }
  return std::to_string(index + 1);
}

bool is_storable(const std::string& text) {
  try {
    return !Json(text).dump().empty();
  } catch (const Json::type_error&) {
    return false;
  }
}

}  // namespace layercast::inline scenario
