// The UDP in a capture of tcpdump or Wireshark, as pcap or pcapng.
#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "core/base/bytes.h"

namespace layercast::inline scenario {

struct CapturedDatagram {
  ByteView sender;
  ByteView address;  // Where it went, with the port.
  std::uint16_t port = 0;
  bool is_fragment = false;  // The first of several.
  ByteView payload;
  // As far as the capture tells them.
  bool is_outgoing = false;
  std::uint32_t interface = 0;
};

using FrameVisitor = std::function<void(std::int64_t seconds, std::int64_t microseconds,
                                        const std::optional<CapturedDatagram>&)>;

bool is_capture(std::string_view bytes);
bool is_pcapng(std::string_view bytes);

// Visits each frame, with its time since 1970. Returns false if the last is cut short. Throws
// BadInput.
bool for_each_frame(std::string_view bytes, const FrameVisitor& visit);

}  // namespace layercast::inline scenario
