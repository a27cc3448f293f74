#include "carousel.h"

#include <algorithm>
#include <stdexcept>
#include <string_view>

#include "session.h"

namespace multicast {
namespace {

constexpr const char* kChanged = "the file has changed or cannot be read, so sending stops";

std::uint64_t room_in(std::uint64_t layer_bytes) {
  return layer_bytes - std::min<std::uint64_t>(layer_bytes, kOffsetBytes);
}

}  // namespace

Carousel::Carousel(std::filesystem::path path, const layercast::BroadcastPlan& plan,
                   const layercast::PacketEncoder& encoder)
    : path_(std::move(path)),
      encoder_(encoder),
      written_at_(std::filesystem::last_write_time(path_)),
      file_bytes_(std::filesystem::file_size(path_)),
      file_(path_, std::ios::binary) {
  constexpr std::uint32_t kMostSegmentsInVain = 1000;
  if (!file_) throw std::runtime_error("cannot read " + path_.string());
  std::map<std::vector<std::uint32_t>, std::uint32_t> layers_sent;
  for (std::uint64_t offset = 0, in_vain = 0; offset < file_bytes_; ++in_vain) {
    if (in_vain > kMostSegmentsInVain) {
      throw std::invalid_argument("the layers that are sent are too small");
    }
    const auto number = static_cast<std::uint32_t>(round_.size());
    Segment& segment = round_.emplace_back(Segment{plan.layer_bytes(number), {}});
    const auto [sent, is_new] = layers_sent.try_emplace(segment.layer_bytes);
    if (is_new) sent->second = encoder.encode_segment(number, layers_of(segment)).layers_sent;
    for (std::uint32_t layer = 0; layer < sent->second && offset < file_bytes_; ++layer) {
      segment.offsets.push_back(offset);
      offset += room_in(segment.layer_bytes[layer]);
      if (offset > segment.offsets.back()) in_vain = 0;
    }
  }
  for (const Segment& segment : round_) layers_of(segment);
  refuse_if_changed();
}

std::vector<layercast::TimedPacket> Carousel::encode(std::uint32_t segment) {
  refuse_if_changed();
  const Segment& dealt = round_[segment % round_.size()];
  layercast::SentSegment sent = encoder_.encode_segment(segment, layers_of(dealt));
  if (sent.layers_sent < dealt.offsets.size()) {
    throw std::runtime_error("a piece of the file does not fit the budget, so sending stops");
  }
  return std::move(sent.packets);
}

void Carousel::refuse_if_changed() const {
  std::error_code gone;
  if (std::filesystem::last_write_time(path_, gone) != written_at_ ||
      std::filesystem::file_size(path_, gone) != file_bytes_) {
    throw std::runtime_error(kChanged);
  }
}

std::vector<Carousel::Bytes> Carousel::layers_of(const Segment& segment) {
  std::vector<Bytes> layers;
  layers.reserve(segment.layer_bytes.size());
  for (const std::uint32_t bytes : segment.layer_bytes) {
    const bool has_piece = layers.size() < segment.offsets.size();
    const std::uint64_t offset = has_piece ? segment.offsets[layers.size()] : file_bytes_;
    read_piece(offset, layers.emplace_back(bytes));
  }
  return layers;
}

void Carousel::read_piece(std::uint64_t offset, Bytes& layer) {
  if (room_in(layer.size()) == 0) return;
  for (std::size_t i = 0; i < kOffsetBytes; ++i) layer[i] = offset >> 8 * i;
  const std::uint64_t size = std::min(room_in(layer.size()), file_bytes_ - offset);
  char* const data = reinterpret_cast<char*>(&layer[kOffsetBytes]);
  file_.seekg(offset).read(data, size);
  const std::size_t hash = std::hash<std::string_view>()({data, size});
  if (!file_ || hashes_.try_emplace(offset, hash).first->second != hash) {
    throw std::runtime_error(kChanged);
  }
}

}  // namespace multicast
