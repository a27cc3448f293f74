// A video that the encoder hands over in chunks, while each segment is being filmed.
//
// A segment's plan is then made before its sizes are known. So each layer has the same *room* in
// every segment, and is coded with the zeros that fill it up (coding/chunked_layer.h). Until the
// segment is whole, only source packets can be sent, and only those of the room's first part:
//
//   filmed          |-- chunk --|-- chunk --|-- chunk --|
//   may be on air               0 1 2       3 4 5       6 7 8 and all repair packets
#pragma once

#include <cstdint>

#include "core/scenario/scenario.h"

namespace layercast::inline scenario {

inline constexpr std::uint32_t kMaxChunks = 250;

// Early packets leave room for so much more video than is still to be filmed. A picture is whole
// only when the next begins, an encoder's pace is uneven, and a segment is described at its end.
// See journal/bugs/Z2001-no-slack-after-the-last-chunk.md.
inline constexpr std::uint32_t kEncoderLagMs = 100;

// In one segment. The last may be short.
std::uint32_t chunks_of(const Scenario& scenario);

// The most that each layer can have in any segment of the run, before any cap.
LayerSizes peak_sizes(const Scenario& scenario);

// The most video that each layer takes: its peak, within the cap.
LayerSizes room_for_video(const Scenario& scenario);

// What a segment's plan is for. In chunks, that is the room for the video and for their lengths.
LayerSizes coded_sizes(const Scenario& scenario, std::uint32_t segment);

// How one layer's source packets come to exist. The scenario's video must come in chunks.
class LayerSupply {
 public:
  LayerSupply(const Scenario& scenario, std::uint32_t coded_bytes, std::uint8_t mode);

  // How many of them, from the first, may be on air at this time of the filming. The last ones
  // wait for its end, since they carry the checksum and any signature of the layer.
  std::uint32_t ready_at(double ms) const;
  // About the most that can go at an even pace, from the first chunk to the end of the filming.
  std::uint32_t most_evenly() const;

 private:
  std::uint32_t segment_ms_;
  std::uint32_t chunk_ms_;
  std::uint64_t paced_bytes_;
  std::uint32_t packet_bytes_;
  std::uint32_t most_ = 0;
};

// Each layer as it is coded, from an encoder that gives its bytes at an even pace. The layers must
// be within their room.
std::vector<Bytes> in_even_chunks(const Scenario& scenario, std::span<const Bytes> layers);

}  // namespace layercast::inline scenario
