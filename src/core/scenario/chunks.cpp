#include "core/scenario/chunks.h"

#include <algorithm>
#include <cmath>

#include "core/base/error.h"
#include "core/coding/chunked_layer.h"
#include "core/scenario/cap.h"
#include "core/scenario/source.h"

namespace layercast::inline scenario {
namespace {

std::uint32_t bytes_for_lengths(const Scenario& scenario) {
  return chunks_of(scenario) * kChunkLengthBytes;
}

std::uint32_t with_lengths(const Scenario& scenario, std::uint32_t room) {
  return room > 0 ? room + bytes_for_lengths(scenario) : 0;
}

// The part of a layer's room whose pace the early packets may keep. By the last chunk that has any,
// they have then taken what was filmed kEncoderLagMs before it.
std::uint64_t paced_bytes(const Scenario& scenario, std::uint32_t coded_bytes) {
  const std::uint32_t last_ms = (chunks_of(scenario) - 1) * scenario.video.chunk_ms;
  if (last_ms <= kEncoderLagMs) return 0;
  const std::uint64_t room = coded_bytes - std::min(coded_bytes, bytes_for_lengths(scenario));
  return room * (last_ms - kEncoderLagMs) / last_ms;
}

}  // namespace

std::uint32_t chunks_of(const Scenario& scenario) {
  return divide_up(scenario.segment_ms, scenario.video.chunk_ms);
}

LayerSizes peak_sizes(const Scenario& scenario) {
  const Video& video = scenario.video;
  LayerSizes peak(video.layers());
  const std::size_t rows = std::min<std::size_t>(video.sizes.size(), scenario.segments);
  for (const LayerSizes& row : std::span(video.sizes).first(rows))
    std::ranges::transform(peak, row, peak.begin(), std::ranges::max);
  for (std::size_t layer = 0; std::uint32_t & size : peak) {
    const double variation = video.streams[video.stream_of(layer++)].variation;
    size = static_cast<std::uint32_t>(std::round(size * (1 + variation)));
  }
  return peak;
}

LayerSizes room_for_video(const Scenario& scenario) {
  const std::optional<Cap>& cap = scenario.video.cap;
  return cap ? cut_to_cap(*cap, peak_sizes(scenario)) : peak_sizes(scenario);
}

LayerSizes coded_sizes(const Scenario& scenario, std::uint32_t segment) {
  if (!scenario.video.comes_in_chunks()) return layer_sizes(scenario, segment);
  LayerSizes sizes = room_for_video(scenario);
  for (std::uint32_t& size : sizes) size = with_lengths(scenario, size);
  return sizes;
}

LayerSupply::LayerSupply(const Scenario& scenario, std::uint32_t coded_bytes, std::uint8_t mode)
    : segment_ms_(scenario.segment_ms),
      chunk_ms_(scenario.video.chunk_ms),
      paced_bytes_(paced_bytes(scenario, coded_bytes)),
      packet_bytes_(scenario.packet_bytes_in(mode)) {
  if (scenario.coding.scheme == Scheme::kPlain) return;
  const std::size_t sources = divide_up(coded_bytes, packet_bytes_);
  const std::size_t signature = scenario.coding.signing == Signing::kLayer ? kSignatureBytes : 1;
  most_ = sources -
          std::max(packets_sharing(kTrailerBytes, sources), packets_sharing(signature, sources));
}

std::uint32_t LayerSupply::ready_at(double ms) const {
  const std::uint64_t filmed_ms = static_cast<std::uint64_t>(ms) / chunk_ms_ * chunk_ms_;
  return std::min<std::uint64_t>(paced_bytes_ * filmed_ms / segment_ms_ / packet_bytes_, most_);
}

std::uint32_t LayerSupply::most_evenly() const {
  if (chunk_ms_ == segment_ms_) return 0;
  // Each chunk's packets must last until the next chunk.
  const std::uint64_t sustained =
      paced_bytes_ * (segment_ms_ - chunk_ms_) / segment_ms_ / packet_bytes_;
  return std::min<std::uint64_t>(sustained, most_);
}

// After the chunk at a share t of the filming, it has at most t of the room and the lengths so far.
// What is left to come is at most 1 - t of the room, and the other lengths.
std::vector<Bytes> in_even_chunks(const Scenario& scenario, std::span<const Bytes> layers) {
  const std::uint64_t whole_ms = scenario.segment_ms;
  std::vector<Bytes> coded;
  for (const std::uint32_t room : room_for_video(scenario)) {
    const ByteView video = layers[coded.size()];
    ensure(video.size() <= room);
    Bytes& layer = coded.emplace_back();
    layer.reserve(with_lengths(scenario, room));
    for (std::uint64_t ms = 0, given = 0; ms < whole_ms;) {
      ms = std::min(ms + scenario.video.chunk_ms, whole_ms);
      const std::uint64_t filmed = divide_up(video.size() * ms, whole_ms);
      append_chunk(layer, video.subspan(given, filmed - given));
      pad_to(layer, room * ms / whole_ms);
      given = filmed;
    }
    pad_to(layer, with_lengths(scenario, room));
  }
  return coded;
}

}  // namespace layercast::inline scenario
