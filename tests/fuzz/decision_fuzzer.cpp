#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/planner/planner.h"
#include "core/planner/run/decision.h"
#include "core/scenario/source.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  static const Scenario scenario{
      .budget = 100,
      .video{.sizes{{4000, 9000}}},
      .groups{{.phones = 10, .target_layer = 2, .loss{TimedBursts{{0.1, 0.1}, 30}}}}};
  static const Problem problem(scenario);
  std::optional<Decision> decision;
  try {
    decision = parse_decision(as_text({data, size}), problem);
  } catch (const Error&) {
  }
  if (!decision) return 0;
  const std::string hint = serialize(*decision);
  ensure(serialize(parse_decision(hint, problem).value()) == hint);
  ensure(is_consistent(Planner(scenario, hint).plan(1, 0, read_layers(scenario, 0))));
  return 0;
}
