// One phone's only way to the air: it hands out the packets that the phone's channel let through,
// as the channel left them.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/channel/reception.h"
#include "core/coding/solvers/decode_context.h"
#include "core/coding/solvers/heard_rows.h"
#include "core/coding/solvers/strip_packets.h"
#include "core/field/packet_buffer.h"
#include "core/phone/bit_sorter.h"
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

  // Keeps a reference. The caller must then sort this set into the index's packet_order().
  BitSorter::Set listen(const Reception& reception);

  // Whether the channel let through a slot that is missing from the air.
  bool lacks_a_slot() const { return hears_any(index_.missing_slots()); }

  bool hears(std::uint32_t slot) const { return has_slot(heard_, slot); }
  std::size_t flips_in(const LayerIndex& layer) const;
  bool hears_any(std::span<const std::uint64_t> slots) const;
  // Whether it heard as many of the layer's packets as there are source packets. With copies, it
  // counts them all.
  bool hears_enough(const LayerIndex& layer) const;

  // The source packets of which it heard no copy. Valid until the next call.
  std::span<const std::uint32_t> find_lost(const LayerIndex& layer);
  // The rows whose first slots it heard.
  HeardRows rows_heard(const LayerIndex& layer) const {
    return HeardRows(&by_packet_[layer.repair_word]);
  }

  // Its copies of the packets that have a flipped bit, in a layer that sends none twice. Valid
  // until the next call, or that of collect().
  std::span<const OwnPacket> collect_flipped(const LayerIndex& layer);

  // The payloads of the source packets heard, and of repair packets if any are lost. Valid until
  // the next call.
  HeardLayer collect(const LayerIndex& layer);

  // Counts every copy of the layer's packets.
  Tally tally(const LayerIndex& layer) const;

 private:
  // The first copy heard of a source packet whose first slot it lost.
  struct Copy {
    std::uint32_t packet;
    std::uint32_t slot;
  };

  std::span<const std::uint32_t> find_repairs(const LayerIndex& layer, std::size_t enough);
  std::span<const std::uint32_t> find_copies(const LayerIndex& layer,
                                             std::span<std::uint32_t> lost);
  std::uint32_t best_copy(std::uint32_t slot) const;
  PacketIn receive(std::uint32_t slot, std::uint32_t bytes);
  const BitFlip* flip_in(std::uint32_t slot) const;

  const SegmentAir& air_;
  const SegmentIndex& index_;
  std::vector<std::uint64_t> heard_;      // With room for no_slot(), which is never heard.
  std::vector<std::uint64_t> by_packet_;  // Those bits in the index's order, and a word to spare.
  std::span<const BitFlip> flips_;
  std::vector<PacketIn> sources_;
  std::vector<std::uint32_t> lost_;
  std::vector<std::uint32_t> tried_slots_;  // For each packet that is lost so far.
  std::vector<Copy> copies_;
  std::size_t copy_count_ = 0;
  std::vector<PacketIn> repairs_;
  std::vector<std::uint32_t> repair_rows_;
  std::vector<OwnPacket> flipped_;
  PacketBuffer corrupted_;  // For each flip.
};

}  // namespace layercast::inline phone
