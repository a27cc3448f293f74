// The bytes of a layer whose size is fixed before its video exists.
//
//   [ length | chunk 1 ] 0 0 0 [ length | chunk 2 ][ length | chunk 3 ] 0 0 0 0 0 0 0
//
// Zeros stand wherever a packet was due before there was video to fill it, and in the room that is
// left at the end. A length is twice the chunk's bytes plus one, in four little-endian bytes, so it
// never begins with a zero.
#pragma once

#include <cstddef>
#include <optional>

#include "core/base/bytes.h"

namespace layercast::inline coding {

inline constexpr std::size_t kChunkLengthBytes = 4;

// An empty chunk adds nothing.
void append_chunk(Bytes& layer, ByteView chunk);

// With zeros, unless it has so many bytes already.
void pad_to(Bytes& layer, std::size_t bytes);

// The video alone. Nothing if the bytes are not such a layer.
std::optional<Bytes> joined_chunks(ByteView layer);

}  // namespace layercast::inline coding
