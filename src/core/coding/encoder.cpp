#include "core/coding/encoder.h"

#include <algorithm>
#include <numeric>

#include "core/base/error.h"
#include "core/coding/packet.h"
#include "core/field/packet_buffer.h"

namespace layercast::inline coding {
namespace {

// Global rows are computed this many at a time, which bounds their coefficients' memory.
constexpr std::size_t kGlobalBatch = 48;

Layering layering_of(const Plan& plan) {
  Layering layering{.layers = static_cast<std::uint8_t>(plan.contents.size())};
  for (std::size_t i = 0; i < plan.contents.size(); ++i) {
    if (plan.contents[i].bytes == 0) layering.empty |= 1 << i;
  }
  return layering;
}

// Writes one layer's packets, in the order of their slots.
class LayerEncoder {
 public:
  // `header` has all that the layer's packets share.
  LayerEncoder(const PacketHeader& header, const LayerAllocation& allocation, ByteView bytes)
      : header_(header),
        roles_(allocation.roles_on_air(header.repair.seed)),
        lines_(lines_of(header.packet_bytes)),
        columns_(allocation.source_packets) {
    std::vector<std::uint32_t> xor_rows;
    for (const PacketRole role : roles_) {
      if (role.kind == PacketKind::kXor) xor_rows.push_back(role.index);
    }
    header.repair.draw_xor(columns_.size(), xor_rows, xor_columns_);
    std::iota(columns_.begin(), columns_.end(), 0);
    while (sources_end_ > 0 && roles_[sources_end_ - 1].kind != PacketKind::kSource) --sources_end_;
    coefficients_.take(kGlobalBatch, lines_of(columns_.size()));
    sources_.cut(bytes, header.packet_bytes);
  }

  // The packet's payload must be zeros.
  void write_next(std::uint32_t slot, ByteSpan packet) {
    const PacketRole role = roles_[number_];
    header_.slot = slot;
    header_.role = role;
    header_.ends_layer = header_.version == 3 && number_ + 1 == roles_.size();
    header_.ends_sources = header_.version == 3 && number_ + 1 == sources_end_;
    write_header(header_, packet);

    const PacketOut payload = &packet[kHeaderBytes];
    if (role.kind == PacketKind::kSource) {
      std::copy_n(sources_[role.index], lines_ * kCacheLine, payload);
    } else if (role.kind == PacketKind::kXor) {
      compute_next_xor(payload);
    } else {
      header_.repair.draw(role, {coefficients_[waiting_.size()], columns_.size()});
      waiting_.push_back(payload);
    }
    if (++number_ == roles_.size() || waiting_.size() == kGlobalBatch) compute_globals();
  }

 private:
  void compute_next_xor(PacketOut payload) {
    const std::size_t weight = header_.repair.weight();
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

  PacketHeader header_;
  std::vector<PacketRole> roles_;
  std::size_t lines_;
  std::vector<std::uint32_t> columns_;
  PacketBuffer sources_;
  std::vector<std::uint32_t> xor_columns_;  // Of all XOR rows, in the order of their slots.
  std::size_t xor_rows_done_ = 0;
  std::vector<Term> terms_;
  std::uint32_t number_ = 0;
  std::uint32_t sources_end_ = roles_.size();  // No source packet has this number or more.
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
    const LayerIdentity identity{
        .header_version = header_version_for(plan.coding_version),
        .seed = seed_of_layer(plan.seed, plan.segment, layer),
        .run = plan.run,
        .segment = plan.segment,
        .layer = layer,
        .bytes = static_cast<std::uint32_t>(bytes.size()),
        .packet_bytes = plan.packet_bytes_of(plan.allocation.layers[layer - 1])};
    contents.push_back({identity.bytes, LayerChecksum(identity).of(bytes)});
  }
  return contents;
}

EncodedSegment::EncodedSegment(const Plan& plan, std::span<const Bytes> layers)
    : run_(plan.run),
      segment_(plan.segment),
      packet_bytes_(plan.packet_bytes),
      slots_(plan.allocation.schedule.size(), SlotState::kIdle),
      payload_bytes_(slots_.size()),
      packets_(slots_.size() * slot_stride(packet_bytes_)) {
  ensure(is_consistent(plan) && contents_of(plan, layers) == plan.contents);
  const std::size_t stride = slot_stride(packet_bytes_);
  PacketHeader header{
      .run = run_, .segment = segment_, .plan = digest(plan), .layering = layering_of(plan)};
  header.version = header_version_for(plan.coding_version);
  for (std::size_t i = 0; i < layers.size(); ++i) {
    const LayerAllocation& allocation = plan.allocation.layers[i];
    header.layer = i + 1;
    header.mode = allocation.mode;
    header.packet_bytes = plan.packet_bytes_of(allocation);
    header.content = plan.contents[i];
    header.repair = repair_parameters(allocation.code, plan.seed, segment_, header.layer);
    LayerEncoder encoder(header, allocation, layers[i]);
    for (std::uint32_t slot = 0; slot < slots_.size(); ++slot) {
      if (plan.allocation.schedule[slot] != header.layer) continue;
      slots_[slot] = SlotState::kPacket;
      payload_bytes_[slot] = header.packet_bytes;
      encoder.write_next(slot, ByteSpan(packets_).subspan(slot * stride, stride));
    }
  }
}

ByteView EncodedSegment::packet(std::uint32_t slot) const {
  ensure(slot < slots_.size());
  if (slots_[slot] == SlotState::kIdle) return {};
  return ByteView(packets_).subspan(slot * slot_stride(packet_bytes_),
                                    kHeaderBytes + payload_bytes_[slot]);
}

SegmentAir EncodedSegment::air() const { return {run_, segment_, packet_bytes_, slots_, packets_}; }

}  // namespace layercast::inline coding
