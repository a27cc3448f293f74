// One phone's only way to the air: it hands out the packets that the phone's channel let through,
// as the channel left them.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/channel/reception.h"
#include "core/coding/solvers/decode_context.h"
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

  // Keeps a reference.
  void listen(const Reception& reception);

  // Whether the channel let through a slot that is missing from the air.
  bool lacks_a_slot() const { return first_lacking_ != index_.no_slot(); }
  // From now on, hears nothing after the first such slot.
  void stop_at_first_lacking();

  bool hears_any(std::span<const std::uint64_t> slots) const;
  std::uint32_t count_heard(std::span<const std::uint64_t> slots) const;

  // Takes the first copy heard of each source packet, the first local rows heard of each group that
  // lost some, and global rows if those are too few. Valid until the next call.
  HeardLayer collect(const LayerIndex& layer);
  // The latest slot of the source packets and local rows that it took.
  std::uint32_t last_taken() const { return last_taken_; }

  // Counts every copy of the layer's packets.
  Tally tally(const LayerIndex& layer) const;

 private:
  std::span<const std::uint32_t> collect_sources(const LayerIndex& layer);
  std::span<const std::uint32_t> collect_copies(const LayerIndex& layer,
                                                std::span<std::uint32_t> lost);
  std::span<const std::uint32_t> collect_globals(const LayerIndex& layer, std::size_t enough);
  const BitFlip* flip_in(std::uint32_t slot) const;
  void corrupt(PacketIn& payload, std::uint32_t bytes);

  const SegmentAir& air_;
  const SegmentIndex& index_;
  std::vector<std::uint64_t> heard_;  // With room for no_slot(), which is never heard.
  std::span<const BitFlip> flips_;
  std::uint32_t first_lacking_ = 0;
  std::uint32_t last_taken_ = 0;
  std::vector<PacketIn> sources_;
  std::vector<std::uint32_t> lost_;
  std::vector<std::uint32_t> tried_slots_;  // For each packet that is lost so far.
  std::vector<PacketIn> repairs_;
  std::vector<std::uint32_t> repair_rows_;
  PacketBuffer corrupted_;  // For each flip.
};

}  // namespace layercast::inline phone
