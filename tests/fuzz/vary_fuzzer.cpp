#include "core/base/bytes.h"
#include "core/base/error.h"
#include "study/sweep/grid.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  try {
    const Grid grid({std::string(as_text({data, size}))});
    ensure(grid.values_at(grid.points() - 1).size() == 1);
  } catch (const BadInput&) {
  }
  return 0;
}
