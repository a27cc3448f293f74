// One segment as it stands in memory after the air: what phones listen to.
#pragma once

#include <cstdint>
#include <span>

#include "core/base/bytes.h"
#include "core/coding/plan.h"

namespace layercast::inline coding {

// A packet is this many bytes of header, then its payload.
inline constexpr std::size_t kHeaderBytes = 64;

// The room that a slot takes in memory. Every payload starts on a cache line.
constexpr std::size_t slot_stride(std::size_t packet_bytes) {
  return round_up(kHeaderBytes + packet_bytes, kCacheLine);
}

enum class SlotState : std::uint8_t {
  kMissing,  // The simulator never delivered it, which is no radio loss.
  kIdle,
  kPacket,
};

struct SegmentAir {
  RunId run = 0;
  std::uint32_t segment = 0;
  std::uint32_t packet_bytes = 0;  // The largest payload. Anything may follow a shorter one.
  std::span<const SlotState> slots;
  // Starts on a cache line. Slot i's packet is at i * slot_stride(packet_bytes).
  ByteView packets;

  const std::uint8_t* payload(std::uint32_t slot) const {
    return packets.data() + slot * slot_stride(packet_bytes) + kHeaderBytes;
  }
};

}  // namespace layercast::inline coding
