#include "core/phone/segment_index.h"

#include <algorithm>
#include <utility>

namespace layercast::inline phone {
namespace {

// Headers lie a packet apart, too far for the CPU to fetch them ahead by itself.
constexpr std::uint32_t kSlotsAhead = 8;

void insert(std::vector<std::uint64_t>& slots, std::uint32_t slot) {
  slots[slot / 64] |= std::uint64_t{1} << (slot % 64);
}

}  // namespace

void SegmentIndex::read(const SegmentAir& air) {
  no_slot_ = air.slots.size();
  next_copy_.assign(no_slot_ + 1, no_slot_);
  source_in_.resize(no_slot_);
  indexed_.assign(divide_up(no_slot_, 64), 0);
  missing_.assign(indexed_.size(), 0);
  layering_ = {};
  dropped_ = {};
  descriptions_.clear();
  votes_.clear();
  entries_.clear();
  entries_.reserve(no_slot_);
  for (std::uint32_t slot = 0; slot < no_slot_; ++slot) read_header(air, slot);
  if (entries_.empty()) return;

  std::ranges::reverse(entries_);  // Copies are chained from the last to the first.
  const Description& chosen = most_named_plan();
  layering_ = chosen.layering;
  layers_.resize(layering_.layers);
  for (LayerIndex& layer : layers_) {
    layer.sources.clear();
    layer.repairs.clear();
  }
  for (std::uint32_t i = 0; i < descriptions_.size(); ++i) {
    const Description& description = descriptions_[i];
    if (description.shares_plan_with(chosen) && layer(description.layer).sources.empty()) {
      index_layer(i, air.packet_bytes);
    } else {
      dropped_.other_plan += votes_[i];
    }
  }
}

void SegmentIndex::read_header(const SegmentAir& air, std::uint32_t slot) {
  const SlotState state = air.slots[slot];
  if (state == SlotState::kMissing) insert(missing_, slot);
  if (state != SlotState::kPacket) return;

  const std::size_t stride = slot_stride(air.packet_bytes);
  __builtin_prefetch(&air.packets[std::min(slot + kSlotsAhead, no_slot_ - 1) * stride]);
  const std::optional<PacketHeader> header = parse_header(
      air.packets.subspan(slot * stride, kHeaderBytes + air.packet_bytes), air.packet_bytes);
  if (!header) {
    ++dropped_.malformed;
  } else if (header->run != air.run) {
    ++dropped_.other_run;
  } else if (header->segment != air.segment) {
    ++dropped_.other_segment;
  } else {
    const std::uint32_t description = find_or_add(
        {header->plan, header->layering, header->layer, header->content, header->recipe});
    ++votes_[description];
    entries_.push_back({description, header->index, slot, header->is_source});
  }
}

std::uint32_t SegmentIndex::find_or_add(const Description& description) {
  const std::size_t found = std::ranges::find(descriptions_, description) - descriptions_.begin();
  if (found == descriptions_.size()) {
    descriptions_.push_back(description);
    votes_.push_back(0);
  }
  return found;
}

const SegmentIndex::Description& SegmentIndex::most_named_plan() const {
  return *std::ranges::max_element(descriptions_, {}, [&](const Description& candidate) {
    std::uint32_t votes = 0;
    for (std::size_t i = 0; i < descriptions_.size(); ++i) {
      if (descriptions_[i].shares_plan_with(candidate)) votes += votes_[i];
    }
    return votes;
  });
}

void SegmentIndex::index_layer(std::uint32_t description, std::uint32_t packet_bytes) {
  const Description& shared = descriptions_[description];
  LayerIndex& index = layer(shared.layer);
  index.content = shared.content;
  index.sources.assign(divide_up(shared.content.bytes, packet_bytes), no_slot_);
  index.rows.reset(shared.recipe, index.sources.size());

  repairs_.clear();
  for (const Entry& entry : entries_) {
    if (entry.description != description) continue;
    insert(indexed_, entry.slot);
    if (entry.is_source) {
      next_copy_[entry.slot] = std::exchange(index.sources[entry.index], entry.slot);
    } else {
      repairs_.push_back(entry);
    }
  }
  index_first_copies(index);

  std::ranges::sort(repairs_, {}, [](const Entry& e) { return std::pair(e.index, e.slot); });
  for (std::size_t i = 0; i < repairs_.size(); ++i) {
    if (i > 0 && repairs_[i].index == repairs_[i - 1].index) {
      next_copy_[repairs_[i - 1].slot] = repairs_[i].slot;
    } else {
      index.repairs.push_back(repairs_[i].slot);
      index.rows.add(repairs_[i].index);
    }
  }
}

void SegmentIndex::index_first_copies(LayerIndex& index) {
  index.first_copies.assign(indexed_.size(), 0);
  index.unsent.clear();
  for (std::uint32_t packet = 0; packet < index.sources.size(); ++packet) {
    if (const std::uint32_t slot = index.sources[packet]; slot == no_slot_) {
      index.unsent.push_back(packet);
    } else {
      insert(index.first_copies, slot);
      source_in_[slot] = packet;
    }
  }
}

}  // namespace layercast::inline phone
