#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/scenario/tables/sizes_file.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  try {
    const SizesTable table = parse_sizes(as_text({data, size}), "fuzz.csv");
    ensure(!table.rows.empty() && !table.columns.empty());
  } catch (const BadInput&) {
  }
  return 0;
}
