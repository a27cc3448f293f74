#include "video/cut_short.h"

#include <fmt/core.h>

#include <fstream>

#include "core/base/error.h"

namespace layercast::inline real_video {
namespace {

[[noreturn]] void refuse(const VideoTrack& track) {
  std::string text = track.file.string() + " is cut short: it ends inside its video";
  if (track.frames.size() > 1) {
    const std::string file = std::filesystem::absolute(track.file);
    text += fmt::format(
        ". Drop its last frame, and import that:\nffmpeg -i {} -map 0:V:0 -c copy -copyinkf "
        "-frames:v {} {}",
        in_single_quotes(file), track.frames.size() - 1, in_single_quotes(file + "-whole.ts"));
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

}  // namespace

void refuse_cut_packet(const VideoTrack& track) {
  if (!track.packet_id) return;
  constexpr int kPlain = kTransportSteps.front(), kWithParity = kTransportSteps.back();
  constexpr int kBytesWithId = 3;
  std::ifstream file(track.file, std::ios::binary | std::ios::ate);
  const std::streamoff size = file.tellg();
  const std::streamoff end = end_before_zeros(file, size);  // Zeros may fill up a cut packet.
  for (const int step : kTransportSteps) {
    if (begins_packet(file, size - (step == kWithParity ? step : kPlain), step)) return;
    for (std::streamoff at = end - kBytesWithId; at > end - kPlain; --at) {
      if (begins_packet(file, at, step) && id_of_packet(file, at) == track.packet_id) refuse(track);
    }
  }
}

// A decoder may make up the rest of a frame in silence. It then reads on past the frame's end, so
// other bytes there change the picture, which they never do to a whole one.
void refuse_cut_frame(const VideoTrack& track, const Path& last_piece) {
  if (!track.packet_id || (track.codec != "h264" && track.codec != "hevc")) return;
  const Path bare = last_piece.string() + "-bare." + track.codec;
  const Path longer = last_piece.string() + "-longer." + track.codec;
  run_ffmpeg(track.file, {"-i", ffmpeg_url(last_piece), "-c", "copy", ffmpeg_url(bare)});
  write_file(longer, read_file(bare) + std::string(64, '\xA5'));
  const std::vector<PictureHashes> pictures = hashes_of_pictures({bare, longer}, Damaged::kSkip);
  std::filesystem::remove(bare);
  std::filesystem::remove(longer);
  if (pictures.front() != pictures.back()) refuse(track);
}

}  // namespace layercast::inline real_video
