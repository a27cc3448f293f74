#include "video/av1_layers.h"

#include <algorithm>
#include <array>
#include <iterator>

#include "core/base/error.h"

namespace layercast::inline real_video {
namespace {

constexpr std::size_t kSpatialIds = 4;
constexpr std::array<std::uint8_t, 2> kTemporalDelimiter{0x12, 0x00};

struct Obu {
  ByteView whole;
  bool is_delimiter = false;
  bool has_extension = false;
  std::size_t spatial_id = 0;
};

[[noreturn]] void refuse_stream(const std::string& cause) {
  throw BadInput("the AV1 stream is malformed: " + cause);
}

// Sections 5.3.1 to 5.3.3, and 4.10.5 for the size.
Obu take_obu(ByteView& stream) {
  constexpr unsigned kDelimiterType = 2;
  constexpr unsigned kMostSizeBits = 56;
  std::size_t at = 0;
  const auto next = [&]() -> unsigned {
    if (at == stream.size()) refuse_stream("it ends inside a header");
    return stream[at++];
  };
  const unsigned header = next();
  if ((header & 0x80) != 0) refuse_stream("a header has its forbidden bit set");
  if ((header & 0x02) == 0) refuse_stream("an OBU does not give its size");
  Obu obu{.is_delimiter = header >> 3 == kDelimiterType, .has_extension = (header & 0x04) != 0};
  if (obu.has_extension) obu.spatial_id = (next() >> 3) % kSpatialIds;

  std::uint64_t size = 0;
  for (unsigned shift = 0, byte = 0x80; (byte & 0x80) != 0; shift += 7) {
    if (shift == kMostSizeBits) refuse_stream("a size has more than 8 bytes");
    byte = next();
    size |= std::uint64_t{byte & 0x7f} << shift;
  }
  if (size > stream.size() - at) refuse_stream("it ends inside an OBU");
  obu.whole = stream.first(at + size);
  stream = stream.subspan(obu.whole.size());
  return obu;
}

// The OBUs of each temporal unit, without its delimiter.
std::vector<std::vector<Obu>> temporal_units(ByteView stream) {
  std::vector<std::vector<Obu>> units;
  while (!stream.empty()) {
    const Obu obu = take_obu(stream);
    if (obu.is_delimiter) {
      units.emplace_back();
      continue;
    }
    if (units.empty()) refuse_stream("it does not begin with a temporal delimiter");
    units.back().push_back(obu);
  }
  return units;
}

void append_to(Bytes& stream, ByteView more) {
  std::ranges::copy(more, std::back_inserter(stream));
}

}  // namespace

std::vector<Bytes> split_av1_layers(ByteView stream, std::size_t fewest) {
  ensure(fewest <= kSpatialIds);
  std::vector<Bytes> layers(kSpatialIds);
  std::size_t top = 0;
  for (const std::vector<Obu>& unit : temporal_units(stream)) {
    for (Bytes& layer : layers) append_to(layer, kTemporalDelimiter);
    // An OBU that names no layer stays with the one before it, so that joining keeps the order.
    std::size_t current = 0;
    for (const Obu& obu : unit) {
      if (obu.has_extension) {
        if (obu.spatial_id < current) refuse_stream("its spatial layers are out of order");
        current = obu.spatial_id;
      }
      append_to(layers[current], obu.whole);
    }
    top = std::max(top, current);
  }
  layers.resize(std::max(top + 1, fewest));
  return layers;
}

Bytes join_av1_layers(std::span<const Bytes> layers) {
  std::vector<std::vector<std::vector<Obu>>> by_layer;
  for (const Bytes& layer : layers) {
    by_layer.push_back(temporal_units(layer));
    if (by_layer.back().size() != by_layer.front().size()) {
      refuse_stream("its layers have different numbers of frames");
    }
  }
  Bytes stream;
  for (std::size_t unit = 0; !by_layer.empty() && unit < by_layer.front().size(); ++unit) {
    append_to(stream, kTemporalDelimiter);
    for (const auto& units : by_layer) {
      for (const Obu& obu : units[unit]) append_to(stream, obu.whole);
    }
  }
  return stream;
}

std::size_t count_av1_frames(ByteView stream) { return temporal_units(stream).size(); }

}  // namespace layercast::inline real_video
