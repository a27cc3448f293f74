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

}  // namespace

void refuse_cut_packet(const VideoTrack& track) {
  if (!track.is_transport_stream) return;
  constexpr int kSyncByte = 0x47, kPacketsTried = 3;
  const auto ends_in_packets = [&](int bytes, int before_sync) {
    std::ifstream file(track.file, std::ios::binary);
    for (int packet = 1; packet <= kPacketsTried; ++packet) {
      if (file.seekg(before_sync - packet * bytes, std::ios::end).get() != kSyncByte) return false;
    }
    return true;
  };
  // Plain, after Blu-ray's time stamp, or before DVB's parity.
  if (!ends_in_packets(188, 0) && !ends_in_packets(192, 4) && !ends_in_packets(204, 0))
    refuse(track);
}

// A decoder may make up the rest of a frame in silence. It then reads on past the frame's end, so
// other bytes there change the picture, which they never do to a whole one.
void refuse_cut_frame(const VideoTrack& track, const Path& last_piece) {
  if (!track.is_transport_stream || (track.codec != "h264" && track.codec != "hevc")) return;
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
