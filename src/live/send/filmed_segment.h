// One segment of a video in chunks, on air from before it is whole.
//
// Only the gatherer knows where a segment ends, and which pictures and sound are in it. So each
// chunk is a guess: the next bytes of the pictures that a rendition holds so far, and where those
// run out, of the sound. The last chunk describes the clip as it turned out. A wrong guess costs
// room, and never a wrong byte.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/scenario/ladder.h"
#include "layercast/encoder.h"
#include "live/send/gatherer.h"

namespace layercast::inline live {

// For each rendition, its GOPs that are in no segment yet, the oldest first.
using HeldGops = std::vector<std::vector<const Clip*>>;

// What the lowest rendition lost, to fit its room.
struct CutEnd {
  std::uint32_t pictures = 0;
  bool has_sound = false;

  bool operator==(const CutEnd&) const = default;
};

struct FinishedSegment {
  SentSegment sent;  // The packets that are left. They have yet to be signed.
  std::size_t packets_ahead = 0;
  // Of each rendition, before any cut.
  std::vector<std::uint32_t> bytes;
  // Those that were dropped, since they did not fit the room that was left.
  LayerSet too_large;
  CutEnd cut;
};

// Its times count from the start of segment 0, as the library's do.
class FilmedSegment {
 public:
  FilmedSegment(const PacketEncoder& encoder, std::uint32_t number);

  std::uint32_t number() const { return number_; }
  std::uint64_t plan() const { return chunks_.plan(); }
  std::optional<Duration> next_due() const { return chunks_.next_due(); }

  // The packets that are due before the next chunk. They have yet to be signed.
  std::vector<TimedPacket> add(const HeldGops& held);
  FinishedSegment finish(RenditionClips clips);

 private:
  std::uint32_t number_;
  ChunkEncoder chunks_;
  std::vector<BytesAhead> ahead_;
  std::size_t packets_ahead_ = 0;
};

}  // namespace layercast::inline live
