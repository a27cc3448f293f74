#include "core/phone/segment_index.h"

#include <algorithm>
#include <ranges>
#include <tuple>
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
  places_.assign(no_slot_ + 1, Strips::kZeros);
  first_missing_ = std::ranges::find(air.slots, SlotState::kMissing) - air.slots.begin();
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
    if (description.shares_plan_with(chosen) && layer(description.layer).sources.empty()) {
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
  const std::optional<PacketHeader> header =
      parse_header(air.packets.subspan(slot * stride, kHeaderBytes + air.packet_bytes));
  if (!header) {
    ++dropped_.malformed;
  } else if (header->run != air.run) {
    ++dropped_.other_run;
  } else if (header->segment != air.segment) {
    ++dropped_.other_segment;
  } else {
    const std::uint32_t description =
        find_or_add({header->plan, header->layering, header->layer, header->mode,
                     header->packet_bytes, header->content, header->repair, header->version});
    ++votes_[description];
    entries_.push_back({description, header->role, slot, header->ends_layer});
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
  LayerIndex& index = layer(shared.layer);
  index.content = shared.content;
  index.packet_bytes = shared.packet_bytes;
  index.version = shared.version;
  index.slots.assign(indexed_.size(), 0);
  index.sources.assign(divide_up(shared.content.bytes, shared.packet_bytes), no_slot_);
  index.rows.reset(shared.repair, index.sources.size());
  index.has_copies = index.has_repeated_repairs = false;
  index.is_settled = first_missing_ == no_slot_;
  index.last_slot = 0;
  while (slots_by_mode_.size() <= shared.mode) slots_by_mode_.emplace_back(indexed_.size());

  repairs_.clear();
  index.payloads.clear();
  for (const Entry& entry : std::views::reverse(entries_)) {
    if (entry.description != description) continue;
    places_[entry.slot] = Strips::of_packet(index.payloads.size());
    index.payloads.push_back(air.payload(entry.slot));
    index.is_settled |= entry.ends_layer && entry.slot < first_missing_;
  }
  const Grouping grouping = index.grouping();
  for (const Entry& entry : entries_) {
    if (entry.description != description) continue;
    insert(indexed_, entry.slot);
    insert(index.slots, entry.slot);
    index.last_slot = std::max(index.last_slot, entry.slot);
    insert(slots_by_mode_[shared.mode], entry.slot);
    const PacketRole& role = entry.role;
    // The local rows of a lone packet are copies of it.
    const bool is_copy = role.kind == PacketKind::kLocal && grouping.size(role.group) == 1;
    if (role.kind == PacketKind::kSource || is_copy) {
      const std::uint32_t packet = is_copy ? grouping.first(role.group) : role.index;
      next_copy_[entry.slot] = std::exchange(index.sources[packet], entry.slot);
      index.has_copies |= next_copy_[entry.slot] != no_slot_;
    } else {
      repairs_.push_back(entry);
    }
  }
  index.source_places.clear();
  index.last_source_slot = 0;
  for (const std::uint32_t slot : index.sources) {
    index.source_places.push_back(places_[slot]);
    if (slot != no_slot_) index.last_source_slot = std::max(index.last_source_slot, slot);
  }
  index_repairs(index);
  if (shared.repair.weight > 0) index_xor_rows(index);
}

void SegmentIndex::index_repairs(LayerIndex& index) {
  std::ranges::sort(repairs_, {}, [](const Entry& entry) {
    return std::tuple(entry.role.kind, entry.role.group, entry.role.index, entry.slot);
  });
  index.repair_places.clear();
  index.first_xor_repair = 0;
  for (std::size_t i = 0; i < repairs_.size(); ++i) {
    const auto& [description, role, slot, ends_layer] = repairs_[i];
    if (i > 0 && role == repairs_[i - 1].role) {
      next_copy_[repairs_[i - 1].slot] = slot;
      index.has_repeated_repairs = true;
    } else {
      index.repairs.push_back(slot);
      index.repair_places.push_back(places_[slot]);
      index.rows.add(role);
      index.first_xor_repair += role.kind != PacketKind::kXor;
    }
  }
}

void SegmentIndex::index_xor_rows(LayerIndex& index) const {
  const std::uint32_t rows_in_round = index.rows.xor_rows().rows_in_round();
  index.xor_slots.clear();
  index.xor_places.clear();
  index.round_ends.clear();
  std::uint32_t end = 0;
  std::uint32_t settled = 0;
  for (std::size_t i = index.first_xor_repair; i < index.repairs.size(); ++i) {
    const std::uint32_t row = index.rows.role(i).index;
    index.xor_slots.resize(row + 1, no_slot_);
    index.xor_places.resize(row + 1, Strips::kZeros);
    index.round_ends.resize(row / rows_in_round + 1, end);
    index.xor_slots[row] = index.repairs[i];
    index.xor_places[row] = index.repair_places[i];
    index.round_ends.back() = end = std::max(end, index.repairs[i]);
    if (end < first_missing_) settled = row + 1;
  }
  index.settled_xor_rows = settled - settled % rows_in_round;
}

}  // namespace layercast::inline phone
