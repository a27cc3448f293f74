#include "video/cut_short.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>

#include "core/base/error.h"

namespace layercast::inline real_video {
namespace {

const char* suffix_of_copy(const VideoTrack& track) {
  if (track.packet_id) return ".ts";
  const bool is_trimmed = std::ranges::any_of(track.frames, &CodedFrame::is_hidden);
  return track.degrees != 0 || track.is_flipped || is_trimmed ? ".mp4" : ".mkv";
}

[[noreturn]] void refuse(const VideoTrack& track) {
  std::string text = track.file.string() + " is cut short: it ends inside its video";
  if (track.frames.size() > 1) {
    const std::string file = std::filesystem::absolute(track.file);
    text += fmt::format(
        ". Drop its last frame, and import that:\nffmpeg -i {} -map 0:V:0 -c copy -copyinkf "
        "-frames:v {} {}",
        in_single_quotes(file), track.frames.size() - 1,
        in_single_quotes(file + "-whole" + suffix_of_copy(track)));
  }
  throw BadInput(text);
}

// Whether a packet begins at this byte, in step with those before it.
bool begins_packet(std::istream& file, std::streamoff at, std::streamoff step) {
  constexpr int kPacketsTried = 3;
  for (int packet = 0; packet < kPacketsTried; ++packet, at -= step) {
    if (at < 0 || file.seekg(at).get() != kSyncByte) return false;
  }
  return true;
}

int id_of_packet(std::istream& file, std::streamoff at) {
  const int high = file.seekg(at + 1).get() & 0x1F;
  return high << 8 | file.get();
}

std::streamoff end_before_zeros(std::istream& file, std::streamoff end) {
  while (end > 0 && file.seekg(end - 1).get() == 0) --end;
  return end;
}

// A transport stream has no index and no length, so FFmpeg reads any part of one without a word.
bool ends_inside_packet(const VideoTrack& track) {
  constexpr int kPlain = kTransportSteps.front(), kWithParity = kTransportSteps.back();
  constexpr int kBytesWithId = 3;
  std::ifstream file(track.file, std::ios::binary | std::ios::ate);
  const std::streamoff size = file.tellg();
  const std::streamoff end = end_before_zeros(file, size);  // Zeros may fill up a cut packet.
  for (const int step : kTransportSteps) {
    if (begins_packet(file, size - (step == kWithParity ? step : kPlain), step)) return false;
    for (std::streamoff at = end - kBytesWithId; at > end - kPlain; --at) {
      if (begins_packet(file, at, step) && id_of_packet(file, at) == track.packet_id) return true;
    }
  }
  return false;
}

// The index of a superframe begins and ends with one byte, which gives its length (VP9, annex B).
bool ends_in_vp9_index(std::string_view frame) {
  const auto marker = static_cast<unsigned char>(frame.back());
  const std::size_t length = 2 + (1U + (marker & 7U)) * (1U + (marker >> 3U & 3U));
  return marker >> 5U == 0b110 && length <= frame.size() &&
         frame[frame.size() - length] == frame.back();
}

// In an AVI, a frame follows its length, and needs no entry in the index. Nothing if the frame
// ends in an index of its own, and so is whole.
std::optional<std::string> with_longer_last_frame(const VideoTrack& avi, const std::string& more) {
  const CodedFrame& last = avi.frames.back();
  const auto start = static_cast<std::size_t>(last.position.value_or(0));
  const std::string file = read_file(avi.file);
  const std::string frame = file.substr(start, last.bytes);
  if (frame.empty() || (avi.codec == "vp9" && ends_in_vp9_index(frame))) return std::nullopt;
  std::string length;
  for (const unsigned shift : {0U, 8U, 16U, 24U})
    length += static_cast<char>((frame.size() + more.size()) >> shift);
  return file.substr(0, start - length.size()) + length + frame + more;
}

}  // namespace

void refuse_cut_container(const VideoTrack& track) {
  if (track.packet_id ? ends_inside_packet(track) : bytes_in_whole_frames(track.file) < track.bytes)
    refuse(track);
}

// These decoders make up the rest of a frame in silence. They then read on past the frame's end, so
// other bytes there change the picture, which they never do to a whole one.
void refuse_cut_frame(const VideoTrack& track, const Path& last_piece) {
  constexpr std::array kInAvi{"vp8", "vp9", "theora", "mjpeg", "ffv1"};
  // Such a frame of FFV1 ends in the lengths of its slices, which its decoder checks.
  if (track.codec == "ffv1" && track.has_global_header) return;
  const bool is_bare = track.codec == "h264" || track.codec == "hevc";
  if (!is_bare && std::ranges::count(kInAvi, track.codec) == 0) return;
  const std::string suffix = is_bare ? track.codec : "avi";
  const Path plain = last_piece.string() + "-plain." + suffix;
  const Path longer = last_piece.string() + "-longer." + suffix;
  // Left to itself, FFmpeg takes a first length of 256 to 511 for a start code, and converts
  // nothing.
  const std::string filter = is_bare ? track.codec + "_mp4toannexb" : "null";
  // An AVI holds only times that are whole frames apart.
  run_ffmpeg(track.file, {"-r", "25", "-i", ffmpeg_url(last_piece), "-c", "copy", "-bsf:v", filter,
                          ffmpeg_url(plain)});
  // In RGB, FFV1 shows a line only once it has had bytes for all of it.
  const std::string more(track.codec == "ffv1" ? 1 << 16 : 64, '\xA5');
  if (const std::optional<std::string> bytes =
          is_bare ? read_file(plain) + more : with_longer_last_frame(probe_video(plain), more)) {
    write_file(longer, *bytes);
    const std::vector<PictureHashes> pictures = hashes_of_pictures({plain, longer}, Damaged::kSkip);
    if (pictures.front() != pictures.back()) refuse(track);
  }
  std::filesystem::remove(plain);
  std::filesystem::remove(longer);
}

}  // namespace layercast::inline real_video
