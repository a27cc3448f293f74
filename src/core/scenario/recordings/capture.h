// A capture of tcpdump or Wireshark, as pcap or pcapng.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/scenario/recordings/recording.h"

namespace layercast::inline scenario {

bool is_capture(std::string_view bytes);

// Of its one probe, or else of its one steady RTP stream. It passes over all other traffic, which
// only shows for how long it listened. What was sent between two of its pieces is lost. Throws
// BadInput.
Recording read_capture(std::span<const std::string_view> pieces, std::vector<std::string>& notes);

}  // namespace layercast::inline scenario
