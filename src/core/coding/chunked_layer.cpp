#include "core/coding/chunked_layer.h"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>

namespace layercast::inline coding {

static_assert(std::endian::native == std::endian::little);

void append_chunk(Bytes& layer, ByteView chunk) {
  if (chunk.empty()) return;
  const auto length = static_cast<std::uint32_t>(2 * chunk.size() + 1);
  const std::size_t at = layer.size();
  layer.resize(at + kChunkLengthBytes + chunk.size());
  std::memcpy(&layer[at], &length, kChunkLengthBytes);
  std::ranges::copy(chunk, &layer[at + kChunkLengthBytes]);
}

void pad_to(Bytes& layer, std::size_t bytes) { layer.resize(std::max(layer.size(), bytes)); }

std::optional<Bytes> joined_chunks(ByteView layer) {
  Bytes video;
  while (!layer.empty()) {
    if (layer.front() == 0) {
      layer = layer.subspan(1);
      continue;
    }
    if (layer.size() < kChunkLengthBytes) return std::nullopt;
    std::uint32_t length = 0;
    std::memcpy(&length, layer.data(), kChunkLengthBytes);
    layer = layer.subspan(kChunkLengthBytes);
    if (length % 2 == 0 || length / 2 > layer.size()) return std::nullopt;
    video.insert(video.end(), layer.begin(), layer.begin() + length / 2);
    layer = layer.subspan(length / 2);
  }
  return video;
}

}  // namespace layercast::inline coding
