// Deals a file to the layers of segment after segment, and starts again at its end.
#pragma once

#include <layercast/encoder.h>

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <map>
#include <vector>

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

}  // namespace multicast
