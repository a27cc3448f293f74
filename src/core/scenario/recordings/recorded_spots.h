// Records and captures as traces. They say what they hold, so no key says how to read them.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/scenario/recordings/recording.h"

namespace layercast::inline scenario {

struct RecordedFile {
  std::string name;
  std::vector<std::string_view> pieces;  // Only a capture may have several.
};

struct RecordedSpots {
  double interval_ms = 0;  // The shortest of any file.
  // For each file, and each such interval: 1 if a packet is lost.
  std::vector<std::vector<std::uint8_t>> lost;
  // When each capture ran, since 1970. A record needs none: it tells when its seat listened.
  std::vector<Recording::Stretch> captured;
};

// A seat that heard nothing loses all. Throws BadInput, also if no seat heard anything.
RecordedSpots read_recordings(std::span<const RecordedFile> files, std::vector<std::string>& notes);

}  // namespace layercast::inline scenario
