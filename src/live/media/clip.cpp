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

// A track goes on in its equal, or else in another of its codec.
std::vector<std::uint32_t> Clip::take_tracks(const std::vector<MediaTrack>& others) {
  std::vector<std::uint32_t> places(others.size(), kMaxTracks);
  for (const bool must_be_equal : {true, false}) {
    for (std::size_t index = 0; index < others.size(); ++index) {
      const MediaTrack& other = others[index];
      for (std::uint32_t place = 0; place < kMaxTracks && places[index] == kMaxTracks; ++place) {
        if (place == tracks.size() && !must_be_equal) tracks.push_back(other);
        if (place >= tracks.size() || std::ranges::count(places, place) > 0) continue;
        if (must_be_equal ? tracks[place] != other : tracks[place].type != other.type) continue;
        tracks[place] = other;
        places[index] = place;
      }
    }
  }
  return places;
}

void Clip::append(Clip next) {
  const std::vector<std::uint32_t> places = take_tracks(next.tracks);
  for (MediaUnit& unit : next.units) {
    unit.track = places[unit.track];
    if (unit.track == kMaxTracks) continue;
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
  // Each track keeps its order, even where a timestamp is stray.
  auto next = sound.begin();
  for (MediaUnit& unit : std::exchange(units, {})) {
    if (!unit.is_picture()) continue;
    while (next != sound.end() && next->dts < unit.dts) units.push_back(std::move(*next++));
    units.push_back(std::move(unit));
  }
  std::move(next, sound.end(), std::back_inserter(units));
}

UnitCount Clip::count() const {
  UnitCount all;
  for (const MediaUnit& unit : units) all += unit.count();
  return all;
}

std::size_t Clip::picture_bytes() const {
  std::size_t bytes = 0;
  for (const MediaUnit& unit : units) bytes += unit.is_picture() ? unit.bytes.size() : 0;
  return bytes;
}

Bytes packed_clip(const Clip& clip) {
  wire::PackedClip message;
  message.set_start(clip.start.count());
  message.set_length(clip.length.count());
  for (const MediaTrack& track : clip.tracks) {
    wire::PackedClip::Track& packed = *message.add_tracks();
    packed.set_type(track.type);
    packed.set_descriptors(std::string(as_text(track.descriptors)));
    packed.set_registration(track.registration);
  }
  for (const MediaUnit& unit : clip.units) {
    wire::PackedClip::Unit& packed = *message.add_units();
    packed.set_track(unit.track);
    packed.set_stream_id(unit.stream_id);
    packed.set_pts(unit.pts.count());
    packed.set_pts_after_dts((unit.pts - unit.dts).count());
    packed.set_is_key(unit.is_key);
    packed.set_data(std::string(as_text(unit.bytes)));
  }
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
  wire::PackedClip message;
  if (std::cmp_less(rest.size(), size) || !message.ParseFromArray(rest.data(), size))
    return std::nullopt;

  Clip clip{.start = as_timestamp(MediaTime(message.start())),
            .length = as_timestamp(MediaTime(message.length()))};
  for (const wire::PackedClip::Track& track : message.tracks()) {
    if (track.descriptors().size() > kMaxDescriptorBytes) return std::nullopt;
    clip.tracks.push_back({static_cast<std::uint8_t>(track.type()), bytes_in(track.descriptors()),
                           track.registration()});
  }
  if (clip.tracks.empty() || clip.tracks.size() > kMaxTracks) return std::nullopt;
  for (const wire::PackedClip::Unit& unit : message.units()) {
    if (unit.track() >= clip.tracks.size() || !is_within_a_cycle(unit.pts()) ||
        !is_within_a_cycle(unit.pts_after_dts())) {
      return std::nullopt;
    }
    clip.units.push_back({.track = unit.track(),
                          .stream_id = static_cast<std::uint8_t>(unit.stream_id()),
                          .pts = MediaTime(unit.pts()),
                          .dts = MediaTime(unit.pts() - unit.pts_after_dts()),
                          .is_key = unit.is_key(),
                          .bytes = bytes_in(unit.data())});
  }
  return clip;
}

}  // namespace layercast::inline live
