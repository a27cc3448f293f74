// Checked access to the values of a scenario, wherever they were written.
#pragma once

#include <nlohmann/json.hpp>

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/error.h"

namespace layercast::inline scenario {

// Reads "<key>: <cause>". Whoever knows where the value was written can add that.
struct BadSetting : BadInput {
  BadSetting(nlohmann::json::json_pointer where, const std::string& message)
      : BadInput(message), pointer(std::move(where)) {}

  nlohmann::json::json_pointer pointer;
};

// The numbers that a setting may take.
struct Bounds {
  double low = 0;
  double high = 0;
  bool low_allowed = true;
  bool high_allowed = true;

  static constexpr Bounds above(double low, double high) { return {low, high, false, true}; }
  static constexpr Bounds below(double low, double high) { return {low, high, true, false}; }
  static constexpr Bounds between(double low, double high) { return {low, high, false, false}; }
};

inline constexpr Bounds kChance{0, 1};

// One place in a document, which must outlive it. Every reading throws BadSetting unless the
// place holds a value of that kind, within those bounds.
class Setting {
 public:
  explicit Setting(const nlohmann::json& document) : value_(&document) {}

  // Whether the document has a value here.
  explicit operator bool() const { return value_ != nullptr; }

  // An absent table counts as an empty one.
  Setting operator[](std::string_view key) const;
  void allow_only(const std::vector<std::string_view>& keys, const std::string& noun = "key") const;
  // The key, among these, that the table has. It may not have two.
  std::optional<std::string_view> at_most_one_of(std::span<const std::string_view> keys) const;

  bool is_list() const { return value_ != nullptr && value_->is_array(); }
  bool is_number() const { return value_ != nullptr && value_->is_number(); }
  bool is_table() const { return value_ != nullptr && value_->is_object(); }
  // One to `most` items. A single value counts as a list of one.
  std::vector<Setting> list(std::size_t most) const;

  double number(Bounds bounds) const;
  std::uint32_t whole(std::uint32_t low, std::uint32_t high) const;
  std::uint64_t whole() const;
  bool flag() const;
  std::string text() const;
  // Text, or a number or flag as it is written.
  std::string word() const;
  // A table's words by their keys. The dots of a key such as rtp.ssrc need no quotes.
  std::map<std::string, std::string> words() const;
  // The index of the text among the words.
  std::size_t choice(std::span<const std::string_view> words) const;

  [[noreturn]] void refuse(const std::string& cause) const;

 private:
  Setting(const Setting& parent, const std::string& step, const std::string& name,
          const nlohmann::json* value);

  const nlohmann::json& value() const;
  const nlohmann::json& table() const;
  [[noreturn]] void expected(const std::string& kind) const;

  const nlohmann::json* value_;
  nlohmann::json::json_pointer pointer_;
  std::string key_;  // As --set takes it, such as "group.concourse.loss".
};

// An item of a list goes by its name if it has one, and else by its number from 1.
std::string name_in_list(const nlohmann::json& item, std::size_t index);

// Whether the text is UTF-8, as all text in a document must be.
bool is_storable(const std::string& text);

}  // namespace layercast::inline scenario
