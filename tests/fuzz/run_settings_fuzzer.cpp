#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/channel/channel.h"
#include "core/scenario/run_settings.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  try {
    // Every channel that passes the checks can be drawn.
    const Scenario scenario = parse_run_settings(as_text({data, size})).scenario;
    Reception reception;
    for (const Group& group : scenario.groups) {
      Channel(group.loss, scenario.timing(), placement(scenario.seed, group.first_phone))
          .draw(scenario.seed, group.first_phone, scenario.segments - 1, reception);
    }
  } catch (const BadInput&) {
  }
  return 0;
}
