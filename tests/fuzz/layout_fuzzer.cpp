#include "cluster/layout/layout_file.h"
#include "cluster/layout/placement.h"
#include "core/base/bytes.h"
#include "core/base/error.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  const std::string_view text = as_text({data, size});
  split_addresses(text);
  try {
    const Layout layout = parse_layout(text);
    ensure(parse_layout(to_toml(layout)) == layout);
  } catch (const BadInput&) {
  }
  return 0;
}
