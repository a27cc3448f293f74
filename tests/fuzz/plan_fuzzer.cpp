#include "core/base/error.h"
#include "core/coding/plan.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  // With the right checksum after it, an input gets through to the checks behind that one.
  std::string stored(as_text({data, size}));
  const std::uint64_t sum = checksum({data, size}).low;
  stored.append(reinterpret_cast<const char*>(&sum), sizeof sum);
  try {
    ensure(is_consistent(parse_plan(stored)));
  } catch (const Error&) {
  }
  return 0;
}
