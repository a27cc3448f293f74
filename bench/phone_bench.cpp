// Plays a scenario's phones on one thread, under an allocation that the command line dictates, and
// prints their CPU time and what they reached as JSON. Encoding is not timed.
//
//   phone_bench examples/tight-cell.toml --packets 96,160,190,354 --shuffled
#include <CLI/CLI.hpp>
#include <algorithm>
#include <iostream>
#include <nlohmann/json.hpp>

#include "core/base/error.h"
#include "core/coding/cost.h"
#include "core/coding/encoder.h"
#include "core/phone/phone.h"
#include "core/scenario/load.h"
#include "core/scenario/source.h"
#include "os/clock.h"

namespace layercast {
namespace {

// Each list has an entry for each layer, or one for all.
struct Wishes {
  std::vector<std::uint32_t> packets;
  std::vector<std::uint32_t> copies{1};
  std::vector<double> density{1};
  bool shuffled = false;
  // Work is counted apart from the timing, on one phone in this many.
  std::uint32_t explain_every = 4;
};

template <typename T>
T for_layer(const std::vector<T>& list, std::size_t layer) {
  return list[std::min(layer, list.size() - 1)];
}

// Spreads each layer evenly, and leaves the last slots idle if the budget is not used up.
std::vector<std::uint8_t> interleave(const std::vector<LayerAllocation>& layers,
                                     std::size_t slots) {
  std::vector<std::pair<double, std::uint8_t>> places;
  for (std::size_t i = 0; i < layers.size(); ++i) {
    for (std::uint32_t n = 0; n < layers[i].packets; ++n) {
      places.emplace_back((n + 0.5) / layers[i].packets, i + 1);
    }
  }
  if (places.size() > slots) throw BadInput("--packets exceeds the budget");
  std::ranges::sort(places);
  std::vector<std::uint8_t> schedule(slots);
  for (std::size_t i = 0; i < places.size(); ++i) schedule[i] = places[i].second;
  return schedule;
}

Plan plan_for(const Scenario& scenario, const Wishes& wishes, std::uint32_t segment,
              std::span<const Bytes> layers) {
  Plan plan{.segment = segment, .packet_bytes = scenario.packet_bytes, .seed = scenario.seed};
  for (std::size_t i = 0; i < layers.size(); ++i) {
    const std::uint32_t sources = divide_up(layers[i].size(), scenario.packet_bytes);
    const std::uint32_t packets = for_layer(wishes.packets, i);
    const RandomCode random{scenario.coding.field,
                            static_cast<std::uint8_t>(for_layer(wishes.copies, i)),
                            for_layer(wishes.density, i)};
    plan.allocation.layers.push_back(
        {sources, packets, wishes.shuffled ? shuffled_code(sources, packets) : random});
  }
  plan.allocation.schedule = interleave(plan.allocation.layers, scenario.budget);
  plan.contents = contents_of(plan, layers);
  if (!is_consistent(plan)) throw BadInput("there is no such code");
  return plan;
}

// The work that phones did, beside the model's.
struct WorkTally {
  double phones = 0;
  double multiply_adds = 0;
  DecodeCost modelled;

  void add(const Plan& plan, const PhoneAccount& account) {
    ++phones;
    for (std::size_t i = 0; i < account.outcome.layer; ++i) {
      multiply_adds += account.layers[i].multiply_adds;
      modelled +=
          decode_cost(plan.allocation.layers[i], plan.packet_bytes, account.layers[i].heard);
    }
  }
};

nlohmann::json measure(const Scenario& scenario, const Wishes& wishes) {
  Phones phones(scenario);
  std::vector<Outcome> outcomes(scenario.phones());
  std::vector<std::vector<std::uint64_t>> layer_counts(
      scenario.groups.size(), std::vector<std::uint64_t>(scenario.video.layers() + 1));
  Duration cpu{};
  double bits = 0;
  WorkTally work;
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    const std::vector<Bytes> layers = read_layers(scenario, segment);
    const Plan plan = plan_for(scenario, wishes, segment, layers);
    const EncodedSegment encoded(plan, layers);
    const Duration start = process_cpu_time();
    phones.tune(encoded.air());
    phones.play_all({0, outcomes.size()}, outcomes);
    cpu += process_cpu_time() - start;

    for (std::uint32_t phone = 0; phone < outcomes.size(); ++phone) {
      ++layer_counts[scenario.group_of(phone)][outcomes[phone].layer];
      for (std::size_t i = 0; i < outcomes[phone].layer; ++i) bits += 8.0 * layers[i].size();
      if (phone % wishes.explain_every == 0) work.add(plan, phones.explain(phone));
    }
  }
  const double plays = static_cast<double>(scenario.segments) * outcomes.size();
  return {{"microseconds", to_seconds(cpu) * 1e6 / plays},
          {"modelled_microseconds", work.modelled.ns / 1e3 / work.phones},
          {"multiply_adds", work.multiply_adds / work.phones},
          {"modelled_multiply_adds", work.modelled.multiply_adds / work.phones},
          {"mean_kbps", bits / plays / scenario.segment_ms},
          {"layer_counts", layer_counts}};
}

int run(int argc, char** argv) {
  ScenarioRequest request;
  Wishes wishes;
  CLI::App app("Times phones under a dictated allocation");
  app.add_option("scenario", request.file)->required();
  app.add_option("--segments", request.segments);
  app.add_option("--phones", request.phones);
  app.add_option("--set", request.settings);
  app.add_option("--packets", wishes.packets)->delimiter(',')->required();
  app.add_option("--copies", wishes.copies)->delimiter(',')->check(CLI::Range(0, 255));
  app.add_flag("--shuffled", wishes.shuffled);
  app.add_option("--density", wishes.density)->delimiter(',')->check(CLI::Range(1e-5, 1.0));
  app.add_option("--explain-every", wishes.explain_every)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  std::cout << measure(load_scenario(request).scenario, wishes) << '\n';
  return 0;
}

}  // namespace
}  // namespace layercast

int main(int argc, char** argv) try {
  return layercast::run(argc, argv);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
