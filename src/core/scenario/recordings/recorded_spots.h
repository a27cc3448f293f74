// Records and captures as traces. They say what they hold, so no key says how to read them.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "core/scenario/recordings/recording.h"

namespace layercast::inline scenario {

struct RecordedSpot {
  std::string name;
  std::vector<std::uint8_t> fates;  // For each interval, as LossTrace takes them.
};

struct RecordedSpots {
  double interval_ms = 0;  // The shortest of any file.
  std::vector<RecordedSpot> spots;
  // When each capture ran, since 1970. A record needs none: it tells when its seat listened.
  std::vector<Recording::Stretch> captured;
  std::vector<std::string> notes;
};

// A spot for each file, or one for all. It holds one file's bytes at a time. A seat that heard
// nothing loses all. Throws BadInput, also if no seat heard anything.
RecordedSpots read_recordings(std::span<const std::string> files, bool are_joined,
                              const std::function<std::string(const std::string&)>& read);

}  // namespace layercast::inline scenario
