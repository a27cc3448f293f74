// Prints a line of JSON for each batch of a stored run: what its host did in that segment, and
// when. bench/where-time-goes reads them.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <iostream>
#include <nlohmann/json.hpp>

#include "results/storage/run_directory.h"

namespace layercast {
namespace {

nlohmann::json times_of(const Batch& batch) {
  const auto missed = std::ranges::count_if(batch.outcomes, [](Outcome outcome) {
    return outcome.cause == Cause::kMissed && outcome.absent == Absence::kPresent;
  });
  return {{"host", batch.host + 1},
          {"segment", batch.segment},
          {"phones", batch.outcomes.size()},
          {"missed", missed},
          {"cpu_s", std::chrono::duration<double>(batch.cpu_time).count()},
          {"fed_ms", batch.feed_delays.quantile_ms(1)},
          {"played_ms", batch.busy_for / std::chrono::milliseconds(1)},
          {"decoded_ms", batch.decode_times.quantile_ms(1)},
          {"acknowledged_ms", batch.acknowledgement_times.quantile_ms(1)}};
}

void print_batches(const RunDirectory& run) {
  const ReportStore store(run.outcomes_file(), ReportStore::Access::kReadOnly);
  for (std::uint32_t segment = 0; segment < run.settings().scenario.segments; ++segment) {
    for (const Report& report : store.of_segment(run.settings().id, segment)) {
      const auto record = unseal(report);
      if (const auto* batch = std::get_if<Batch>(&record)) std::cout << times_of(*batch) << '\n';
    }
  }
}

}  // namespace
}  // namespace layercast

int main(int argc, char** argv) try {
  CLI::App app("Print the times of each batch of a run");
  std::string run;
  app.add_option("DIR", run, "The --out of a run")->required();
  CLI11_PARSE(app, argc, argv);
  layercast::print_batches(layercast::RunDirectory::open(run));
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
