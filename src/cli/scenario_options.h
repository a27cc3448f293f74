#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cli/command.h"
#include "core/scenario/file/input_files.h"
#include "core/scenario/load.h"

namespace layercast::inline cli {

// The options of every command that reads a scenario.
class ScenarioOptions {
 public:
  // A command that can do without a scenario finds the request's file empty.
  void declare(Options& options, bool needs_file = true);

  // Prints the scenario's notes on standard error.
  Scenario load() const;

  const ScenarioRequest& request() const { return request_; }
  // The options that were given, such as "--seed 3", without the file.
  std::vector<std::string> given() const;

 private:
  // Whoever loads it again gets the same files, though they may be pipes.
  ScenarioRequest request_{.inputs = std::make_shared<InputFiles>()};
};

void print_notes(const std::vector<std::string>& notes);

}  // namespace layercast::inline cli
