#include "core/scenario/recordings/probe_packet.h"

#include "core/scenario/limits.h"

namespace layercast::inline scenario {
namespace {

constexpr std::string_view kMark = "LCPROBE1";

}  // namespace

bool ProbePacket::is_sound() const {
  constexpr std::uint64_t kMostTurns = std::uint64_t{1} << 48;
  return schedule.interval_ms() >= kMinIntervalMs && schedule.interval_ms() <= kMaxIntervalMs &&
         schedule.turns <= kMostTurns &&
         turn < (schedule.turns > 0 ? schedule.turns : kMostTurns) && sent_before <= turn;
}

Bytes probe_datagram(const ProbePacket& packet, std::size_t bytes) {
  Bytes datagram(kMark.begin(), kMark.end());
  const ProbeSchedule& schedule = packet.schedule;
  for (const std::uint64_t number :
       {schedule.id, schedule.interval_ns, schedule.turns, packet.turn, packet.sent_before}) {
    for (int shift = 56; shift >= 0; shift -= 8)
      datagram.push_back(static_cast<std::uint8_t>(number >> shift));
  }
  datagram.resize(bytes);
  return datagram;
}

std::optional<ProbePacket> parse_probe_datagram(ByteView datagram) {
  if (datagram.size() < kProbeHeaderBytes || !as_text(datagram).starts_with(kMark))
    return std::nullopt;
  const auto number = [&](std::size_t index) { return big_endian_at(datagram, 8 * index, 8); };
  const ProbePacket packet{{number(1), number(2), number(3)}, number(4), number(5)};
  return packet.is_sound() ? std::optional(packet) : std::nullopt;
}

std::uint64_t big_endian_at(ByteView bytes, std::size_t at, std::size_t count) {
  std::uint64_t number = 0;
  for (const std::uint8_t byte : bytes.subspan(at, count)) number = number << 8 | byte;
  return number;
}

}  // namespace layercast::inline scenario
