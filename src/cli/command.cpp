#include "cli/command.h"

#include <CLI/CLI.hpp>

namespace layercast {
namespace {

template <typename T>
CLI::Option* add(CLI::App& app, const std::string& name, T& value, const std::string& help) {
  CLI::Option* option = app.add_option(name, value, help);
  if constexpr (std::is_same_v<T, std::vector<std::string>>) {
    // One value for each use, so that a repeated option does not swallow a positional one.
    if (option->nonpositional()) option->allow_extra_args(false);
  }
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

void Options::flag(const std::string& name, bool& value, const std::string& help) {
  app_.add_flag(name, value, help);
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

}  // namespace layercast
