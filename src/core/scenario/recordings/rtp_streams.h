// Finds a capture's RTP (RFC 3550), which no port or mark tells from other UDP.
#pragma once

#include <map>
#include <tuple>

#include "core/scenario/recordings/recording.h"

namespace layercast::inline scenario {

struct CapturedDatagram {
  ByteView address;  // Where it went, with the port.
  std::uint16_t port = 0;
  bool is_fragment = false;  // The first of several.
  ByteView payload;
};

inline constexpr const char* kFragmentsHideLosses =
    "has a stream in IP fragments, whose losses do not all show: send smaller packets";

class RtpStreams {
 public:
  // In the order of their times.
  void add(double at_ms, const CapturedDatagram& datagram);

  // A stream is what has one source and one address, and numbers that follow each other often.
  // Throws BadInput unless there is just one, and its packets were sent evenly.
  Recording the_steady_one() const;

 private:
  struct Candidate {
    std::vector<Recording::Packet> packets;  // Their numbers never start again.
    std::vector<double> steps_ms;            // Between two that follow each other.
    bool has_fragments = false;
  };

  // By address, port and source.
  std::map<std::tuple<std::string, std::uint16_t, std::uint32_t>, Candidate> candidates_;
};

}  // namespace layercast::inline scenario
