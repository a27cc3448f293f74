// One segment as it stands in memory after the air: what phones listen to.
#pragma once

#include <cstdint>
#include <span>

#include "core/base/bytes.h"
#include "core/coding/header/sizes.h"
#include "core/coding/plan.h"

namespace layercast::inline coding {

// In the feed and in memory, a packet's label and header come before its payload (header/label.h).
inline constexpr std::size_t kSlotHeadBytes = kCacheLine;

// What is on air of such a packet.
inline ByteView without_label(ByteView packet) {
  return packet.subspan(kSlotHeadBytes - kPacketHeaderBytes);
}

// The most that it takes with so many bytes of video.
constexpr std::size_t slot_bytes(std::size_t packet_bytes) {
  return kSlotHeadBytes + payload_bytes(packet_bytes, 1);
}

// The room that a slot takes in memory. Every payload starts on a cache line.
constexpr std::size_t slot_stride(std::size_t packet_bytes) {
  return round_up(slot_bytes(packet_bytes), kCacheLine);
}

enum class SlotState : std::uint8_t {
  kMissing,  // The simulator never delivered it, which is no radio loss.
  kIdle,
  kPacket,
};

struct SegmentAir {
  RunId run = 0;
  std::uint32_t segment = 0;
  std::uint32_t packet_bytes = 0;  // The most video in a packet. Anything may follow a payload.
  std::span<const SlotState> slots;
  // Starts on a cache line. Slot i's packet is at i * slot_stride(packet_bytes).
  ByteView packets;

  const std::uint8_t* payload(std::uint32_t slot) const {
    return packets.data() + slot * slot_stride(packet_bytes) + kSlotHeadBytes;
  }
};

}  // namespace layercast::inline coding
