#include "live/send/filmed_segment.h"

#include <algorithm>

namespace layercast::inline live {
namespace {

// At most `most` bytes of one track of the GOPs, after the first `skipped`.
Bytes bytes_in(const std::vector<const Clip*>& gops, std::uint32_t track, std::size_t skipped,
               std::size_t most) {
  Bytes bytes;
  for (const Clip* gop : gops) {
    for (const MediaUnit& unit : gop->units) {
      if (unit.track != track) continue;
      const ByteView rest = ByteView(unit.bytes).subspan(std::min(skipped, unit.bytes.size()));
      skipped -= unit.bytes.size() - rest.size();
      bytes.insert(bytes.end(), rest.begin(),
                   rest.begin() + std::min(rest.size(), most - bytes.size()));
    }
  }
  return bytes;
}

// Takes pictures, or else sound, from the end until so many bytes are gone. No picture needs one
// that is decoded after it. The key frame stays. Returns how many units went.
std::uint32_t cut_last(Clip& clip, bool of_pictures, std::size_t bytes) {
  const std::size_t key =
      std::ranges::find_if(clip.units, &MediaUnit::is_picture) - clip.units.begin();
  std::uint32_t cut = 0;
  for (std::size_t index = clip.units.size(); bytes > 0 && index-- > 0;) {
    if (index == key || clip.units[index].is_picture() != of_pictures) continue;
    bytes -= std::min(bytes, clip.units[index].bytes.size());
    clip.units.erase(clip.units.begin() + index);
    ++cut;
  }
  return cut;
}

// A lost picture is noticed less than lost sound. But one that has gone ahead frees only its
// description, so those go last. Returns false if only the key frame is left.
bool shorten(Clip& clip, std::size_t pictures_ahead, std::size_t bytes, CutEnd& cut) {
  const std::size_t unsent = std::max(clip.picture_bytes(), pictures_ahead) - pictures_ahead;
  std::uint32_t pictures = cut_last(clip, /*of_pictures=*/true, std::min(bytes, unsent));
  if (pictures == 0 && cut_last(clip, /*of_pictures=*/false, bytes) > 0) {
    cut.has_sound = true;
    return true;
  }
  if (pictures == 0) pictures = cut_last(clip, /*of_pictures=*/true, bytes);
  cut.pictures += pictures;
  return pictures > 0;
}

}  // namespace

FilmedSegment::FilmedSegment(const PacketEncoder& encoder, std::uint32_t number)
    : number_(number), chunks_(encoder, number), ahead_(chunks_.room().size()) {}

std::vector<TimedPacket> FilmedSegment::add(const HeldGops& held) {
  const std::vector<std::uint32_t> wanted = chunks_.wanted();
  const std::vector<std::uint32_t> room = chunks_.room();
  std::vector<Bytes> chunk(ahead_.size());
  // All get the sound of the lowest that has any.
  const auto with_sound = std::ranges::find_if(
      held, [](const auto& gops) { return !gops.empty() && gops.front()->tracks.size() > 1; });
  for (std::size_t index = 0; index < chunk.size(); ++index) {
    Bytes& pieces = chunk[index];
    for (std::uint32_t track = 0; track < kMaxTracks && pieces.size() < wanted[index]; ++track) {
      Bytes& ahead = ahead_[index][track];
      const Bytes bytes =
          bytes_in(track > 0 && with_sound != held.end() ? *with_sound : held[index], track,
                   ahead.size(), wanted[index] - pieces.size());
      const Bytes piece =
          packed_ahead(track, bytes, std::ranges::all_of(ahead_[index], &Bytes::empty));
      if (bytes.empty() || pieces.size() + piece.size() > room[index]) continue;
      pieces.insert(pieces.end(), piece.begin(), piece.end());
      ahead.insert(ahead.end(), bytes.begin(), bytes.end());
    }
  }
  std::vector<TimedPacket> packets = chunks_.add(chunk);
  packets_ahead_ += packets.size();
  return packets;
}

FinishedSegment FilmedSegment::finish(RenditionClips clips) {
  FinishedSegment finished{.packets_ahead = packets_ahead_,
                           .bytes = std::vector<std::uint32_t>(clips.size())};
  const std::vector<std::uint32_t> room = chunks_.room();
  std::vector<Bytes> chunk(clips.size());
  bool is_lowest = true;
  for (std::size_t index = 0; index < clips.size(); ++index) {
    Bytes& rest = chunk[index];
    if (std::optional<Clip>& clip = clips[index]) {
      rest = packed_rest(*clip, ahead_[index]);
      finished.bytes[index] = rest.size();
      for (const Bytes& ahead : ahead_[index]) finished.bytes[index] += ahead.size();
      while (is_lowest && rest.size() > room[index] &&
             shorten(*clip, ahead_[index].front().size(), rest.size() - room[index], finished.cut))
        rest = packed_rest(*clip, ahead_[index]);
      is_lowest = false;
    }
    finished.too_large[index] = rest.size() > room[index];
    if (rest.empty() || finished.too_large[index]) chunks_.drop(index);
  }
  finished.sent = chunks_.finish(chunk);
  return finished;
}

}  // namespace layercast::inline live
