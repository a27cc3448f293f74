#include "video/lost_packets.h"

#include <algorithm>
#include <fstream>
#include <limits>

#include "core/base/error.h"
#include "video/cut_short.h"

namespace layercast::inline real_video {
namespace {

struct TransportPacket {
  std::streamoff at = 0;
  std::streamoff step = 0;  // To the next one.
  std::array<char, kTransportSteps.front()> bytes{};

  int byte(std::size_t index) const { return static_cast<unsigned char>(bytes[index]); }
  int id() const { return (byte(1) & 0x1F) << 8 | byte(2); }
  int count() const { return byte(3) & 0x0F; }
  bool is_marked_damaged() const { return (byte(1) & 0x80) != 0; }
  bool begins_frame() const { return (byte(1) & 0x40) != 0; }
  bool has_payload() const { return (byte(3) & 0x10) != 0; }
  bool has_adaptation() const { return (byte(3) & 0x20) != 0; }
  int flags() const { return has_adaptation() && byte(4) > 0 ? byte(5) : 0; }
  bool counts_anew() const { return (flags() & 0x80) != 0; }
  // An adaptation field that says nothing fills up a frame's last packet.
  bool is_filled_up() const { return has_adaptation() && flags() == 0; }
};

// The step at which more packets follow this byte, or else 0.
std::streamoff step_after(std::istream& file, std::streamoff at) {
  const auto is_in_step = [&](std::streamoff place) {
    const int byte = file.seekg(place).get();
    file.clear();
    return byte == kSyncByte || byte == EOF;
  };
  for (const int step : kTransportSteps) {
    if (is_in_step(at + step) && is_in_step(at + step + step)) return step;
  }
  return 0;
}

// Visits the video's packets. Bytes that are no packet are passed over.
void for_each_packet(const VideoTrack& track, const auto& visit) {
  std::ifstream file(track.file, std::ios::binary);
  TransportPacket packet;
  while (file.read(packet.bytes.data(), std::ssize(packet.bytes))) {
    const bool is_video = packet.id() == track.packet_id;
    if (packet.byte(0) != kSyncByte) {
      packet.step = 0;
    } else if (packet.step == 0 && is_video) {
      packet.step = step_after(file, packet.at);
      file.seekg(packet.at + std::ssize(packet.bytes));
    }
    if (packet.step == 0) {
      file.seekg(packet.at + 1).ignore(std::numeric_limits<std::streamsize>::max(), kSyncByte);
      packet.at += file.gcount();
      if (file.good()) file.seekg(packet.at);
      continue;
    }
    if (is_video) visit(packet);
    file.ignore(packet.step - std::ssize(packet.bytes));
    packet.at += packet.step;
  }
}

struct Skip {
  TransportPacket before;
  TransportPacket after;
};

// A packet may be sent twice, but FFmpeg then reads it twice, which is harmless only after a frame.
// A count that never moves says nothing.
std::vector<Skip> skips_in_count(const VideoTrack& track) {
  std::vector<Skip> skips;
  std::optional<TransportPacket> last;
  bool has_moved = false;
  for_each_packet(track, [&](const TransportPacket& packet) {
    if (packet.counts_anew()) last.reset();
    if (!packet.has_payload() || packet.is_marked_damaged()) return;
    if (last) {
      if (packet.bytes == last->bytes && packet.is_filled_up()) return;
      const int ahead = (packet.count() - last->count()) & 0x0F;
      has_moved |= ahead != 0;
      if (has_moved && ahead != 1) skips.push_back({*last, packet});
    }
    last = packet;
  });
  return skips;
}

// Whether a frame that needs earlier ones follows a skip, and comes a frame later than any other.
bool lacks_frame(const VideoTrack& track, const std::vector<Skip>& skips) {
  double longest_s = 0, longest_at_skip_s = 0;
  auto skip = skips.begin();
  for (std::size_t index = 1; index < track.frames.size(); ++index) {
    const CodedFrame &last = track.frames[index - 1], &frame = track.frames[index];
    // FFmpeg may put a frame's position a few bytes before its packet.
    bool follows_skip = false;
    for (; skip != skips.end() && frame.position > skip->before.at; ++skip) follows_skip = true;
    if (frame.is_key || !frame.decoded_s || !last.decoded_s) continue;
    double& longest = follows_skip ? longest_at_skip_s : longest_s;
    longest = std::max(longest, *frame.decoded_s - *last.decoded_s);
  }
  return longest_s > 0 && longest_at_skip_s > 1.5 * longest_s;
}

// Other bytes after a frame change its picture only if it is not whole, as in refuse_cut_frame.
bool lacks_end_of_frame(const VideoTrack& track, std::vector<Skip> skips, const Path& folder) {
  std::erase_if(skips, [](const Skip& skip) { return skip.before.is_filled_up(); });
  if (skips.empty() || (track.codec != "h264" && track.codec != "hevc")) return false;
  const Path longer = folder / "longer.ts";
  std::ifstream file(track.file, std::ios::binary);
  std::ofstream copy(longer, std::ios::binary);
  std::istreambuf_iterator<char> next(file), end;
  std::ostreambuf_iterator<char> out(copy);
  std::streamoff at = 0;
  for (const Skip& skip : skips) {
    const TransportPacket& last = skip.before;
    for (; at < last.at + last.step && next != end; ++at) *out++ = *next++;
    std::string more(static_cast<std::size_t>(last.step), '\xA5');
    more.replace(0, 4, {kSyncByte, static_cast<char>(last.id() >> 8), last.bytes[2], '\x10'});
    out = std::ranges::copy(more, out).out;
  }
  if (std::copy(next, end, out).failed() || !copy.flush())
    throw_errno("cannot write " + longer.string());
  const auto pictures = hashes_of_pictures({track.file, longer}, Damaged::kSkip);
  std::filesystem::remove(longer);
  return pictures.front() != pictures.back();
}

}  // namespace

bool has_lost_video(const VideoTrack& track, const Path& folder) {
  if (!track.packet_id) return false;
  std::vector<Skip> skips = skips_in_count(track);
  // A capture may begin with the rest of a frame, which nobody decodes.
  std::erase_if(skips,
                [&](const Skip& skip) { return skip.before.at < track.frames.front().position; });
  return std::ranges::any_of(skips, [](const Skip& skip) { return !skip.after.begins_frame(); }) ||
         lacks_frame(track, skips) || lacks_end_of_frame(track, skips, folder);
}

}  // namespace layercast::inline real_video
