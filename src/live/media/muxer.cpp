#include "live/media/muxer.h"

#include <algorithm>
#include <utility>

#include "live/media/transport_stream.h"

namespace layercast::inline live {
namespace {

using namespace std::chrono_literals;

// By how much the program's clock is behind the pictures. FFmpeg holds sound back for up to 350 ms.
constexpr MediaTime kClockLag = 400ms;
// Sound that was further ahead of its pictures had a stray timestamp, and overlaps nothing.
constexpr MediaTime kMostSoundAhead = 1s;
constexpr std::uint16_t kProgram = 1;

// The highest byte comes first.
void put(Bytes& bytes, std::uint64_t number, int count) {
  while (count-- > 0) bytes.push_back(static_cast<std::uint8_t>(number >> (8 * count)));
}

void put(Bytes& bytes, ByteView more) { bytes.insert(bytes.end(), more.begin(), more.end()); }

// Four bits name its kind, and a set bit follows each of its three parts.
void put_timestamp(Bytes& bytes, std::uint64_t kind, MediaTime time) {
  const auto ticks = static_cast<std::uint64_t>(as_timestamp(time).count());
  put(bytes, kind << 4 | ticks >> 30 << 1 | 1, 1);
  put(bytes, ticks >> 15 << 1 | 1, 2);
  put(bytes, ticks << 1 | 1, 2);
}

}  // namespace

std::size_t MuxedClip::bytes_due(MediaTime elapsed) const {
  const auto next = std::ranges::find_if(
      units, [elapsed](const UnitStart& unit) { return unit.decoded > elapsed; });
  return next == units.end() ? bytes.size() : next->byte;
}

MuxedClip Muxer::write(const Clip& clip) {
  // The program's clock should not start below zero.
  const MediaTime start = next_start_.value_or(std::max<MediaTime>(clip.start, 1s));
  MediaTime end = start + clip.length;
  const auto first = std::ranges::find_if(clip.units, &MediaUnit::is_picture);
  const MediaTime first_dts = first == clip.units.end() ? MediaTime() : first->dts;
  MuxedClip muxed;
  write_tables(clip.tracks);

  const auto before = std::exchange(last_dts_, {last_dts_.front()});
  for (const MediaUnit& unit : clip.units) {
    const MediaTime pts = start + unit.pts;
    MediaTime dts = start + unit.dts;
    std::optional<MediaTime>& last = last_dts_[unit.track];
    if (unit.is_picture()) {
      // A rendition that reorders its pictures starts to decode earlier than one that does not.
      if (last) dts = std::min(pts, std::max(dts, *last + MediaTime(1)));
      end = std::max(end, pts + MediaTime(1));
    } else if (before[unit.track] && dts <= before[unit.track] &&
               before[unit.track] < start + kMostSoundAhead) {
      continue;
    }
    last = dts;
    muxed.units.push_back({unit.dts - first_dts, written_.size()});
    write_unit(unit, pts, dts);
  }
  next_start_ = end;
  muxed.bytes = std::exchange(written_, {});
  return muxed;
}

void Muxer::write_tables(const std::vector<MediaTrack>& tracks) {
  constexpr std::uint16_t kAbovePid = 0xe000;
  constexpr std::uint16_t kAboveLength = 0xf000;
  if (!tracks_.empty() && tracks != tracks_) version_ = (version_ + 1) % 32;
  tracks_ = tracks;

  Bytes programs;
  put(programs, kProgram, 2);
  put(programs, kAbovePid | kPmtPid, 2);
  write_section(pat_, ts::kPatId, 0, programs);

  Bytes program;
  put(program, kAbovePid | kFirstTrackPid, 2);  // The pictures carry the clock.
  const auto registered =
      std::ranges::find_if(tracks, [](const MediaTrack& one) { return one.registration != 0; });
  put(program, kAboveLength | (registered == tracks.end() ? 0 : ts::kRegistrationBytes), 2);
  if (registered != tracks.end()) {
    put(program, ts::kRegistrationTag << 8 | 4, 2);
    put(program, registered->registration, 4);
  }
  for (std::size_t track = 0; track < tracks.size(); ++track) {
    lanes_[track].pid = kFirstTrackPid + track;
    put(program, tracks[track].type, 1);
    put(program, kAbovePid | lanes_[track].pid, 2);
    put(program, kAboveLength | tracks[track].descriptors.size(), 2);
    put(program, tracks[track].descriptors);
  }
  write_section(pmt_, ts::kPmtId, version_, program);
}

void Muxer::write_section(Lane& lane, std::uint8_t table, std::uint8_t version, ByteView body) {
  constexpr std::size_t kHeadAfterLength = 5;
  Bytes payload{0, table};  // The section begins at once.
  put(payload, 0xb000 | (kHeadAfterLength + body.size() + ts::kCrcBytes), 2);
  put(payload, kProgram, 2);
  put(payload, 0xc1 | version << 1, 1);
  put(payload, 0, 2);  // It is the first section, and the last.
  put(payload, body);
  put(payload, ts::crc_of(ByteView(payload).subspan(1)), ts::kCrcBytes);
  payload.resize(round_up(payload.size(), ts::kPayloadBytes), ts::kStuffing);
  write_packets(lane, {}, payload);
}

void Muxer::write_unit(const MediaUnit& unit, MediaTime pts, MediaTime dts) {
  const bool has_dts = dts != pts;
  const std::size_t timestamp_bytes = ts::kTimestampBytes * (has_dts ? 2 : 1);
  // With its length, a player need not wait for the next picture to know that this one is whole.
  const std::size_t length =
      ts::kPesFixedBytes - ts::kPesStartBytes + timestamp_bytes + unit.bytes.size();
  Bytes pes{0, 0, 1, unit.stream_id};
  put(pes, length <= 0xffff ? length : 0, 2);
  put(pes, 0x80, 1);
  put(pes, ts::kHasPts | (has_dts ? ts::kHasDts : 0), 1);
  put(pes, timestamp_bytes, 1);
  put_timestamp(pes, has_dts ? 3 : 2, pts);
  if (has_dts) put_timestamp(pes, 1, dts);
  put(pes, unit.bytes);

  Bytes adaptation;
  const int flags = (unit.is_key ? ts::kIsRandomAccess : 0) | (unit.is_picture() ? ts::kHasPcr : 0);
  if (flags != 0) put(adaptation, flags, 1);
  if (unit.is_picture()) put(adaptation, as_timestamp(dts - kClockLag).count() << 15 | 0x7e00, 6);
  write_packets(lanes_[unit.track], std::move(adaptation), pes);
}

void Muxer::write_packets(Lane& lane, Bytes adaptation, ByteView payload) {
  for (bool is_first = true; !payload.empty(); is_first = false) {
    const std::size_t room = ts::kPayloadBytes - (adaptation.empty() ? 0 : 1 + adaptation.size());
    const std::size_t taken = std::min(room, payload.size());
    const std::size_t field = ts::kPayloadBytes - taken;
    put(written_, ts::kSyncByte, 1);
    put(written_, (is_first ? ts::kStartsUnit << 8 : 0) | lane.pid, 2);
    put(written_, ts::kHasPayload | (field > 0 ? ts::kHasAdaptation : 0) | lane.counter, 1);
    lane.counter = (lane.counter + 1) & 0xf;
    if (field > 0) {
      // The field also fills the last packet up.
      if (adaptation.empty()) adaptation.push_back(0);
      adaptation.resize(field - 1, ts::kStuffing);
      put(written_, adaptation.size(), 1);
      put(written_, adaptation);
      adaptation.clear();
    }
    put(written_, payload.first(taken));
    payload = payload.subspan(taken);
  }
}

}  // namespace layercast::inline live
