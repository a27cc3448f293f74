#include "video/screen.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <fstream>

#include "core/scenario/source.h"
#include "results/outcomes/outcome_reader.h"
#include "study/simulation/replay.h"
#include "video/av1_layers.h"
#include "video/ffmpeg.h"
#include "video/presentation.h"
#include "video/work_folder.h"

namespace layercast::inline real_video {
namespace {

// So that the finished video can be moved into its place.
Path make_folder_beside(const Path& file) {
  std::string name = file.string() + ".XXXXXX";
  if (mkdtemp(name.data()) == nullptr) throw_errno("cannot write beside " + file.string());
  return name;
}

std::size_t frames_found_in(const Path& file) {
  try {
    return probe_video(file).frames.size();
  } catch (const BadInput&) {
    return 0;
  }
}

bool is_bare_h264(const Path& file) {
  std::array<char, 4> start{};
  std::ifstream(file).read(start.data(), start.size());
  return start == std::array<char, 4>{0, 0, 0, 1};
}

struct Size {
  double width = 0;
  double height = 0;
};

// 4:2:0 needs even sides.
double even(double side) { return 2 * std::max(std::round(side / 2), 1.0); }

Size upright_size(const auto& picture) {
  const Size size{even(picture.width), even(picture.height)};
  return picture.degrees % 180 == 0 ? size : Size{size.height, size.width};
}

// A piece that is no video has none, and matters only to a phone that plays it.
Size size_found_in(const Path& file) {
  try {
    return upright_size(probe_video(file));
  } catch (const BadInput&) {
    return {};
  }
}

Size larger(Size first, Size second) {
  return second.width * second.height > first.width * first.height ? second : first;
}

// But for the rounding of a side to an even length, as 426x240 is of 16:9.
bool has_shape_of(Size picture, Size other) {
  return std::abs(picture.width * other.height - picture.height * other.width) <
         2 * std::max(other.width, other.height);
}

// As large as it fits, with black around it.
std::string filters_to_fit(Size picture, Size screen) {
  const double scale = std::min(screen.width / picture.width, screen.height / picture.height);
  return fmt::format("scale=size={}x{}:out_range=tv,setsar=1,format=yuv420p,pad={}:{}:-1:-1",
                     even(scale * picture.width), even(scale * picture.height), screen.width,
                     screen.height);
}

// Segments differ in size, and may in codec and frame rate, so each is encoded alone.
class ScreenRecorder {
 public:
  ScreenRecorder(const Scenario& scenario, std::size_t stream, const Path& file)
      : folder_(make_folder_beside(file)),
        is_raw_(has_av1_layers(scenario.video.streams[stream])),
        input_(folder_.file(is_raw_ ? "segment.obu" : "segment")),
        segment_ms_(scenario.segment_ms) {
    if (is_raw_)
      shown_ = load_presentation(layer_file(scenario.video.streams[stream], 0, 0).parent_path());
  }

  // Every segment's layers go through here first. The screen is as large as the largest picture.
  void measure(std::span<const Bytes> layers) {
    write_file(input_, as_text(is_raw_ ? join_av1_layers(layers) : layers.back()));
    const VideoTrack best = probe_video(input_);
    if (pictures_.empty()) frames_ = best.frames.size();
    Size picture = shown_ ? upright_size(*shown_) : upright_size(best);
    // A cheaper rendition may have more pixels.
    for (const Bytes& rendition : layers.first(is_raw_ ? 0 : layers.size() - 1)) {
      write_file(input_, as_text(rendition));
      picture = larger(picture, size_found_in(input_));
    }
    pictures_.push_back(picture);
    screen_ = larger(screen_, picture);
  }

  // OBUs have no times, so unless the import kept those, their frames are spread evenly. The last
  // segment may be short or long.
  void add(ByteView stream, bool is_last) {
    write_file(input_, as_text(stream));
    std::vector<std::string> words;
    if (is_raw_) {
      const std::size_t frames = count_av1_frames(stream);
      frames_ = is_last ? std::max(frames_, frames) : frames;
      words = {"-f", "obu", "-framerate", rate()};
    }
    words.insert(words.end(), {"-i", ffmpeg_url(input_)});
    const VideoTrack own = probe_video(input_);
    if (!shown_ && !has_shape_of(upright_size(own), pictures_[segments_]))
      pictures_[segments_] = upright_size(own);
    // Or it would be shown by the matrix of the segment before. Players guess by the size.
    if (!own.names_colour_matrix) {
      const bool is_hd = std::min(own.width, own.height) > 576;
      words.insert(words.end(), {"-colorspace", is_hd ? "bt709" : "smpte170m"});
    }
    std::string filters = shown_ ? shown_->filters(segments_) : "";
    if (!is_last) filters += keep_within_segment();
    encode(std::move(words), filters);
  }

  void add_black() {
    encode({"-f", "lavfi", "-i", fmt::format("color=black:r={}:d={}ms", rate(), segment_ms_)}, "");
  }

  void finish(const Path& file) const {
    const Path list = folder_.file("list.txt");
    const Path output = folder_.file("output");
    const Path whole = output / ("whole" + file.extension().string());
    make_directory(output);
    write_file(list, list_);
    try {
      run_ffmpeg(file, {"-f", "concat", "-safe", "0", "-i", ffmpeg_url(list), "-c", "copy",
                        ffmpeg_url(whole)});
    } catch (const BadInput& refusal) {
      throw BadInput(fmt::format(
          "{}\n--out needs a kind of file that holds H.264, such as seat.mp4", refusal.what()));
    }
    if (std::distance(std::filesystem::directory_iterator(output), {}) > 1) {
      throw BadInput(file.string() +
                     " would be several files; --out needs a name such as seat.mp4");
    }
    if (is_bare_h264(whole))
      throw BadInput(file.string() + " would hold no times; --out needs a name such as seat.mp4");
    if (const std::size_t found = frames_found_in(whole); found != frames_encoded_) {
      throw MachineFailure(fmt::format("cannot write {}: {} of {} frames reached the disk",
                                       file.string(), found, frames_encoded_));
    }
    std::filesystem::rename(whole, file);
  }

 private:
  std::string rate() const { return fmt::format("{}/{}", 1000 * frames_, segment_ms_); }

  // Before a late cut, a piece is longer than its segment, though not twice as long. The frames
  // beyond share the segment's last hundredth.
  std::string keep_within_segment() const {
    return fmt::format("settb=AVTB,setpts='min(PTS,{0}/TB+(PTS-{0}/TB)/128)',",
                       0.99e-3 * segment_ms_);
  }

  // Each frame keeps its time within the segment, and each segment begins by the run's clock.
  void encode(std::vector<std::string> words, const std::string& own_filters) {
    const std::string filters =
        "setpts=PTS-STARTPTS," + own_filters + filters_to_fit(pictures_[segments_], screen_);
    const std::string piece = ffmpeg_url(folder_.file(fmt::format("{}.mp4", segments_++)));
    words.insert(words.end(), {"-an", "-vf", filters, "-fps_mode", "passthrough"});
    words.insert(words.end(),
                 {"-enc_time_base", "1/90000", "-c:v", "libx264", "-preset", "veryfast"});
    words.insert(words.end(), {"-crf", "16", "-bf", "0", piece});
    frames_encoded_ += run_ffmpeg(input_, std::move(words));
    list_ += fmt::format("file {}\nduration {}ms\n", in_single_quotes(piece), segment_ms_);
  }

  WorkFolder folder_;
  bool is_raw_;
  Path input_;
  std::uint32_t segment_ms_;
  std::optional<Presentation> shown_;
  std::vector<Size> pictures_;
  Size screen_;
  std::size_t frames_ = 0;  // In a whole segment.
  std::size_t frames_encoded_ = 0;
  std::string list_;
  std::uint32_t segments_ = 0;
};

std::uint32_t recorded_layer(const RunDirectory& run, std::uint32_t phone, std::uint32_t segment) {
  const std::optional<Outcome> outcome =
      OutcomeReader(run).read(segment).at(run.settings().assignment().seat_of(phone));
  return outcome && outcome->absent == Absence::kPresent ? outcome->layer : 0;
}

// A replay has no deadline and no absence, so the run's record limits it.
std::uint32_t layer_on_screen(const Replay& replayed, std::uint32_t recorded) {
  const auto layer = std::min<std::uint32_t>(recorded, replayed.account.outcome.layer);
  return layer > 0 && replayed.account.layers[layer - 1].verified ? layer : 0;
}

}  // namespace

bool has_av1_layers(const VideoStream& stream) {
  return !stream.renditions && stream.files.ends_with(kAv1LayerSuffix);
}

Bytes playable_bytes(const VideoStream& stream, const PhoneAccount& account, std::size_t layer) {
  if (!has_av1_layers(stream)) return account.layers[layer - 1].bytes;
  std::vector<Bytes> layers(layer);
  for (std::size_t index = 0; index < layer; ++index) layers[index] = account.layers[index].bytes;
  return join_av1_layers(layers);
}

std::vector<std::uint32_t> record_screen(const RunDirectory& run, std::uint32_t phone,
                                         const Path& file, const Progress& progress) {
  constexpr std::string_view kTask = "encoding";
  const Scenario& scenario = run.settings().scenario;
  require_below(phone, scenario.phones(), "phone");
  const Group& group = scenario.groups[scenario.group_of(phone)];
  const VideoStream& stream = scenario.video.streams[group.stream];
  if (stream.files.empty() ||
      !(scenario.ladder_of(group).layers() == 1 || stream.renditions || has_av1_layers(stream))) {
    throw BadInput("this run's video cannot be played; `layercast import` makes one that can");
  }
  if (!file.has_extension()) throw BadInput("--out needs a name such as seat.mp4");
  if (std::filesystem::exists(file)) throw BadInput(file.string() + " exists already");
  ScreenRecorder recorder(scenario, group.stream, file);
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    progress("measuring", segment, scenario.segments);
    const std::vector<Bytes> all = read_layers(scenario, segment);
    recorder.measure(scenario.ladder_of(group).part_of(all));
  }
  std::vector<std::uint32_t> layers(scenario.segments);
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    progress(kTask, segment, scenario.segments);
    // A segment that never went on air has no plan to replay.
    const std::uint32_t recorded = recorded_layer(run, phone, segment);
    const Replay replayed = recorded > 0 ? replay(run, phone, segment) : Replay();
    layers[segment] = layer_on_screen(replayed, recorded);
    if (layers[segment] == 0) {
      recorder.add_black();
    } else {
      recorder.add(playable_bytes(stream, replayed.account, layers[segment]),
                   segment + 1 == scenario.segments);
    }
  }
  recorder.finish(file);
  progress(kTask, scenario.segments, scenario.segments);
  return layers;
}

}  // namespace layercast::inline real_video
