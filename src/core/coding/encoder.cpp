#include "core/coding/encoder.h"

#include <algorithm>
#include <numeric>

#include "core/base/error.h"
#include "core/coding/packet.h"
#include "core/field/packet_buffer.h"

namespace layercast::inline coding {
namespace {

// Repair packets are computed this many at a time, which bounds their coefficients' memory.
constexpr std::size_t kRepairBatch = 48;

Layering layering_of(const Plan& plan) {
  Layering layering{.layers = static_cast<std::uint8_t>(plan.contents.size())};
  for (std::size_t i = 0; i < plan.contents.size(); ++i) {
    if (plan.contents[i].bytes == 0) layering.empty |= 1 << i;
  }
  return layering;
}

// Writes one layer's packets, in the order of their numbers.
class LayerEncoder {
 public:
  // `header` has all that the layer's packets share.
  LayerEncoder(const PacketHeader& header, const LayerAllocation& allocation, ByteView bytes,
               std::size_t packet_bytes)
      : header_(header),
        allocation_(allocation),
        lines_(lines_of(packet_bytes)),
        columns_(allocation.source_packets) {
    std::iota(columns_.begin(), columns_.end(), 0);
    coefficients_.take(kRepairBatch, lines_of(columns_.size()));
    for (const PacketOut source : sources_.take(columns_.size(), lines_)) {
      const std::size_t count = std::min(packet_bytes, bytes.size());
      std::copy_n(bytes.data(), count, source);
      bytes = bytes.subspan(count);
    }
  }

  // The packet's payload must be zeros.
  void write_next(std::uint32_t slot, ByteSpan packet) {
    const std::optional<std::uint32_t> source = allocation_.source_sent_as(number_);
    header_.slot = slot;
    header_.is_source = source.has_value();
    header_.index = source.value_or(number_);
    write_header(header_, packet);

    const PacketOut payload = &packet[kHeaderBytes];
    if (source) {
      std::copy_n(sources_[*source], lines_ * kCacheLine, payload);
    } else {
      draw_coefficients(header_.recipe, number_, {coefficients_[waiting_.size()], columns_.size()});
      waiting_.push_back(payload);
    }
    if (++number_ == allocation_.packets || waiting_.size() == kRepairBatch) compute_repair();
  }

 private:
  void compute_repair() {
    chosen_kernel().multiply({.outputs = waiting_,
                              .addends = waiting_.data(),
                              .rows = coefficients_.packets().data(),
                              .columns = columns_,
                              .inputs = sources_.packets().data(),
                              .lines = lines_});
    waiting_.clear();
  }

  PacketHeader header_;
  LayerAllocation allocation_;
  std::size_t lines_;
  std::vector<std::uint32_t> columns_;
  PacketBuffer sources_;
  std::uint32_t number_ = 0;
  // Repair payloads that are not computed yet, and their coefficients.
  std::vector<PacketOut> waiting_;
  PacketBuffer coefficients_;
};

}  // namespace

std::vector<LayerContent> contents_of(std::span<const Bytes> layers) {
  std::vector<LayerContent> contents;
  for (const Bytes& layer : layers) {
    contents.push_back({static_cast<std::uint32_t>(layer.size()), checksum(layer)});
  }
  return contents;
}

EncodedSegment::EncodedSegment(const Plan& plan, std::span<const Bytes> layers)
    : run_(plan.run),
      segment_(plan.segment),
      packet_bytes_(plan.packet_bytes),
      slots_(plan.allocation.schedule.size(), SlotState::kIdle),
      packets_(slots_.size() * slot_stride(packet_bytes_)) {
  ensure(is_consistent(plan) && contents_of(layers) == plan.contents);
  const std::size_t stride = slot_stride(packet_bytes_);
  PacketHeader header{
      .run = run_, .segment = segment_, .plan = digest(plan), .layering = layering_of(plan)};
  for (std::size_t i = 0; i < layers.size(); ++i) {
    const LayerAllocation& allocation = plan.allocation.layers[i];
    header.layer = i + 1;
    header.content = plan.contents[i];
    header.recipe = recipe_for(allocation.code, plan.seed, segment_, header.layer);
    LayerEncoder encoder(header, allocation, layers[i], packet_bytes_);
    for (std::uint32_t slot = 0; slot < slots_.size(); ++slot) {
      if (plan.allocation.schedule[slot] != header.layer) continue;
      slots_[slot] = SlotState::kPacket;
      encoder.write_next(slot, ByteSpan(packets_).subspan(slot * stride, stride));
    }
  }
}

ByteView EncodedSegment::packet(std::uint32_t slot) const {
  ensure(slot < slots_.size());
  if (slots_[slot] == SlotState::kIdle) return {};
  return ByteView(packets_).subspan(slot * slot_stride(packet_bytes_),
                                    kHeaderBytes + packet_bytes_);
}

SegmentAir EncodedSegment::air() const { return {run_, segment_, packet_bytes_, slots_, packets_}; }

}  // namespace layercast::inline coding
