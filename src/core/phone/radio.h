// One phone's only way to the air: it hands out the packets that the phone's channel let through,
// as the channel left them.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/channel/channel.h"
#include "core/coding/workbench.h"
#include "core/field/packet_buffer.h"
#include "core/phone/segment_index.h"

namespace layercast::inline phone {

class Radio {
 public:
  struct Tally {
    std::uint32_t sent = 0;
    std::uint32_t heard = 0;
    std::uint32_t duplicates = 0;
    std::uint32_t corrupted = 0;
  };

  // Keeps references to both.
  Radio(const SegmentAir& air, const SegmentIndex& index) : air_(air), index_(index) {}

  void listen(const Channel& channel, std::uint64_t seed, std::uint32_t phone);

  bool heard_any(std::span<const std::uint64_t> slots) const;

  // Takes the first copy heard of each source packet, and if any is lost, of repair packets. Valid
  // until the next call.
  HeardLayer collect(const LayerIndex& layer);

  // Counts every copy of those packets.
  void count(std::span<const std::uint32_t> first_slots, Tally& tally) const;

 private:
  std::span<const std::uint32_t> collect_sources(const LayerIndex& layer);
  // Returns how many it wrote.
  std::size_t list_unheard_first_copies(const LayerIndex& layer, std::span<std::uint32_t> packets,
                                        std::span<std::uint32_t> slots) const;
  std::span<const std::uint32_t> collect_repairs(std::span<const std::uint32_t> first_slots,
                                                 std::size_t enough);
  const BitFlip* flip_in(std::uint32_t slot) const;
  void corrupt(PacketIn& payload);

  const SegmentAir& air_;
  const SegmentIndex& index_;
  Reception reception_;
  std::vector<PacketIn> sources_;
  std::vector<PacketIn> repairs_;
  std::vector<std::uint32_t> repair_rows_;
  std::vector<std::uint32_t> lost_;
  std::vector<std::uint32_t> tried_slots_;  // For each packet that is lost so far.
  PacketBuffer corrupted_;                  // For each flip.
};

}  // namespace layercast::inline phone
