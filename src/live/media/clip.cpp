#include "live/media/clip.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <iterator>
#include <string>
#include <utility>

#include "live/media/clip.pb.h"

namespace layercast::inline live {
namespace {

Bytes bytes_in(const std::string& text) { return {text.begin(), text.end()}; }

bool is_within_a_cycle(std::int64_t ticks) {
  return -kTimestampCycle.count() < ticks && ticks < kTimestampCycle.count();
}

}  // namespace

void Clip::append(Clip next) {
  for (MediaUnit& unit : next.units) {
    unit.pts += length;
    unit.dts += length;
    units.push_back(std::move(unit));
  }
  length += next.length;
}

void Clip::take_sound_of(const Clip& other) {
  std::vector<MediaUnit> sound;
  std::ranges::remove_copy_if(other.units, std::back_inserter(sound), &MediaUnit::is_picture);
  std::vector<MediaTrack> all = other.tracks;
  all.front() = tracks.front();
  tracks = std::move(all);
  std::erase_if(units, [](const MediaUnit& unit) { return !unit.is_picture(); });
  std::ranges::move(sound, std::back_inserter(units));
  std::ranges::stable_sort(units, {}, &MediaUnit::dts);
}

std::size_t Clip::picture_bytes() const {
  std::size_t bytes = 0;
  for (const MediaUnit& unit : units) bytes += unit.is_picture() ? unit.bytes.size() : 0;
  return bytes;
}

Bytes packed_clip(const Clip& clip) { return packed_rest(clip, {}); }

Bytes packed_ahead(std::uint32_t track, ByteView bytes, bool is_first) {
  wire::PackedClip message;
  wire::PackedClip::Piece& piece = *message.add_ahead();
  piece.set_track(track);
  piece.set_data(std::string(as_text(bytes)));
  return bytes_in(std::string(is_first ? 1 : 0, '\0') + message.SerializeAsString());
}

Bytes packed_rest(const Clip& clip, const BytesAhead& ahead) {
  const bool is_in_pieces = !std::ranges::all_of(ahead, &Bytes::empty);
  std::vector<ByteView> unused(ahead.begin(), ahead.end());
  wire::PackedClip message;
  message.set_start(clip.start.count());
  message.set_length(clip.length.count());
  for (const MediaTrack& track : clip.tracks) {
    wire::PackedClip::Track& packed = *message.add_tracks();
    packed.set_type(track.type);
    packed.set_descriptors(std::string(as_text(track.descriptors)));
  }
  for (const MediaUnit& unit : clip.units) {
    wire::PackedClip::Unit& packed = *message.add_units();
    packed.set_track(unit.track);
    packed.set_stream_id(unit.stream_id);
    packed.set_pts(unit.pts.count());
    packed.set_pts_after_dts((unit.pts - unit.dts).count());
    packed.set_is_key(unit.is_key);
    ByteView& guess = unused.at(unit.track);
    const std::size_t gone = std::ranges::mismatch(guess, unit.bytes).in1 - guess.begin();
    guess = guess.subspan(gone);
    packed.set_bytes_ahead(gone);
    packed.set_data(std::string(as_text(ByteView(unit.bytes).subspan(gone))));
  }
  if (is_in_pieces) return bytes_in(message.SerializeAsString());
  using google::protobuf::io::CodedOutputStream;
  const auto size = static_cast<std::uint32_t>(message.ByteSizeLong());
  Bytes bytes(CodedOutputStream::VarintSize32(size) + size);
  message.SerializeWithCachedSizesToArray(
      CodedOutputStream::WriteVarint32ToArray(size, bytes.data()));
  return bytes;
}

std::optional<Clip> unpacked_clip(ByteView bytes) {
  google::protobuf::io::CodedInputStream stream(bytes.data(), static_cast<int>(bytes.size()));
  int size = 0;
  if (!stream.ReadVarintSizeAsInt(&size)) return std::nullopt;
  const ByteView rest = bytes.subspan(stream.CurrentPosition());
  if (size == 0) size = static_cast<int>(rest.size());
  wire::PackedClip message;
  if (std::cmp_less(rest.size(), size) || !message.ParseFromArray(rest.data(), size))
    return std::nullopt;

  Clip clip{.start = as_timestamp(MediaTime(message.start())),
            .length = as_timestamp(MediaTime(message.length()))};
  for (const wire::PackedClip::Track& track : message.tracks()) {
    if (track.descriptors().size() > kMaxDescriptorBytes) return std::nullopt;
    clip.tracks.push_back({static_cast<std::uint8_t>(track.type()), bytes_in(track.descriptors())});
  }
  if (clip.tracks.empty() || clip.tracks.size() > kMaxTracks) return std::nullopt;
  std::array<std::string, kMaxTracks> ahead;
  for (const wire::PackedClip::Piece& piece : message.ahead()) {
    if (piece.track() >= kMaxTracks) return std::nullopt;
    ahead[piece.track()] += piece.data();
  }
  std::vector<std::string_view> unused(ahead.begin(), ahead.end());
  for (const wire::PackedClip::Unit& unit : message.units()) {
    if (unit.track() >= clip.tracks.size() || unit.bytes_ahead() > unused[unit.track()].size() ||
        !is_within_a_cycle(unit.pts()) || !is_within_a_cycle(unit.pts_after_dts())) {
      return std::nullopt;
    }
    std::string_view& guess = unused[unit.track()];
    clip.units.push_back(
        {.track = unit.track(),
         .stream_id = static_cast<std::uint8_t>(unit.stream_id()),
         .pts = MediaTime(unit.pts()),
         .dts = MediaTime(unit.pts() - unit.pts_after_dts()),
         .is_key = unit.is_key(),
         .bytes = bytes_in(std::string(guess.substr(0, unit.bytes_ahead())) + unit.data())});
    guess.remove_prefix(unit.bytes_ahead());
  }
  return clip;
}

}  // namespace layercast::inline live
