#include "core/base/error.h"
#include "live/media/muxer.h"
#include "live/media/transport_stream.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  const std::optional<Clip> clip = unpacked_clip({data, size});
  if (!clip) return 0;
  ensure(unpacked_clip(packed_clip(*clip)) == clip);
  Muxer muxer;
  for (int turn = 0; turn < 2; ++turn)
    ensure(muxer.write(*clip).bytes.size() % ts::kPacketBytes == 0);
  return 0;
}
