#include "core/coding/encoder.h"

#include <algorithm>
#include <numeric>

#include "core/base/error.h"
#include "core/coding/header/label.h"
#include "core/field/packet_buffer.h"

namespace layercast::inline coding {
namespace {

// Global rows are computed this many at a time, which bounds their coefficients' memory.
constexpr std::size_t kGlobalBatch = 48;

LayerIdentity identity_of(const Plan& plan, std::uint32_t layer, std::size_t bytes) {
  const std::uint32_t packet_bytes = plan.packet_bytes_of(plan.allocation.layers[layer - 1]);
  return {.header_version = header_version_for(plan.coding_version),
          .seed = seed_of_layer(plan.seed, plan.segment, layer),
          .run = plan.run,
          .segment = plan.segment,
          .layer = layer,
          .source_packets = static_cast<std::uint32_t>(divide_up(bytes, packet_bytes)),
          .packet_bytes = packet_bytes};
}

std::size_t longest_of(std::span<const Bytes> appendices) {
  std::size_t longest = 0;
  for (const Bytes& appendix : appendices) longest = std::max(longest, appendix.size());
  return longest;
}

// Writes one layer's packets, in the order of their slots.
class LayerEncoder {
 public:
  LayerEncoder(const Plan& plan, PlanDigest digest, std::uint32_t layer, ByteView bytes,
               ByteView appendix)
      : budget_(plan.allocation.schedule.size()) {
    const LayerAllocation& allocation = plan.allocation.layers[layer - 1];
    const LayerIdentity identity = identity_of(plan, layer, bytes.size());
    head_.header = header_of(plan, digest, layer);
    head_.label = {.version = static_cast<std::uint8_t>(identity.header_version),
                   .run = plan.run,
                   .seed = identity.seed,
                   .mode = allocation.mode,
                   .payload_bytes = identity.payload_bytes(),
                   .plan = digest};
    head_.label.payload_bytes += share_bytes(appendix.size(), identity.source_packets);
    lines_ = lines_of(payload_bytes());
    sources_.cut(bytes, identity.packet_bytes, payload_bytes());
    if (has_trailer(identity.header_version)) {
      write_shares(trailer_of(plan.contents[layer - 1]), sources_.packets(), identity.packet_bytes);
    } else {
      head_.stored_content = plan.contents[layer - 1];
    }
    write_shares(appendix, sources_.packets(), identity.payload_bytes());
    prepare_rows(allocation);
  }

  std::uint32_t payload_bytes() const { return head_.label.payload_bytes; }

  // The packet's payload must be zeros.
  void write_next(std::uint32_t slot, ByteSpan packet) {
    const PacketRole role = roles_[number_];
    head_.label.slot = slot;
    head_.header.phase = phase_of(slot, budget_);
    head_.header.role = role;
    head_.ends_layer = head_.label.version == 3 && number_ + 1 == roles_.size();
    head_.ends_sources = head_.label.version == 3 && number_ + 1 == sources_end_;
    write_labelled_header(head_, packet);

    const PacketOut payload = &packet[kSlotHeadBytes];
    if (role.kind == PacketKind::kSource) {
      std::copy_n(sources_[role.index], lines_ * kCacheLine, payload);
    } else if (role.kind == PacketKind::kXor) {
      compute_next_xor(payload);
    } else {
      repair_.draw(role, {coefficients_[waiting_.size()], columns_.size()});
      waiting_.push_back(payload);
    }
    if (++number_ == roles_.size() || waiting_.size() == kGlobalBatch) compute_globals();
  }

 private:
  void prepare_rows(const LayerAllocation& allocation) {
    repair_ = head_.repair();
    roles_ = allocation.roles_on_air(repair_.seed);
    columns_.resize(allocation.source_packets);
    std::iota(columns_.begin(), columns_.end(), 0);
    std::vector<std::uint32_t> xor_rows;
    for (std::uint32_t number = 0; number < roles_.size(); ++number) {
      if (roles_[number].kind == PacketKind::kXor) xor_rows.push_back(roles_[number].index);
      if (roles_[number].kind == PacketKind::kSource) sources_end_ = number + 1;
    }
    repair_.draw_xor(columns_.size(), xor_rows, xor_columns_);
    coefficients_.take(kGlobalBatch, lines_of(columns_.size()));
  }

  void compute_next_xor(PacketOut payload) {
    const std::size_t weight = repair_.weight();
    terms_.clear();
    for (const std::uint32_t column :
         std::span(xor_columns_).subspan(xor_rows_done_++ * weight, weight)) {
      if (column < columns_.size()) terms_.push_back({sources_[column], 1});
    }
    chosen_kernel().add(payload, terms_, lines_);
  }

  void compute_globals() {
    chosen_kernel().multiply({.outputs = waiting_,
                              .addends = waiting_.data(),
                              .rows = coefficients_.packets().data(),
                              .columns = columns_,
                              .inputs = sources_.packets().data(),
                              .lines = lines_});
    waiting_.clear();
  }

  std::uint32_t budget_;
  LabelledHeader head_;
  RepairParameters repair_;
  std::vector<PacketRole> roles_;
  std::size_t lines_ = 0;
  std::vector<std::uint32_t> columns_;
  PacketBuffer sources_;
  std::vector<std::uint32_t> xor_columns_;  // Of all XOR rows, in the order of their slots.
  std::size_t xor_rows_done_ = 0;
  std::vector<Term> terms_;
  std::uint32_t number_ = 0;
  std::uint32_t sources_end_ = 0;  // No source packet has this number or more.
  // Global rows that are not computed yet, and their coefficients.
  std::vector<PacketOut> waiting_;
  PacketBuffer coefficients_;
};

}  // namespace

std::vector<LayerContent> contents_of(const Plan& plan, std::span<const Bytes> layers) {
  ensure(layers.size() == plan.allocation.layers.size());
  std::vector<LayerContent> contents;
  for (std::uint32_t layer = 1; layer <= layers.size(); ++layer) {
    const Bytes& bytes = layers[layer - 1];
    contents.push_back({static_cast<std::uint32_t>(bytes.size()),
                        LayerChecksum(identity_of(plan, layer, bytes.size())).of(bytes)});
  }
  return contents;
}

EncodedSegment::EncodedSegment(const Plan& plan, std::span<const Bytes> layers,
                               std::span<const Bytes> appendices)
    : run_(plan.run),
      segment_(plan.segment),
      packet_bytes_(plan.packet_bytes + longest_of(appendices)),
      slots_(plan.allocation.schedule.size(), SlotState::kIdle),
      payload_bytes_(slots_.size()),
      packets_(slots_.size() * slot_stride(packet_bytes_)) {
  ensure(is_consistent(plan) && contents_of(plan, layers) == plan.contents);
  ensure(appendices.empty() || appendices.size() == layers.size());
  const std::size_t stride = slot_stride(packet_bytes_);
  const PlanDigest its_digest = digest(plan);
  for (std::uint32_t layer = 1; layer <= layers.size(); ++layer) {
    LayerEncoder encoder(plan, its_digest, layer, layers[layer - 1],
                         appendices.empty() ? ByteView() : appendices[layer - 1]);
    for (std::uint32_t slot = 0; slot < slots_.size(); ++slot) {
      if (plan.allocation.schedule[slot] != layer) continue;
      slots_[slot] = SlotState::kPacket;
      payload_bytes_[slot] = encoder.payload_bytes();
      encoder.write_next(slot, ByteSpan(packets_).subspan(slot * stride, stride));
    }
  }
}

ByteView EncodedSegment::packet(std::uint32_t slot) const {
  ensure(slot < slots_.size());
  if (slots_[slot] == SlotState::kIdle) return {};
  return ByteView(packets_).subspan(slot * slot_stride(packet_bytes_),
                                    kSlotHeadBytes + payload_bytes_[slot]);
}

SegmentAir EncodedSegment::air() const { return {run_, segment_, packet_bytes_, slots_, packets_}; }

}  // namespace layercast::inline coding
