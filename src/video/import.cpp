#include "video/import.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "core/base/parallel.h"
#include "core/coding/plan.h"
#include "core/scenario/limits.h"
#include "core/scenario/load.h"
#include "core/scenario/source.h"
#include "core/scenario/wording.h"
#include "video/av1_layers.h"
#include "video/cut_short.h"
#include "video/key_frames.h"
#include "video/lost_packets.h"
#include "video/presentation.h"
#include "video/starter_scenario.h"
#include "video/work_folder.h"

namespace layercast::inline real_video {
namespace {

constexpr std::string_view kMatroska = ".mkv";
constexpr std::string_view kMp4 = ".mp4";

// Each layer's file is seg{segment}-L{layer} and a suffix.
Path piece_in(const Path& folder, const auto& segment, const auto& layer, std::string_view suffix) {
  return folder / fmt::format("seg{}-L{}{}", segment, layer, suffix);
}

// Into the files of that layer, counted from 1.
void cut_track(const VideoTrack& track, SegmentStarts starts, const Path& folder, std::size_t layer,
               std::string_view suffix) {
  // Linux allows an argument 128 KiB.
  constexpr std::size_t kLongestArgument = 130'000;
  starts.erase(starts.begin());
  starts.push_back(track.frames.size());
  const std::string ends = fmt::format("{}", fmt::join(starts, ","));
  if (ends.size() > kLongestArgument) {
    throw BadInput(fmt::format("{} makes {}, too many to cut; give a longer --segment-ms",
                               track.file.string(), counted(starts.size(), "segment")));
  }
  std::string escaped;
  for (const char letter : folder.string()) escaped.append(letter == '%' ? 2 : 1, letter);
  std::vector<std::string> words{"-i", ffmpeg_url(track.file), "-map", "0:V:0", "-c", "copy"};
  // The same input then gives the same bytes, and no segment repeats the file's tags.
  words.insert(words.end(), {"-map_metadata", "-1", "-map_chapters", "-1", "-fflags", "+bitexact"});
  words.insert(words.end(), {"-f", "segment", "-segment_frames", ends, "-reset_timestamps", "1"});
  words.push_back(ffmpeg_url(piece_in(escaped, "%d", layer, suffix)));
  run_ffmpeg(track.file, words);
  if (!std::filesystem::exists(piece_in(folder, starts.size() - 1, layer, suffix))) {
    throw BadInput(track.file.string() + " is damaged: ffmpeg found fewer frames than it lists");
  }
}

// A piece that FFmpeg refuses has none.
std::vector<PictureHashes> pictures_of_pieces(const std::vector<Path>& pieces) {
  try {
    return hashes_of_pictures(pieces, Damaged::kRefuse);
  } catch (const BadInput&) {
    std::vector<PictureHashes> each(pieces.size());
    for (std::size_t index = 0; index < pieces.size(); ++index) {
      try {
        each[index] = hashes_of_pictures({pieces[index]}, Damaged::kRefuse).front();
      } catch (const BadInput&) {
        each[index].clear();
      }
    }
    return each;
  }
}

// A frame may be marked as a key, and yet need those before it. Only a decoder can tell.
std::optional<std::size_t> first_unsound_piece(const VideoTrack& track, const Path& folder,
                                               std::size_t segments, std::size_t layer,
                                               std::string_view suffix) {
  const PictureHashes whole = hashes_of_pictures({track.file}, Damaged::kSkip).front();
  if (whole.empty()) throw BadInput(track.file.string() + " has no picture that can be decoded");
  // Starting FFmpeg costs more than decoding a small piece, but each decoder holds its pictures.
  constexpr std::size_t kMostAtOnce = 4;
  constexpr std::size_t kPixelsInBatch = std::size_t{3840} * 2160;
  const std::size_t pixels = std::max<std::size_t>(std::size_t{track.width} * track.height, 1);
  const auto size = std::clamp<std::size_t>(kPixelsInBatch / pixels, 1, 8);
  std::vector<std::vector<PictureHashes>> batches((segments + size - 1) / size);
  in_parallel(batches.size(), kMostAtOnce, [&](std::size_t batch) {
    std::vector<Path> pieces;
    for (std::size_t segment = batch * size; segment < segments && pieces.size() < size; ++segment)
      pieces.push_back(piece_in(folder, segment, layer, suffix));
    batches[batch] = pictures_of_pieces(pieces);
  });
  auto next = whole.begin();
  for (std::size_t segment = 0; segment < segments; ++segment) {
    const PictureHashes& own = batches[segment / size][segment % size];
    const auto [ours, theirs] = std::mismatch(own.begin(), own.end(), next, whole.end());
    if (own.empty() || ours != own.end()) return segment;
    next = theirs;
  }
  return next == whole.end() ? std::nullopt : std::optional(segments - 1);
}

bool is_damaged(const Path& file) { return pictures_of_pieces({file}).front().empty(); }

void check_pieces(const std::vector<VideoTrack>& tracks, const Path& folder, std::size_t segments,
                  std::uint32_t segment_ms, std::string_view suffix) {
  std::vector<std::size_t> unsound;
  std::string fault;
  for (std::size_t index = 0; index < tracks.size(); ++index) {
    const auto segment = first_unsound_piece(tracks[index], folder, segments, index + 1, suffix);
    if (!segment) continue;
    // What a decoder makes up for the rest of a cut frame differs from run to run.
    if (*segment == segments - 1)
      refuse_cut_frame(tracks[index], piece_in(folder, *segment, index + 1, suffix));
    unsound.push_back(index);
    fault = fmt::format("segment {} of {} does not play alone as it does in the file. {}", *segment,
                        tracks[index].file.string(),
                        is_damaged(tracks[index].file)
                            ? "The file has a damaged frame."
                            : "Intra refresh does that, and so does a damaged frame.");
  }
  if (!unsound.empty()) throw BadInput(fault + mending_advice(tracks, segment_ms, unsound));
  for (std::size_t index = 0; index < tracks.size(); ++index) {
    if (has_lost_video(tracks[index], folder)) {
      throw BadInput(tracks[index].file.string() +
                     " is damaged: packets of its video are lost or repeated." +
                     mending_advice(tracks, segment_ms, {&index, 1}));
    }
    refuse_cut_frame(tracks[index], piece_in(folder, segments - 1, index + 1, suffix));
  }
}

// The base layer's files hold the whole stream at first. A layer may be missing from some segments.
// Returns the number of layers.
std::size_t split_pieces(const Path& folder, std::size_t segments) {
  const auto piece = [&](std::size_t segment, std::size_t index) {
    return piece_in(folder, segment, index + 1, kAv1LayerSuffix);
  };
  std::size_t most = 1;
  for (std::size_t segment = 0; segment < segments; ++segment)
    most = split_av1_layers(as_bytes(read_file(piece(segment, 0))), most).size();
  for (std::size_t segment = 0; most > 1 && segment < segments; ++segment) {
    const auto layers = split_av1_layers(as_bytes(read_file(piece(segment, 0))), most);
    for (std::size_t index = 0; index < most; ++index)
      write_file(piece(segment, index), as_text(layers[index]));
  }
  return most;
}

std::string sizes_csv(const Video& video, std::uint32_t segment_ms) {
  std::string text = "segment";
  for (std::uint32_t layer = 1; layer <= video.layers(); ++layer)
    text += fmt::format(",layer{}", layer);
  text += ",duration_ms";
  for (std::size_t segment = 0; segment < video.sizes.size(); ++segment)
    text += fmt::format("\n{},{},{}", segment, fmt::join(video.sizes[segment], ","), segment_ms);
  return text + "\n";
}

// Matroska is leaner than MP4, but FFmpeg 5 does not store in it how to turn the picture.
std::string_view container_for(const std::vector<VideoTrack>& tracks) {
  return std::ranges::any_of(tracks, &VideoTrack::degrees) ||
                 std::ranges::any_of(tracks, &VideoTrack::is_flipped)
             ? kMp4
             : kMatroska;
}

void cut_tracks(const std::vector<VideoTrack>& tracks, const std::vector<SegmentStarts>& starts,
                std::uint32_t segment_ms, const Path& folder, std::string_view suffix) {
  make_directory(folder);
  std::vector<std::size_t> misfits;
  for (std::size_t index = 0; index < tracks.size(); ++index) {
    try {
      cut_track(tracks[index], starts[index], folder, index + 1, suffix);
    } catch (const BadInput&) {
      if (suffix != kMp4) throw;
      // This throws too, unless the container was at fault.
      cut_track(tracks[index], starts[index], folder, index + 1, kMatroska);
      misfits.push_back(index);
    }
  }
  if (!misfits.empty()) {
    const VideoTrack& track = tracks[misfits.front()];
    throw BadInput(fmt::format("a turned picture needs MP4, which cannot hold the {} of {}.{}",
                               track.codec, track.file.string(),
                               mending_advice(tracks, segment_ms, misfits)));
  }
  check_pieces(tracks, folder, starts.front().size(), segment_ms, suffix);
}

// Returns how their names end.
std::string_view write_pieces(const std::vector<VideoTrack>& tracks,
                              const std::vector<SegmentStarts>& starts, std::uint32_t segment_ms,
                              const Path& folder) {
  if (tracks.size() == 1 && tracks.front().codec == "av1") {
    cut_tracks(tracks, starts, segment_ms, folder, kAv1LayerSuffix);
    const bool has_layers = split_pieces(folder, starts.front().size()) > 1;
    const bool is_plain = plays_as_bare_obus(tracks.front());
    // Only a whole segment's frames show the pace.
    if (is_plain && starts.front().size() > 1) return kAv1LayerSuffix;
    if (is_plain || has_layers) {
      save_presentation(tracks.front(), starts.front(), folder);
      return kAv1LayerSuffix;
    }
    std::filesystem::remove_all(folder);
  }
  cut_tracks(tracks, starts, segment_ms, folder, container_for(tracks));
  return container_for(tracks);
}

void write_import(const std::vector<VideoTrack>& tracks, const std::vector<SegmentStarts>& starts,
                  std::uint32_t segment_ms, const Path& out) {
  const Path folder = out / "files";
  const std::string_view suffix = write_pieces(tracks, starts, segment_ms, folder);
  sync_file_system(folder);

  const Scenario written = write_starter_scenario(
      out / "scenario.toml", {.files = piece_in("files", "{segment}", "{layer}", suffix).string(),
                              .segment_ms = segment_ms,
                              .renditions = tracks.size() > 1});
  write_file(out / "sizes.csv", sizes_csv(written.video, written.segment_ms));
}

}  // namespace

ImportedVideo import_video(const std::vector<Path>& inputs, std::uint32_t segment_ms,
                           const Path& out) {
  if (inputs.empty() || inputs.size() > kMaxLayers) {
    throw BadInput("give from 1 to " + counted(kMaxLayers, "video"));
  }
  if (segment_ms == 0 || segment_ms > kMaxSegmentMs) {
    throw BadInput("--segment-ms must be from 1 to " + with_commas(kMaxSegmentMs));
  }
  if (out.empty()) throw BadInput("--out needs the name of a directory");
  std::vector<VideoTrack> tracks(inputs.size());
  std::ranges::transform(inputs, tracks.begin(), probe_video);
  std::ranges::for_each(tracks, refuse_cut_container);
  std::ranges::stable_sort(tracks, {}, &VideoTrack::bytes);
  const std::vector<SegmentStarts> starts = segment_starts(tracks, segment_ms);

  const Descriptor lock = lock_directory(out);
  if (!lock) throw BadInput("another command is writing to " + out.string());
  const std::vector<Path> ours{out / "files", out / "sizes.csv", out / "scenario.toml"};
  // However an import ends, what it has not finished is here, and the next one clears it away.
  const Path draft = out / ".unfinished-import";
  // One that was killed while it moved its files out has left the last of them, and not the first.
  if (exists(draft / ours.back().filename())) {
    for (const Path& path : ours) {
      if (exists(draft / path.filename())) break;
      if (exists(path)) std::filesystem::rename(path, draft / path.filename());
    }
  }
  for (const Path& path : ours) {
    if (std::filesystem::exists(std::filesystem::symlink_status(path)))
      throw BadInput(path.string() + " exists already; name a new directory");
  }
  std::filesystem::remove_all(draft);
  WorkFolder work(draft);
  write_import(tracks, starts, segment_ms, draft);
  try {
    work.finish([&] {
      for (const Path& path : ours) std::filesystem::rename(work.file(path.filename()), path);
    });
    sync_directory(out);
    return {tracks, load_scenario({.file = ours.back()}).scenario};
  } catch (...) {
    std::error_code ignored;
    for (const Path& path : ours) std::filesystem::remove_all(path, ignored);
    throw;
  }
}

LayerSizes container_bytes(const Video& video) {
  LayerSizes bytes(video.layers());
  for (std::uint32_t layer = 0; layer < bytes.size(); ++layer) {
    const VideoStream& stream = video.streams[video.stream_of(layer)];
    if (stream.files.empty()) continue;
    const std::uint32_t own = layer - stream.first;
    const Path file = layer_file(stream, 0, own);
    for (const std::string_view suffix : {kMatroska, kMp4}) {
      if (!file.string().ends_with(piece_in("files", 0, own + 1, suffix).string())) continue;
      const std::uint64_t whole = video.sizes.front()[layer];
      bytes[layer] = whole - std::min(probe_video(file).bytes, whole);
    }
  }
  return bytes;
}

}  // namespace layercast::inline real_video
