#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/scenario/tables/table.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  try {
    std::vector<std::string> notes;
    const auto rows = read_sizes_table({as_text({data, size}), "fuzz.csv", notes}, {}, 1000);
    ensure(!rows.empty() && !rows.front().empty());
  } catch (const BadInput&) {
  }
  return 0;
}
