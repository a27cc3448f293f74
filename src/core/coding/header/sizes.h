// What a packet takes on air, above UDP:
//
//   [ header | video | its share of the layer's trailer | signature, or its share of one ]
#pragma once

#include <cstddef>
#include <cstdint>

#include "core/base/bytes.h"

namespace layercast::inline coding {

inline constexpr std::size_t kPacketHeaderBytes = 16;
inline constexpr std::size_t kTrailerBytes = 20;
inline constexpr std::size_t kSignatureBytes = 64;

// What has a signature of its own.
enum class Signing : std::uint8_t { kPacket, kLayer };

// What each packet of a layer carries of bytes that are spread over its source packets.
constexpr std::size_t share_bytes(std::size_t bytes, std::size_t source_packets) {
  return source_packets == 0 ? 0 : divide_up(bytes, source_packets);
}

// Between the header and the signature.
constexpr std::size_t payload_bytes(std::size_t video_bytes, std::size_t source_packets) {
  return video_bytes + share_bytes(kTrailerBytes, source_packets);
}

constexpr std::size_t signature_bytes(std::size_t source_packets, Signing signing) {
  return signing == Signing::kPacket ? kSignatureBytes
                                     : share_bytes(kSignatureBytes, source_packets);
}

// Of any packet of a layer whose source packets have `video_bytes` each.
constexpr std::size_t datagram_bytes(std::size_t video_bytes, std::size_t source_packets,
                                     Signing signing) {
  return kPacketHeaderBytes + payload_bytes(video_bytes, source_packets) +
         signature_bytes(source_packets, signing);
}

}  // namespace layercast::inline coding
