// FFmpeg's two programs, which read and write every container for us. They get only local files.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/base/files.h"

namespace layercast::inline real_video {

struct CodedFrame {
  // When it is shown. A raw stream may not say.
  std::optional<double> time_s;
  bool is_key = false;
  // The container's reader tells the decoder to show nothing for it.
  bool is_hidden = false;
  std::optional<double> decoded_s;
  std::optional<std::int64_t> position;  // In the file.
  std::uint64_t bytes = 0;
};

// The one video track of a file.
struct VideoTrack {
  Path file;
  std::string codec;
  std::optional<int> packet_id;  // Its PID, if the file is a transport stream.
  // In square pixels.
  std::uint32_t width = 0;
  std::uint32_t height = 0;
  std::uint64_t bytes = 0;
  // A steady rate at which it can be shown.
  double frames_per_s = 0;
  // By which a player turns the picture, as for a phone that was held upright.
  int degrees = 0;
  bool is_flipped = false;  // Top to bottom, before it is turned.
  bool has_square_pixels = true;
  bool names_colour_matrix = false;
  bool has_global_header = false;  // The codec's settings, apart from its frames.
  // When the file begins, on its frames' clock. Its sound may come before its first frame.
  double file_start_s = 0;
  // In the order of decoding. There is at least one.
  std::vector<CodedFrame> frames;
};

// These throw BadInput with FFmpeg's own last words if it refuses `file`, and MachineFailure if it
// is not installed, is killed or runs out of room or memory.
VideoTrack probe_video(const Path& file);
// As VideoTrack::bytes, but without the frames of which the file has less than its container says.
std::uint64_t bytes_in_whole_frames(const Path& file);
// Returns how many frames it handed to its output.
std::size_t run_ffmpeg(const Path& file, std::vector<std::string> arguments);
// A hash of each picture that a player gets from a file alone, in the order of showing.
using PictureHashes = std::vector<std::string>;
// What becomes of a frame that its decoder finds damaged.
enum class Damaged { kSkip, kRefuse };
// For each file. They share one start of FFmpeg, but no decoder.
std::vector<PictureHashes> hashes_of_pictures(const std::vector<Path>& files, Damaged damaged);

// A name that FFmpeg cannot take for an option or a protocol.
std::string ffmpeg_url(const Path& file);
// As one word of a shell, or of FFmpeg's lists of files.
std::string in_single_quotes(const std::string& word);

}  // namespace layercast::inline real_video
