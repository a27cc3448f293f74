// What a packet takes on an IP network, whose MTU is 1,500 bytes.
#pragma once

#include <cstddef>

#include "core/base/bytes.h"

namespace layercast::inline scenario {

inline constexpr std::size_t kUdpBytes = 8;
inline constexpr std::size_t kIpv4Bytes = 20;
inline constexpr std::size_t kMtuBytes = 1500;
// Of a datagram with its UDP header.
inline constexpr std::size_t kBytesInFragment = kMtuBytes - kIpv4Bytes;

constexpr std::size_t ip_fragments(std::size_t datagram) {
  return divide_up(kUdpBytes + datagram, kBytesInFragment);
}

constexpr std::size_t wire_bytes(std::size_t datagram) {
  return datagram + kUdpBytes + ip_fragments(datagram) * kIpv4Bytes;
}

}  // namespace layercast::inline scenario
