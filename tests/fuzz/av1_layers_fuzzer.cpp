#include "core/base/error.h"
#include "video/av1_layers.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  std::vector<Bytes> layers;
  try {
    layers = split_av1_layers({data, size});
  } catch (const BadInput&) {
    return 0;
  }
  const Bytes joined = join_av1_layers(layers);
  ensure(joined.size() <= size && split_av1_layers(joined) == layers);
  return 0;
}
