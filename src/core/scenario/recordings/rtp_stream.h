// A capture's RTP (RFC 3550), which no port or mark tells from other UDP.
#pragma once

#include <span>

#include "core/scenario/recordings/recording.h"

namespace layercast::inline scenario {

struct RtpPacket {
  double at_ms = 0;
  std::uint16_t number = 0;
  std::uint32_t timestamp = 0;
  std::uint32_t ssrc = 0;
};

std::optional<RtpPacket> parse_rtp(double at_ms, ByteView payload);

// Whether their numbers follow each other often, as those of other UDP do not.
bool runs_on(std::span<const RtpPacket> packets);

// Without the pauses that its timestamps show. Throws BadInput unless it was sent evenly.
Recording recording_of(std::vector<RtpPacket> packets);

}  // namespace layercast::inline scenario
