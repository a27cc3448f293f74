// What a phone's screen showed, as files that a player opens.
#pragma once

#include <cstdint>
#include <vector>

#include "core/base/progress.h"
#include "core/phone/phone.h"
#include "results/storage/run_directory.h"

namespace layercast::inline real_video {

bool has_av1_layers(const VideoStream& stream);

// The stream to play at a layer that the phone verified, counted from 1.
Bytes playable_bytes(const VideoStream& stream, const PhoneAccount& account, std::size_t layer);

// Encodes the whole run as H.264, at the largest picture's size, from the bytes that the phone
// decodes in a replay. A segment in which it had nothing in time is black. Returns each segment's
// layer. Throws BadInput if `file` exists, or the run's video is none that FFmpeg can play.
std::vector<std::uint32_t> record_screen(const RunDirectory& run, std::uint32_t phone,
                                         const Path& file, const Progress& progress);

}  // namespace layercast::inline real_video
