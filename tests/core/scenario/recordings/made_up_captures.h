// The bytes of captures, and what is read in them.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/base/bytes.h"
#include "core/scenario/recordings/recorded_spots.h"

namespace layercast::made_up {

// The highest byte comes first, which a capture's mark allows.
inline std::string number(std::uint64_t value, int bytes) {
  std::string text;
  while (bytes-- > 0) text += static_cast<char>(value >> (8 * bytes));
  return text;
}

inline std::string udp(const std::string& payload) {
  return number(5004, 4) + number(8 + payload.size(), 2) + number(0, 2) + payload;
}

inline std::string ipv4(const std::string& payload, std::uint16_t fragment = 0,
                        std::uint32_t to = 0xef010101) {
  return number(0x45000000, 4) + number(fragment, 4) + number(0x01110000, 4) +
         number(0x0a000001, 4) + number(to, 4) + udp(payload);
}

inline std::string ipv6(const std::string& payload) {
  return number(0x6000000000001101, 8) + std::string(32, '\1') + udp(payload);
}

inline std::string rtp(std::uint64_t sequence, std::uint32_t source = 1, std::uint64_t stamp = 0) {
  return number(0x8021, 2) + number(sequence, 2) + number(stamp, 4) + number(source, 4);
}

struct Frame {
  std::string bytes;
  std::uint32_t interface = 0;  // Of two.
  bool is_outgoing = false;
};

using Frames = std::multimap<std::uint64_t, Frame>;  // By their microseconds.

inline std::string pcap(const Frames& frames, int link = 101) {
  std::string bytes =
      number(0xa1b2c3d400020004, 8) + number(0, 8) + number(65535, 4) + number(link, 4);
  for (const auto& [us, frame] : frames) {
    bytes += number(1'800'000'000 + us / 1'000'000, 4) + number(us % 1'000'000, 4) +
             number(frame.bytes.size(), 4) + number(frame.bytes.size(), 4) + frame.bytes;
  }
  return bytes;
}

// As tcpdump -i any writes it.
inline std::string cooked_pcap(const Frames& plain) {
  Frames frames = plain;
  for (auto& entry : frames) {
    Frame& frame = entry.second;
    frame.bytes = number(0x08000000, 4) + number(frame.interface + 1, 4) + number(1, 2) +
                  number(frame.is_outgoing ? 4 : 2, 1) + std::string(9, '\0') + frame.bytes;
  }
  return pcap(frames, 276);
}

inline std::string pcapng(const Frames& frames) {
  const auto padded = [](std::string body) {
    body.resize(round_up(body.size(), 4));
    return body;
  };
  const auto block = [](std::uint32_t type, const std::string& body) {
    return number(type, 4) + number(body.size() + 12, 4) + body + number(body.size() + 12, 4);
  };
  const std::string interface = block(1, number(228, 2) + number(65535, 6));
  std::string bytes =
      block(0x0a0d0d0a, number(0x1a2b3c4d00010000, 8) + number(~0ULL, 8)) + interface + interface;
  for (const auto& [us, frame] : frames) {
    bytes +=
        block(6, number(frame.interface, 4) + number(us, 8) + number(frame.bytes.size(), 4) +
                     number(frame.bytes.size(), 4) + padded(frame.bytes) + number(0x00020004, 4) +
                     number(frame.is_outgoing ? 2 : 1, 4) + number(0, 4));
  }
  return bytes;
}

// They are named seat, seat+, seat++ and so on.
inline RecordedSpots spots_in(const std::vector<std::string>& files, bool are_joined = false) {
  std::vector<std::string> names{"seat"};
  while (names.size() < files.size()) names.push_back(names.back() + "+");
  return read_recordings(names, are_joined, [&](const std::string& name) {
    return files[name.size() - names.front().size()];
  });
}

}  // namespace layercast::made_up
