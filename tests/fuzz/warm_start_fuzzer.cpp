#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/planner/run/warm_start.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  static const Scenario scenario{
      .budget = 100, .video{.sizes{{4000, 9000}}}, .groups{{.phones = 10, .target_layer = 2}}};
  try {
    if (const std::optional<WarmStart> start = parse_warm_start(as_text({data, size}), scenario)) {
      const std::string text = serialize(*start);
      ensure(serialize(parse_warm_start(text, scenario).value()) == text);
    }
  } catch (const Error&) {
  }
  return 0;
}
