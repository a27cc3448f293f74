// What a phone needs only once it has decoded a layer travels in the layer's coded bytes. Each
// source packet has an equal share of it behind its video, so K stays as it is.
//
//   packet 0   [ video                 | length   ]
//   packet 1   [ video                 | checksum ]
//   packet 2   [ video       0 0 0 0 0 | plan 0 0 ]
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "core/base/bytes.h"
#include "core/coding/plan.h"
#include "core/field/kernel.h"

namespace layercast::inline coding {

inline constexpr std::size_t kTrailerBytes = 28;

struct Trailer {
  LayerContent content;
  PlanDigest plan = 0;

  bool operator==(const Trailer&) const = default;
};

// What each of a layer's packets carries besides its video.
constexpr std::size_t trailer_share(std::size_t source_packets) {
  return source_packets == 0 ? 0 : divide_up(kTrailerBytes, source_packets);
}

// Each packet has `video_bytes`, and then room for its share.
void write_trailer(const Trailer& trailer, std::span<const PacketOut> sources,
                   std::size_t video_bytes);

// Nothing unless the length needs just these packets. What it gives is true only once the layer has
// passed its checksum.
std::optional<Trailer> read_trailer(std::span<const PacketIn> sources, std::size_t video_bytes);

}  // namespace layercast::inline coding
