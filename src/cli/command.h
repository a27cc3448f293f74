// Each command is one file that defines a Command and registers it.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/base/error.h"
#include "core/base/files.h"

namespace CLI {
class App;
}

namespace layercast::inline cli {

// A command's options. It stands before CLI11, which is slow to compile.
class Options {
 public:
  explicit Options(CLI::App& app) : app_(app) {}

  // A name such as "--out" is an option, and one such as "SCENARIO" is positional. T is a string,
  // Path, uint32_t, uint64_t or double, an optional of one, or a vector of strings.
  template <typename T>
  void required(const std::string& name, T& value, const std::string& help);
  template <typename T>
  void optional(const std::string& name, T& value, const std::string& help);

  // The value is the word's position among the `words`.
  template <typename Enum>
  void choice(const std::string& name, Enum& value, std::span<const char* const> words,
              const std::string& help) {
    one_of(name, words, help, [&value](std::size_t index) { value = static_cast<Enum>(index); });
  }

  void flag(const std::string& name, bool& value, const std::string& help);
  // True if given alone. It may be followed by true or false.
  void flag(const std::string& name, std::optional<bool>& value, const std::string& help);

 private:
  void one_of(const std::string& name, std::span<const char* const> words, const std::string& help,
              const std::function<void(std::size_t)>& chosen);

  CLI::App& app_;
};

class Command {
 public:
  virtual ~Command() = default;
  virtual void declare(Options& options) = 0;
  // May throw an Error, whose message and status end the program.
  virtual ExitStatus run() = 0;
};

struct CommandEntry {
  std::string name;
  std::string summary;
  std::function<std::unique_ptr<Command>()> make;
};

std::vector<CommandEntry>& commands();

template <typename C>
struct Registration {
  Registration(const char* name, const char* summary) {
    commands().push_back({name, summary, [] { return std::make_unique<C>(); }});
  }
};

}  // namespace layercast::inline cli
