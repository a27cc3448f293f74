#include "layercast/decoder.h"

#include <algorithm>
#include <map>
#include <stdexcept>

#include "core/api/announcing.h"
#include "core/api/segment_assembler.h"
#include "core/api/signature.h"
#include "core/coding/air.h"

namespace layercast::inline api {

class PacketDecoder::State {
 public:
  State(const Announcement& announcement, std::size_t stream) : announcement_(announcement) {
    if (announcement.window == 0) throw std::invalid_argument("the window must hold a segment");
    if (stream >= std::max<std::size_t>(announcement.streams.size(), 1))
      throw std::invalid_argument("the broadcast has no such stream");
    for (std::size_t index = 0; index < announcement.streams.size(); ++index) {
      const StreamLayout& layout = announcement.streams[index];
      if (layout.layers == 0 || layout.layers > kMaxLayers - layers_)
        throw std::invalid_argument("each stream needs a layer, and all have at most 16");
      if (index == stream) ladder_ = Ladder{layers_, layers_ + layout.layers, layout.renditions};
      layers_ += layout.layers;
    }
  }

  std::vector<DecodedLayer> receive(ByteView datagram) {
    last_heard_.reset();
    const ByteView packet = packet_in(datagram);
    const std::optional<PacketHeader> header = parse_header(packet);
    if (!header || header->version != kHeaderVersion || header->run != run_of(announcement_) ||
        packet.size() != kHeaderBytes + header->packet_bytes ||
        (ladder_ && header->layering.layers != layers_)) {
      return drop(counts_.rejected);
    }
    if (has_left_window(header->segment)) return drop(counts_.late);
    const Ladder ladder = ladder_.value_or(Ladder{0, header->layering.layers});
    if (const auto known = segments_.find(header->segment); known != segments_.end()) {
      if (!known->second.matches(*header)) return drop(counts_.rejected);
      if (!known->second.needs(*header)) return pass_over(*header);
    } else if (!ladder.has(header->layer - 1) &&
               !SegmentAssembler(*header, ladder).needs(*header)) {
      return pass_over(*header);
    }
    // The dearest check comes last. Nothing above it may change more than a count.
    if (!is_signed_by(announcement_.public_key, datagram)) return drop(counts_.rejected);

    ++counts_.used;
    last_heard_ = {header->segment, header->slot, true};
    SegmentAssembler& segment =
        segments_.try_emplace(header->segment, *header, ladder).first->second;
    while (has_left_window(segments_.begin()->first)) segments_.erase(segments_.begin());
    return segment.add(*header, packet.subspan(kHeaderBytes), decoder_);
  }

  const PacketCounts& counts() const { return counts_; }
  const std::optional<HeardPacket>& last_heard() const { return last_heard_; }

 private:
  static std::vector<DecodedLayer> drop(std::uint64_t& count) {
    ++count;
    return {};
  }

  std::vector<DecodedLayer> pass_over(const PacketHeader& header) {
    last_heard_ = {header.segment, header.slot, false};
    return drop(counts_.unneeded);
  }

  bool has_left_window(std::uint64_t segment) const {
    return !segments_.empty() && segment + announcement_.window <= segments_.rbegin()->first;
  }

  Announcement announcement_;
  // Of the stream, and of all streams. Unset where the packets alone tell them.
  std::optional<Ladder> ladder_;
  std::uint32_t layers_ = 0;
  std::map<std::uint32_t, SegmentAssembler> segments_;
  Decoder decoder_{chosen_kernel()};
  PacketCounts counts_;
  std::optional<HeardPacket> last_heard_;
};

PacketDecoder::PacketDecoder(const Announcement& announcement, std::size_t stream)
    : state_(std::make_unique<State>(announcement, stream)) {}

PacketDecoder::PacketDecoder(PacketDecoder&&) noexcept = default;
PacketDecoder& PacketDecoder::operator=(PacketDecoder&&) noexcept = default;
PacketDecoder::~PacketDecoder() = default;

std::vector<DecodedLayer> PacketDecoder::receive(std::span<const std::uint8_t> datagram) {
  return state_->receive(datagram);
}

const PacketCounts& PacketDecoder::counts() const { return state_->counts(); }

const std::optional<HeardPacket>& PacketDecoder::last_heard() const { return state_->last_heard(); }

}  // namespace layercast::inline api
