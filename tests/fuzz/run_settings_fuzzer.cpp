#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/phone/crowd_channel.h"
#include "core/scenario/run_settings.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  try {
    // Every channel that passes the checks can be drawn.
    const Scenario scenario = parse_run_settings(as_text({data, size})).scenario;
    CrowdChannel channel(scenario);
    channel.tune(scenario.segments - 1);
    Reception reception;
    for (const Group& group : scenario.groups) {
      if (group.phones > 0) channel.draw(group.first_phone, reception);
    }
  } catch (const BadInput&) {
  }
  return 0;
}
