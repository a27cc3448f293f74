#include <fmt/core.h>

#include <algorithm>

#include "core/api/segment_packets.h"
#include "core/coding/chunked_layer.h"
#include "core/scenario/chunks.h"
#include "layercast/encoder.h"

namespace layercast::inline api {

struct ChunkEncoder::State {
  State(PacketEncoder its_encoder, std::uint32_t segment) : encoder(std::move(its_encoder)) {
    if (!scenario.video.comes_in_chunks())
      throw std::invalid_argument("the scenario has no video.chunk_ms");
    broadcast.check_number(segment);
    std::vector<Bytes> blanks;
    for (const std::uint32_t bytes : coded_sizes(scenario, segment)) blanks.emplace_back(bytes);
    plan = plan_of(broadcast.planner, run_of(encoder.announcement_), segment, blanks,
                   encoder.oversize_);
    its_digest = digest(plan);
    layers.resize(blanks.size());
    sent.resize(blanks.size());
  }

  // Each chunk that is still to come may need its length.
  std::uint32_t room_in(std::size_t layer) const {
    const std::size_t taken = layers[layer].size() + chunks_left * kChunkLengthBytes;
    return plan.contents[layer].bytes - std::min<std::size_t>(taken, plan.contents[layer].bytes);
  }

  std::uint32_t next_chunk_ms() const {
    return (chunks_of(scenario) - chunks_left + 1) * scenario.video.chunk_ms;
  }

  // One past the last slot that goes on air between the next chunk and the one after it.
  std::uint32_t end_of_next_slots() const {
    const Timeline& timeline = broadcast.timeline;
    std::uint32_t end = next_slot;
    while (end < timeline.early_slots() &&
           timeline.block_slot_ms(end) < next_chunk_ms() + scenario.video.chunk_ms) {
      ++end;
    }
    return end;
  }

  std::size_t bytes_sent_before(std::uint32_t end, std::size_t layer) const {
    const std::span slots = std::span(plan.allocation.schedule).first(end);
    return std::ranges::count(slots, layer + 1) *
           plan.packet_bytes_of(plan.allocation.layers[layer]);
  }

  void take(std::span<const Bytes> chunk) {
    check_layers(broadcast.planner, plan.segment, chunk);
    for (std::size_t layer = 0; layer < chunk.size(); ++layer) {
      if (cut[layer] || chunk[layer].size() <= room_in(layer)) continue;
      if (encoder.oversize_ == Oversize::kThrow) {
        throw BudgetTooSmall(
            fmt::format("layer {} of segment {} has room for {} more bytes, not {}", layer + 1,
                        plan.segment, room_in(layer), chunk[layer].size()));
      }
      cut.set(layer);
    }
    for (std::size_t layer = 0; layer < chunk.size(); ++layer) {
      if (!cut[layer]) append_chunk(layers[layer], chunk[layer]);
      if (!chunk[layer].empty()) has_video.set(layer);
    }
  }

  // Its shares of the trailer and of a layer's signature are zeros, as LayerSupply sees to.
  Bytes next_source_packet(std::size_t layer) {
    const LayerAllocation& allocation = plan.allocation.layers[layer];
    const std::size_t video = plan.packet_bytes_of(allocation);
    const std::uint32_t number = sent[layer]++;
    PacketHeader header = header_of(plan, its_digest, layer + 1);
    header.role = {PacketKind::kSource, number};
    header.phase = phase_of(next_slot, broadcast.timeline.slots());
    const Signing signing = signing_of(encoder.announcement_);
    Bytes packet(datagram_bytes(video, allocation.source_packets, signing) -
                 (signing == Signing::kPacket ? kSignatureBytes : 0));
    write_header(header, packet);
    pad_to(layers[layer], (number + 1) * video);
    std::copy_n(&layers[layer][number * video], video, &packet[kPacketHeaderBytes]);
    return packet;
  }

  const PacketEncoder encoder;
  const BroadcastPlan::State& broadcast = *encoder.plan_.state_;
  const Scenario& scenario = broadcast.planner.scenario();
  Plan plan;
  PlanDigest its_digest = 0;
  // As they are coded, so far.
  std::vector<Bytes> layers;
  // Each layer's packets so far.
  std::vector<std::uint32_t> sent;
  LayerSet has_video;
  LayerSet cut;
  // With the last.
  std::uint32_t chunks_left = scenario.video.comes_in_chunks() ? chunks_of(scenario) : 0;
  std::uint32_t next_slot = 0;
};

ChunkEncoder::ChunkEncoder(PacketEncoder encoder, std::uint32_t segment)
    : state_(std::make_unique<State>(std::move(encoder), segment)) {}

ChunkEncoder::ChunkEncoder(ChunkEncoder&&) noexcept = default;
ChunkEncoder& ChunkEncoder::operator=(ChunkEncoder&&) noexcept = default;
ChunkEncoder::~ChunkEncoder() = default;

std::uint64_t ChunkEncoder::plan() const { return state_->its_digest; }

std::optional<std::chrono::nanoseconds> ChunkEncoder::next_due() const {
  if (state_->chunks_left <= 1) return std::nullopt;
  return state_->scenario.start_of(state_->plan.segment) +
         std::chrono::milliseconds(state_->next_chunk_ms());
}

std::vector<std::uint32_t> ChunkEncoder::room() const {
  std::vector<std::uint32_t> bytes;
  while (bytes.size() < state_->layers.size()) bytes.push_back(state_->room_in(bytes.size()));
  return bytes;
}

std::vector<std::uint32_t> ChunkEncoder::wanted() const {
  const std::uint32_t end = state_->end_of_next_slots();
  std::vector<std::uint32_t> bytes;
  for (const Bytes& layer : state_->layers) {
    const std::size_t due = state_->bytes_sent_before(end, bytes.size());
    bytes.push_back(due - std::min(due, layer.size() + kChunkLengthBytes));
  }
  return bytes;
}

std::vector<TimedPacket> ChunkEncoder::add(std::span<const Bytes> chunk) {
  State& state = *state_;
  if (!next_due()) throw std::logic_error("a segment's last chunk is for finish()");
  state.take(chunk);
  std::vector<TimedPacket> packets;
  for (const std::uint32_t end = state.end_of_next_slots(); state.next_slot < end;
       ++state.next_slot) {
    const std::size_t layer = state.plan.allocation.schedule[state.next_slot];
    if (layer == 0 || state.cut[layer - 1]) continue;
    packets.push_back(timed_packet(state.broadcast.timeline, state.plan, state.next_slot,
                                   state.next_source_packet(layer - 1)));
  }
  --state.chunks_left;
  return packets;
}

void ChunkEncoder::drop(std::size_t layer) { state_->cut.set(layer); }

// A layer's last source packet is never early, so one that is left out here cannot be decoded.
SentSegment ChunkEncoder::finish(std::span<const Bytes> chunk) {
  State& state = *state_;
  if (state.chunks_left == 0) throw std::logic_error("the segment is finished already");
  state.take(chunk);
  state.chunks_left = 0;
  if (state.has_video.none()) return {.is_sent = std::vector<bool>(chunk.size())};
  const Video& video = state.scenario.video;
  for (std::size_t layer = 0; layer < chunk.size(); ++layer) {
    pad_to(state.layers[layer], state.plan.contents[layer].bytes);
    if (video.streams[video.stream_of(layer)].renditions && !state.has_video[layer])
      state.cut.set(layer);
  }
  return packets_of(state.broadcast, state.encoder.announcement_, *state.encoder.signer_,
                    state.plan, state.layers, state.cut, state.next_slot);
}

}  // namespace layercast::inline api
