#include "cli/command.h"

#include <CLI/CLI.hpp>

#include <algorithm>
#include <charconv>

namespace layercast::inline cli {
namespace {

template <typename T, typename Value>
constexpr bool kHolds = std::is_same_v<T, Value> || std::is_same_v<T, std::optional<Value>>;

// CLI11 alone would read 010 as 8, wrap -1 around, and take an empty word for no option at all.
template <typename Whole>
std::string to_plain_decimal(const std::string& word) {
  Whole number = 0;
  const char* end = word.data() + word.size();
  const auto [stop, error] = std::from_chars(word.data(), end, number);
  if (error == std::errc() && stop == end) return std::to_string(number);
  throw CLI::ValidationError(error == std::errc::result_out_of_range
                                 ? word + " is too large"
                                 : "must be a whole number in digits, not \"" + word + "\"");
}

template <typename T>
CLI::Option* add(CLI::App& app, const std::string& name, T& value, const std::string& help) {
  CLI::Option* option = app.add_option(name, value, help);
  if constexpr (std::is_same_v<T, std::vector<std::string>>) {
    // One value for each use, so that a repeated option does not swallow a positional one.
    if (option->nonpositional()) option->allow_extra_args(false);
  }
  if constexpr (kHolds<T, std::uint32_t>) option->transform(to_plain_decimal<std::uint32_t>);
  if constexpr (kHolds<T, std::uint64_t>) option->transform(to_plain_decimal<std::uint64_t>);
  return option;
}

}  // namespace

template <typename T>
void Options::required(const std::string& name, T& value, const std::string& help) {
  add(app_, name, value, help)->required();
}

template <typename T>
void Options::optional(const std::string& name, T& value, const std::string& help) {
  add(app_, name, value, help);
}

void Options::one_of(const std::string& name, std::span<const char* const> words,
                     const std::string& help, const std::function<void(std::size_t)>& chosen) {
  const std::vector<std::string> all(words.begin(), words.end());
  const auto set = [all, chosen](const std::string& word) {
    chosen(std::ranges::find(all, word) - all.begin());
  };
  app_.add_option_function<std::string>(name, set, help)->check(CLI::IsMember(all));
}

void Options::flag(const std::string& name, bool& value, const std::string& help) {
  app_.add_flag(name, value, help);
}

void Options::flag(const std::string& name, std::optional<bool>& value, const std::string& help) {
  const auto set = [&value](const std::string& word) { value = word != "false"; };
  app_.add_option_function<std::string>(name, set, help)
      ->expected(0, 1)
      ->default_str("true")
      ->check(CLI::IsMember({"true", "false"}));
}

#define LAYERCAST_OPTION_TYPE(...)                                                       \
  template void Options::required(const std::string&, __VA_ARGS__&, const std::string&); \
  template void Options::optional(const std::string&, __VA_ARGS__&, const std::string&)

LAYERCAST_OPTION_TYPE(std::string);
LAYERCAST_OPTION_TYPE(Path);
LAYERCAST_OPTION_TYPE(std::uint32_t);
LAYERCAST_OPTION_TYPE(std::uint64_t);
LAYERCAST_OPTION_TYPE(double);
LAYERCAST_OPTION_TYPE(std::optional<std::string>);
LAYERCAST_OPTION_TYPE(std::optional<Path>);
LAYERCAST_OPTION_TYPE(std::optional<std::uint32_t>);
LAYERCAST_OPTION_TYPE(std::optional<std::uint64_t>);
LAYERCAST_OPTION_TYPE(std::optional<double>);
LAYERCAST_OPTION_TYPE(std::vector<std::string>);

std::vector<CommandEntry>& commands() {
  static std::vector<CommandEntry> entries;
  return entries;
}

}  // namespace layercast::inline cli
