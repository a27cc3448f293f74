#include "layercast/decoder.h"

#include <algorithm>
#include <deque>
#include <map>
#include <stdexcept>

#include "core/api/segment_assembler.h"
#include "core/api/signature.h"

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
    const std::optional<ParsedDatagram> packet = parse_datagram(announcement_, datagram);
    if (!packet) return drop(counts_.rejected);
    const PacketHeader& header = packet->header;
    if (ladder_ && header.layering.layers != layers_) return drop(counts_.rejected);
    if (has_left_window(header.segment)) return drop(counts_.late);
    const Ladder ladder = ladder_.value_or(Ladder{0, header.layering.layers});
    if (const auto known = segments_.find(header.segment); known != segments_.end()) {
      if (!known->second.matches(*packet)) return drop(counts_.rejected);
      if (!known->second.needs(header)) return pass_over(header);
    } else if (!ladder.has(header.layer - 1) &&
               !SegmentAssembler(announcement_, header, ladder).needs(header)) {
      return pass_over(header);
    }
    // The dearest check comes last. Nothing above it may change more than a count.
    if (announcement_.signs_each_packet && !is_signed(announcement_, datagram))
      return drop(counts_.rejected);
    return use(*packet, ladder);
  }

  const PacketCounts& counts() const { return counts_; }
  const std::optional<HeardPacket>& last_heard() const { return last_heard_; }

 private:
  static std::vector<DecodedLayer> drop(std::uint64_t& count) {
    ++count;
    return {};
  }

  std::vector<DecodedLayer> pass_over(const PacketHeader& header) {
    last_heard_ = {header.segment, header.phase, false};
    return drop(counts_.unneeded);
  }

  std::vector<DecodedLayer> use(const ParsedDatagram& packet, const Ladder& ladder) {
    const PacketHeader& header = packet.header;
    const auto [entry, is_new] =
        segments_.try_emplace(header.segment, announcement_, header, ladder);
    SegmentAssembler& segment = entry->second;
    std::vector<DecodedLayer> layers = segment.add(packet, decoder_);
    ++counts_.used;
    last_heard_ = {header.segment, header.phase, segment.is_vouched_for()};
    if (segment.is_vouched_for()) {
      move_window_to(header.segment);
    } else if (is_new && header.segment > newest_) {
      hold_ahead(header.segment);
    }
    if (!announcement_.signs_each_packet) bound_memory();
    return layers;
  }

  // Anybody may have sent what no signature has vouched for yet.
  void bound_memory() {
    constexpr std::size_t kMostBytes = 256 << 20;
    constexpr std::uint64_t kPacketsBetweenLooks = 64;
    if (counts_.used % kPacketsBetweenLooks != 0) return;
    const auto held = [](const auto& entry) { return entry.second.held_bytes(); };
    std::size_t bytes = 0;
    for (const auto& entry : segments_) bytes += held(entry);
    while (bytes > kMostBytes) {
      auto& largest = *std::ranges::max_element(segments_, {}, held);
      bytes -= held(largest);
      largest.second.forget_packets();
    }
  }

  // Only a signature moves it, so no stray datagram can leave all true ones late.
  void move_window_to(std::uint32_t segment) {
    if (segment <= newest_) return;
    newest_ = segment;
    while (has_left_window(segments_.begin()->first)) segments_.erase(segments_.begin());
    std::erase_if(ahead_, [segment](std::uint32_t held) { return held <= segment; });
  }

  void hold_ahead(std::uint32_t segment) {
    ahead_.push_back(segment);
    if (ahead_.size() <= announcement_.window) return;
    segments_.erase(ahead_.front());
    ahead_.pop_front();
  }

  bool has_left_window(std::uint64_t segment) const {
    return newest_ && segment + announcement_.window <= *newest_;
  }

  Announcement announcement_;
  // Of the stream, and of all streams. Unset where the packets alone tell them.
  std::optional<Ladder> ladder_;
  std::uint32_t layers_ = 0;
  std::map<std::uint32_t, SegmentAssembler> segments_;
  std::optional<std::uint32_t> newest_;  // Of those that a signature vouches for.
  // Where only layers are signed: the segments after it, in the order in which they came.
  std::deque<std::uint32_t> ahead_;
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
