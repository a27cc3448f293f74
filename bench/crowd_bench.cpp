// Plays a scenario's phones under its real plans, and prints a digest of their outcomes and the
// CPU microseconds for each: the mean of all passes, and with each batch at its quickest.
//
//   crowd_bench examples/kestrel-arena.toml --set budget=970 --segments 8 --phones 6400
#include <CLI/CLI.hpp>
#include <cstdio>
#include <ctime>
#include <numeric>

#include "core/coding/encoder.h"
#include "core/phone/phone.h"
#include "core/planner/planner.h"
#include "core/scenario/load.h"
#include "core/scenario/source.h"

int main(int argc, char** argv) try {
  using namespace layercast;
  const auto microseconds = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
  };
  ScenarioRequest request;
  std::uint32_t passes = 3;
  std::uint32_t at_once = 64;
  bool lean = false;
  bool tell = false;
  CLI::App app("Times phones under the planner's plans");
  app.add_option("scenario", request.file)->required();
  app.add_option("--segments", request.segments);
  app.add_option("--phones", request.phones);
  app.add_option("--set", request.settings);
  app.add_option("--passes", passes);
  app.add_option("--at-once", at_once);
  app.add_flag("--lean", lean, "Take as little memory as a receiver of one phone");
  app.add_flag("--tell", tell, "Print the first segment's codes");
  CLI11_PARSE(app, argc, argv);
  const Planner planner(load_scenario(request).scenario);
  const Scenario& scenario = planner.scenario();
  Phones phones(scenario, chosen_kernel(), lean ? Scratch::kLean : Scratch::kAmple);
  std::vector<std::uint32_t> some;
  std::uint64_t digest = 0;
  double least = 0;
  double all = 0;
  double tuning = 0;
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    const std::vector<Bytes> layers = read_layers(scenario, segment);
    const Plan plan = planner.plan(1, segment, layers);
    for (const LayerAllocation& layer : plan.allocation.layers) {
      if (!tell || segment > 0) break;
      const std::uint32_t weight = repair_parameters(layer.code, 0, 0, 0).weight();
      std::printf("K %u N %u w %u\n", layer.source_packets, layer.packets, weight);
    }
    const EncodedSegment encoded(plan, layers);
    const double untuned = microseconds();
    phones.tune(encoded.air());
    tuning += microseconds() - untuned;
    std::vector<double> quickest(divide_up(scenario.phones(), at_once), 1e9);
    for (std::uint32_t pass = 0; pass < passes; ++pass) {
      for (std::uint32_t first = 0; first < scenario.phones(); first += at_once) {
        some.resize(std::min(at_once, scenario.phones() - first));
        std::iota(some.begin(), some.end(), first);
        const double start = microseconds();
        const std::span<const Outcome> outcomes = phones.play(some);
        const double took = microseconds() - start;
        all += took / passes;
        quickest[first / at_once] = std::min(quickest[first / at_once], took);
        for (const Outcome& outcome : outcomes.first(pass == 0 ? outcomes.size() : 0)) {
          digest = (digest + outcome.layer * 16ULL + static_cast<unsigned>(outcome.cause) + 1) *
                   0x9e3779b97f4a7c15;
        }
      }
    }
    for (const double took : quickest) least += took;
  }
  const double plays = 1.0 * scenario.phones() * scenario.segments;
  std::printf("least %.2f mean %.2f digest %016lx tune %.0f\n", least / plays, all / plays, digest,
              tuning / scenario.segments);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
