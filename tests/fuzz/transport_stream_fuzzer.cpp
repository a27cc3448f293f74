// Any bytes go the whole way from a sender's input to a receiver's output, which must be sound.
// Few inputs would get past the tables' CRC, so sound tables come first.
#include "core/base/error.h"
#include "live/made_up_video.h"
#include "live/send/cutter.h"
#include "live/send/gatherer.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  constexpr MediaTime kSegment = std::chrono::milliseconds(200);
  static const Bytes tables = transport_stream_of({made_up_clip({.pictures = 0})});
  const Complain ignore = [](const Complaint& /*complaint*/) {};
  Gatherer gatherer(2, kSegment, ignore);
  for (std::size_t rendition = 0; rendition < 2; ++rendition) {
    Cutter cutter("", kSegment, ignore);
    cutter.push(tables);
    for (Clip& gop : cutter.push(ByteView(data, size).subspan(rendition * size / 2)))
      gatherer.add(rendition, std::move(gop), {});
    for (Clip& gop : cutter.finish()) gatherer.add(rendition, std::move(gop), {});
    gatherer.end(rendition);
  }

  Muxer muxer;
  Demuxer player;
  while (const std::optional<RenditionClips> clips = gatherer.take({})) {
    for (const std::optional<Clip>& clip : *clips) {
      if (!clip) continue;
      ensure(unpacked_clip(packed_clip(*clip)) == clip);
      player.push(muxer.write(*clip).bytes);
    }
  }
  ensure(gatherer.is_finished() && player.stray_bytes() == 0);
  return 0;
}
