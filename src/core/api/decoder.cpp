#include "layercast/decoder.h"

#include <map>
#include <stdexcept>

#include "core/api/segment_assembler.h"
#include "core/api/signature.h"
#include "core/coding/air.h"

namespace layercast::inline api {

class PacketDecoder::State {
 public:
  explicit State(const Announcement& announcement) : announcement_(announcement) {}

  std::vector<DecodedLayer> receive(ByteView datagram) {
    const ByteView packet = packet_in(datagram);
    const std::optional<PacketHeader> header = parse_header(packet);
    if (!header || header->version != kHeaderVersion ||
        header->run != run_of(announcement_.public_key) ||
        packet.size() != kHeaderBytes + header->packet_bytes) {
      return drop(counts_.rejected);
    }
    if (has_left_window(header->segment)) return drop(counts_.late);
    if (const auto known = segments_.find(header->segment); known != segments_.end()) {
      if (!known->second.matches(*header)) return drop(counts_.rejected);
      if (!known->second.needs(*header)) return drop(counts_.unneeded);
    }
    // The dearest check comes last. Nothing above it may change more than a count.
    if (!is_signed_by(announcement_.public_key, datagram)) return drop(counts_.rejected);

    ++counts_.used;
    SegmentAssembler& segment = segments_.try_emplace(header->segment, *header).first->second;
    while (has_left_window(segments_.begin()->first)) segments_.erase(segments_.begin());
    return segment.add(*header, packet.subspan(kHeaderBytes), decoder_);
  }

  const PacketCounts& counts() const { return counts_; }

 private:
  static std::vector<DecodedLayer> drop(std::uint64_t& count) {
    ++count;
    return {};
  }

  bool has_left_window(std::uint64_t segment) const {
    return !segments_.empty() && segment + announcement_.window <= segments_.rbegin()->first;
  }

  Announcement announcement_;
  std::map<std::uint32_t, SegmentAssembler> segments_;
  Decoder decoder_{chosen_kernel()};
  PacketCounts counts_;
};

PacketDecoder::PacketDecoder(const Announcement& announcement)
    : state_(std::make_unique<State>(announcement)) {
  if (announcement.window == 0) throw std::invalid_argument("the window must hold a segment");
}

PacketDecoder::PacketDecoder(PacketDecoder&&) noexcept = default;
PacketDecoder& PacketDecoder::operator=(PacketDecoder&&) noexcept = default;
PacketDecoder::~PacketDecoder() = default;

std::vector<DecodedLayer> PacketDecoder::receive(std::span<const std::uint8_t> datagram) {
  return state_->receive(datagram);
}

const PacketCounts& PacketDecoder::counts() const { return state_->counts(); }

}  // namespace layercast::inline api
