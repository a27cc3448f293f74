// Deals a file to the layers of segment after segment, and starts again at its end.
#pragma once

#include <layercast/encoder.h>

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <map>
#include <stdexcept>
#include <string_view>
#include <vector>

#include "session.h"

namespace multicast {

// Every layer has the size that the scenario foresaw, so it goes out as a tower would send it. One
// that the plan sheds gets no piece of the file, and nor does one beyond the file's end.
class Carousel {
 public:
  Carousel(std::filesystem::path path, const layercast::BroadcastPlan& plan,
           const layercast::PacketEncoder& encoder);

  std::uint64_t file_bytes() const { return file_bytes_; }
  std::uint64_t segments_per_round() const { return round_.size(); }

  // It throws rather than send a piece that has changed, which receivers would mix with the others.
  std::vector<layercast::TimedPacket> encode(std::uint32_t segment);

  // Throws if the file is no longer the one that was opened.
  void refuse_if_changed() const;

 private:
  using Bytes = std::vector<std::uint8_t>;

  struct Segment {
    std::vector<std::uint32_t> layer_bytes;
    // Of the piece in each layer that has one, from the base up.
    std::vector<std::uint64_t> offsets;
  };

  static constexpr const char* kChanged =
      "the file has changed or cannot be read, so sending stops";

  static std::uint64_t room_in(std::uint64_t layer_bytes) {
    return layer_bytes - std::min<std::uint64_t>(layer_bytes, kOffsetBytes);
  }

  std::vector<Bytes> layers_of(const Segment& segment);
  void read_piece(std::uint64_t offset, Bytes& layer);

  const std::filesystem::path path_;
  const layercast::PacketEncoder& encoder_;
  const std::filesystem::file_time_type written_at_;
  const std::uint64_t file_bytes_;
  std::ifstream file_;
  std::vector<Segment> round_;
  std::map<std::uint64_t, std::size_t> hashes_;  // By offset, of each piece as it was first read.
};

inline Carousel::Carousel(std::filesystem::path path, const layercast::BroadcastPlan& plan,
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

inline std::vector<layercast::TimedPacket> Carousel::encode(std::uint32_t segment) {
  refuse_if_changed();
  const Segment& dealt = round_[segment % round_.size()];
  layercast::SentSegment sent = encoder_.encode_segment(segment, layers_of(dealt));
  if (sent.layers_sent < dealt.offsets.size()) {
    throw std::runtime_error("a piece of the file does not fit the budget, so sending stops");
  }
  return std::move(sent.packets);
}

inline void Carousel::refuse_if_changed() const {
  std::error_code gone;
  if (std::filesystem::last_write_time(path_, gone) != written_at_ ||
      std::filesystem::file_size(path_, gone) != file_bytes_) {
    throw std::runtime_error(kChanged);
  }
}

inline std::vector<Carousel::Bytes> Carousel::layers_of(const Segment& segment) {
  std::vector<Bytes> layers;
  layers.reserve(segment.layer_bytes.size());
  for (const std::uint32_t bytes : segment.layer_bytes) {
    const bool has_piece = layers.size() < segment.offsets.size();
    const std::uint64_t offset = has_piece ? segment.offsets[layers.size()] : file_bytes_;
    read_piece(offset, layers.emplace_back(bytes));
  }
  return layers;
}

inline void Carousel::read_piece(std::uint64_t offset, Bytes& layer) {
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
