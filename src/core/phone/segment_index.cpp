#include "core/phone/segment_index.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "core/channel/slot_bits.h"

namespace layercast::inline phone {
namespace {

// Headers lie a packet apart, too far for the CPU to fetch them ahead by itself.
constexpr std::uint32_t kSlotsAhead = 8;

void insert(std::vector<std::uint64_t>& slots, std::uint32_t slot) {
  slots[slot / 64] |= std::uint64_t{1} << (slot % 64);
}

std::optional<std::uint32_t> source_in(PacketRole role, const RepairParameters& repair,
                                       std::uint32_t sources) {
  if (role.kind == PacketKind::kSource) return role.index;
  const auto* grouped = std::get_if<GroupedRows>(&repair.rows);
  return grouped != nullptr ? grouped->source_copied_by(role, sources) : std::nullopt;
}

}  // namespace

void SegmentIndex::read(const SegmentAir& air) {
  no_slot_ = air.slots.size();
  next_copy_.assign(no_slot_ + 1, no_slot_);
  packet_order_.clear();
  slots_by_mode_.clear();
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
    if (description.shares_plan_with(chosen) && layer(description.identity.layer).sources.empty()) {
      index_layer(i, air);
    } else {
      dropped_.other_plan += votes_[i];
    }
  }
}

void SegmentIndex::free_scratch() {
  entries_ = std::vector<Entry>();
  repairs_ = std::vector<Entry>();
}

void SegmentIndex::read_header(const SegmentAir& air, std::uint32_t slot) {
  const SlotState state = air.slots[slot];
  if (state == SlotState::kMissing) insert(missing_, slot);
  if (state != SlotState::kPacket) return;

  const std::size_t stride = slot_stride(air.packet_bytes);
  __builtin_prefetch(&air.packets[std::min(slot + kSlotsAhead, no_slot_ - 1) * stride]);
  const std::optional<LabelledHeader> head =
      parse_labelled_header(air.packets.subspan(slot * stride, slot_bytes(air.packet_bytes)));
  if (!head) {
    ++dropped_.malformed;
  } else if (head->label.run != air.run) {
    ++dropped_.other_run;
  } else if (const PacketHeader& header = head->header; header.segment != air.segment) {
    ++dropped_.other_segment;
  } else {
    const std::uint32_t description = find_or_add(
        {header.plan_tag, header.layering, head->label.mode, head->identity(), header.rows});
    ++votes_[description];
    entries_.push_back({description, header.role, slot});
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

void SegmentIndex::index_layer(std::uint32_t description, const SegmentAir& air) {
  const Description& shared = descriptions_[description];
  const LayerIdentity& identity = shared.identity;
  const RepairParameters repair{identity.seed, shared.rows};
  LayerIndex& index = layer(identity.layer);
  index.packet_bytes = identity.packet_bytes;
  index.payload_bytes = identity.payload_bytes();
  index.checksum = LayerChecksum(identity);
  index.slots.assign(indexed_.size(), 0);
  index.sources.assign(identity.source_packets, no_slot_);
  index.rows.reset(repair, index.sources.size());
  index.has_copies = false;
  while (slots_by_mode_.size() <= shared.mode) slots_by_mode_.emplace_back(indexed_.size());

  repairs_.clear();
  for (const Entry& entry : entries_) {
    if (entry.description != description) continue;
    insert(indexed_, entry.slot);
    insert(index.slots, entry.slot);
    insert(slots_by_mode_[shared.mode], entry.slot);
    if (const auto source = source_in(entry.role, repair, index.sources.size())) {
      next_copy_[entry.slot] = std::exchange(index.sources[*source], entry.slot);
      index.has_copies |= next_copy_[entry.slot] != no_slot_;
    } else {
      repairs_.push_back(entry);
    }
  }
  index_repairs(index);
  index.source_word = add_to_order(index.sources);
  index.repair_word = add_to_order(index.repairs);
  if (repair.weight() > 0) find_payloads(index, air);
}

std::uint32_t SegmentIndex::add_to_order(std::span<const std::uint32_t> slots) {
  const std::size_t word = packet_order_.size() / kWordSlots;
  packet_order_.insert(packet_order_.end(), slots.begin(), slots.end());
  packet_order_.resize(round_up(packet_order_.size(), kWordSlots), no_slot_);
  return word;
}

void SegmentIndex::index_repairs(LayerIndex& index) {
  std::ranges::sort(repairs_, {},
                    [](const Entry& entry) { return std::pair(entry.role, entry.slot); });
  drop_repeated_repairs(index);
  // A phone takes the XOR rows of rounds as they came.
  if (std::holds_alternative<RoundRows>(index.rows.parameters().rows)) {
    const auto is_xor = [](const Entry& entry) { return entry.role.kind == PacketKind::kXor; };
    std::ranges::sort(std::ranges::find_if(repairs_, is_xor), repairs_.end(), {}, &Entry::slot);
  }
  for (const Entry& entry : repairs_) {
    index.repairs.push_back(entry.slot);
    index.rows.add(entry.role);
  }
}

void SegmentIndex::find_payloads(LayerIndex& index, const SegmentAir& air) const {
  const auto find = [&](std::span<const std::uint32_t> slots, std::vector<PacketIn>& payloads) {
    payloads.resize(slots.size());
    std::ranges::transform(slots, payloads.begin(), [&](std::uint32_t slot) {
      return slot == no_slot_ ? nullptr : air.payload(slot);
    });
  };
  find(index.sources, index.source_payloads);
  find(index.repairs, index.repair_payloads);
}

// Chains the further slots of a repair packet to its first.
void SegmentIndex::drop_repeated_repairs(LayerIndex& index) {
  for (std::size_t i = 1; i < repairs_.size(); ++i) {
    if (repairs_[i].role == repairs_[i - 1].role)
      next_copy_[repairs_[i - 1].slot] = repairs_[i].slot;
  }
  const auto end = std::unique(repairs_.begin(), repairs_.end(),
                               [](const Entry& a, const Entry& b) { return a.role == b.role; });
  index.has_repeated_repairs = end != repairs_.end();
  repairs_.erase(end, repairs_.end());
}

}  // namespace layercast::inline phone
