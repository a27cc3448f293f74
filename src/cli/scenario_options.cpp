#include "cli/scenario_options.h"

#include <fmt/core.h>

#include "cli/progress_line.h"
#include "core/planner/run/best_packets.h"

namespace layercast::inline cli {

void ScenarioOptions::declare(Options& options, bool needs_file) {
  if (needs_file) {
    options.required("SCENARIO", request_.file, "The scenario file");
  } else {
    options.optional("SCENARIO", request_.file, "The scenario file");
  }
  options.optional("--segments", request_.segments, "How many segments to broadcast");
  options.optional("--phones", request_.phones, "Scale all groups to this many phones in all");
  options.optional("--seed", request_.seed, "The seed of all losses, sizes and coefficients");
  options.optional("--set", request_.settings,
                   "Change a key, as in coding.scheme=plain or 'group.*.burst_ms=40'");
  options.flag("--freeze", request_.freeze,
               "Plan for the file's channels; changes to them reach only the phones");
  options.flag("--assume-independent", request_.assume_independent,
               "Plan as if there were no bursts; the phones still see them");
  options.flag("--best-effort", request_.best_effort, "Go on although the budget is too small");
}

Scenario ScenarioOptions::load() const {
  LoadedScenario loaded = load_with_best_packets(request_);
  print_notes(loaded.notes);
  return std::move(loaded.scenario);
}

std::vector<std::string> ScenarioOptions::given() const {
  std::vector<std::string> options;
  if (request_.segments) options.push_back(fmt::format("--segments {}", *request_.segments));
  if (request_.phones) options.push_back(fmt::format("--phones {}", *request_.phones));
  if (request_.seed) options.push_back(fmt::format("--seed {}", *request_.seed));
  for (const std::string& setting : request_.settings) options.push_back("--set " + setting);
  if (request_.freeze) options.emplace_back("--freeze");
  if (request_.assume_independent) options.emplace_back("--assume-independent");
  if (request_.best_effort) options.emplace_back("--best-effort");
  return options;
}

void print_notes(const std::vector<std::string>& notes) {
  for (const std::string& note : notes) announce("note: " + note);
}

}  // namespace layercast::inline cli
