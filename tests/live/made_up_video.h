// Video of random bytes, at 25 pictures a second.
#pragma once

#include <string>
#include <vector>

#include "core/base/random.h"
#include "live/complaint.h"
#include "live/media/demuxer.h"
#include "live/media/muxer.h"
#include "support/made_up_segment.h"

namespace layercast {

inline constexpr MediaTime kPicture = std::chrono::milliseconds(40);
inline const MediaTrack kH264{0x1b, {}};
inline const MediaTrack kAac{0x0f, {0x0a, 4, 'e', 'n', 'g', 0}};

// As much of H.264 as a reader of its start codes sees.
inline const Bytes kDelimiter{0, 0, 0, 1, 0x09, 0xf0};
inline const Bytes kParameterSets{0, 0, 0, 1, 0x67, 66, 1, 30, 0xe9, 0, 0, 0, 1, 0x68, 0xce, 0x3c};

inline Bytes made_up_picture(bool is_key, const Bytes& noise) {
  Bytes picture = kDelimiter;
  if (is_key) picture.insert(picture.end(), kParameterSets.begin(), kParameterSets.end());
  const Bytes slice = is_key ? Bytes{0, 0, 1, 0x65, 0x88} : Bytes{0, 0, 1, 0x41, 0x9a};
  picture.insert(picture.end(), slice.begin(), slice.end());
  for (const std::uint8_t byte : noise) picture.push_back(byte | 4);
  return picture;
}

struct ClipWish {
  MediaTime start = std::chrono::seconds(2);
  int pictures = 25;
  std::uint32_t most_bytes = 600;
  bool has_sound = true;
  MediaTime reordering{};  // By how much pictures are decoded before they are shown.
  std::uint64_t seed = 1;
};

inline Clip made_up_clip(const ClipWish& wish) {
  Random random(Stream::kLayerSizes, {wish.seed, static_cast<std::uint64_t>(wish.start.count())});
  const auto payload = [&] {
    const std::uint32_t size = 1 + random.below(wish.most_bytes);
    return random_bytes(size, random.next());
  };
  Clip clip{as_timestamp(wish.start), kPicture * wish.pictures, {kH264}, {}};
  if (wish.has_sound) clip.tracks.push_back(kAac);
  for (int picture = 0; picture < wish.pictures; ++picture) {
    const MediaTime time = kPicture * picture;
    clip.units.push_back({0, 0xe0, time, time - wish.reordering, picture == 0,
                          made_up_picture(picture == 0, payload())});
    if (wish.has_sound && picture % 5 == 0)
      clip.units.push_back({1, 0xc0, time, time, true, payload()});
  }
  return clip;
}

inline Bytes transport_stream_of(const std::vector<Clip>& clips) {
  Muxer muxer;
  Bytes stream;
  for (const Clip& clip : clips) {
    const Bytes more = muxer.write(clip).bytes;
    stream.insert(stream.end(), more.begin(), more.end());
  }
  return stream;
}

template <typename Kind>
std::vector<Kind> only(const std::vector<Demuxed>& found) {
  std::vector<Kind> kept;
  for (const Demuxed& item : found) {
    if (const Kind* one = std::get_if<Kind>(&item)) kept.push_back(*one);
  }
  return kept;
}

struct Complaints {
  Complain complainer() {
    return [this](const Complaint& complaint) {
      text += complaint.text + "\n";
      left_out += complaint.left_out;
      has_lasting = has_lasting || complaint.is_lasting;
    };
  }

  std::string text;
  bool has_lasting = false;
  UnitCount left_out;
};

}  // namespace layercast
