// What `probe send` puts in each datagram, so that any one of them tells the whole schedule.
#pragma once

#include <cstdint>
#include <optional>

#include "core/base/bytes.h"

namespace layercast::inline scenario {

// A probe's turns come evenly, from turn 0. It sends one packet in each, and none in a turn that it
// was too late for.
struct ProbeSchedule {
  std::uint64_t id = 0;
  std::uint64_t interval_ns = 0;
  std::uint64_t turns = 0;  // 0 while its end is not known.

  double interval_ms() const { return static_cast<double>(interval_ns) / 1e6; }
  bool operator==(const ProbeSchedule&) const = default;
};

struct ProbePacket {
  ProbeSchedule schedule;
  std::uint64_t turn = 0;
  std::uint64_t sent_before = 0;

  // Its numbers agree with each other, and are safe to compute with.
  bool is_sound() const;
  bool operator==(const ProbePacket&) const = default;
};

// A mark and the five numbers, each of eight bytes with the highest first. Zeros follow.
inline constexpr std::size_t kProbeHeaderBytes = 48;

Bytes probe_datagram(const ProbePacket& packet, std::size_t bytes);
// Nothing unless it is a sound one.
std::optional<ProbePacket> parse_probe_datagram(ByteView datagram);

// So many bytes from `at` on, which must be there, with the highest first.
std::uint64_t big_endian_at(ByteView bytes, std::size_t at, std::size_t count);

}  // namespace layercast::inline scenario
