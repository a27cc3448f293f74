// A transport stream counts the packets of each PID modulo 16 (ISO/IEC 13818-1, 2.4.3.3). The count
// skips where packets were lost, but also where whole pieces were joined.
#pragma once

#include "video/ffmpeg.h"

namespace layercast::inline real_video {

// Whether the count skips where a part of a frame is missing, or a frame that no key frame follows.
// False for other containers. A copy of the file may be written into `folder`, and removed again.
bool has_lost_video(const VideoTrack& track, const Path& folder);

}  // namespace layercast::inline real_video
