#include "core/base/error.h"
#include "core/coding/chunked_layer.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  const ByteView input(data, size);
  std::optional<Bytes> video = joined_chunks(input);
  if (!video) return 0;
  Bytes layer(input.begin(), input.end());
  pad_to(layer, size + size % 3);
  append_chunk(layer, input);
  video->insert(video->end(), input.begin(), input.end());
  ensure(joined_chunks(layer) == video);
  return 0;
}
