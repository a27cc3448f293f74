// Takes a scalable AV1 stream apart by its headers, and puts it together again.
//
// Both a stream and each of its layers are OBUs in the low-overhead format (AV1 specification,
// section 5.2). A layer has the OBUs of one spatial_id, and its own copy of every temporal
// delimiter. So the base plays as it is, and joining needs no index.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "core/base/bytes.h"

namespace layercast::inline real_video {

// How the name of a file that holds such a layer ends.
inline constexpr std::string_view kAv1LayerSuffix = ".spatial.obu";

// From the base up to the highest that the stream has, and at least `fewest`, of at most 4.
// Throws BadInput for a malformed stream.
std::vector<Bytes> split_av1_layers(ByteView stream, std::size_t fewest = 1);

// Takes the base and any number of the next layers. Throws BadInput unless they belong together.
Bytes join_av1_layers(std::span<const Bytes> layers);

// The pictures that a stream or a layer shows.
std::size_t count_av1_frames(ByteView stream);

}  // namespace layercast::inline real_video
