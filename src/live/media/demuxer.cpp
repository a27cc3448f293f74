#include "live/media/demuxer.h"

#include <algorithm>
#include <array>
#include <utility>

#include "live/media/transport_stream.h"

namespace layercast::inline live {
namespace {

// MPEG-1, MPEG-2 and MPEG-4 video, H.264, H.265 and H.266.
constexpr std::array<std::uint8_t, 6> kPictureTypes{0x01, 0x02, 0x10, 0x1b, 0x24, 0x33};
// MPEG audio, private PES such as Opus or subtitles, AAC in ADTS and LATM, ID3, AC-3 and E-AC-3.
constexpr std::array<std::uint8_t, 8> kSoundTypes{0x03, 0x04, 0x06, 0x0f, 0x11, 0x15, 0x81, 0x87};

// The low bits of two bytes.
std::uint16_t number_at(ByteView bytes, std::size_t at, int bits) {
  return (bytes[at] << 8 | bytes[at + 1]) & ((1 << bits) - 1);
}

MediaTime timestamp_at(ByteView bytes, std::size_t at) {
  return MediaTime(std::int64_t{bytes[at] >> 1 & 7} << 30 |
                   number_at(bytes, at + 1, 16) >> 1 << 15 | number_at(bytes, at + 3, 16) >> 1);
}

void append(Bytes& bytes, ByteView more) { bytes.insert(bytes.end(), more.begin(), more.end()); }

}  // namespace

std::vector<Demuxed> Demuxer::push(ByteView bytes) {
  append(unread_, bytes);
  ByteView rest = unread_;
  // One sync byte can be chance, so it takes two to find the step.
  while (rest.size() >= ts::kPacketBytes + (is_in_step_ ? 0 : 1)) {
    is_in_step_ =
        rest[0] == ts::kSyncByte && (is_in_step_ || rest[ts::kPacketBytes] == ts::kSyncByte);
    if (is_in_step_) read_packet(rest.first(ts::kPacketBytes));
    if (!is_in_step_) ++stray_bytes_;
    rest = rest.subspan(is_in_step_ ? ts::kPacketBytes : 1);
  }
  unread_ = Bytes(rest.begin(), rest.end());
  return std::exchange(found_, {});
}

std::vector<Demuxed> Demuxer::finish() {
  for (std::uint32_t track = 0; track < lanes_.size(); ++track) end_unit(track);
  return std::exchange(found_, {});
}

void Demuxer::read_packet(ByteView bytes) {
  if ((bytes[1] & ts::kIsDamaged) != 0 || (bytes[3] & ts::kIsScrambled) != 0 ||
      (bytes[3] & ts::kHasPayload) == 0) {
    return;
  }
  Packet packet{.starts_unit = (bytes[1] & ts::kStartsUnit) != 0,
                .counter = static_cast<std::uint8_t>(bytes[3] & 0xf),
                .payload = bytes.last(ts::kPayloadBytes)};
  if ((bytes[3] & ts::kHasAdaptation) != 0) {
    const std::size_t length = packet.payload[0];
    if (length + 1 >= ts::kPayloadBytes) return;
    if (length > 0) packet.flags = packet.payload[1];
    packet.payload = packet.payload.subspan(length + 1);
  }

  const std::uint16_t pid = number_at(bytes, 1, 13);
  if (pid == ts::kPatPid || pid == pmt_pid_) {
    read_table_packet(packet, pid == ts::kPatPid ? pat_ : pmt_);
  } else if (const auto lane = std::ranges::find(lanes_, pid, &Lane::pid); lane != lanes_.end()) {
    read_track_packet(packet, lane - lanes_.begin());
  }
}

// The CRC shows any packet that a table lacks.
void Demuxer::read_table_packet(const Packet& packet, Bytes& section) {
  const ByteView bytes = packet.payload.subspan(packet.starts_unit ? 1 : 0);
  const std::size_t of_previous =
      packet.starts_unit ? std::min<std::size_t>(packet.payload[0], bytes.size()) : bytes.size();
  if (!section.empty()) {
    append(section, bytes.first(of_previous));
    read_section(section);
  }
  if (!packet.starts_unit) return;
  section.clear();
  append(section, bytes.subspan(of_previous));
  read_section(section);
}

// Empties it once it is whole.
void Demuxer::read_section(Bytes& section) {
  constexpr std::size_t kBytesToLength = 3;
  constexpr std::size_t kHeadBytes = 8;
  if (section.size() < kBytesToLength) return;
  const std::size_t size = kBytesToLength + number_at(section, 1, 12);
  if (section.size() < size) return;
  const bool is_pat = &section == &pat_;
  const Bytes held = std::exchange(section, {});
  const ByteView whole = ByteView(held).first(size);
  if (size < kHeadBytes + ts::kCrcBytes || ts::crc_of(whole) != 0) return;
  const bool is_current_and_first = (whole[5] & 1) != 0 && whole[6] == 0;
  if (!is_current_and_first) return;
  const ByteView body = whole.first(size - ts::kCrcBytes).subspan(kHeadBytes);
  if (is_pat && whole[0] == ts::kPatId) read_pat(body);
  if (!is_pat && whole[0] == ts::kPmtId && number_at(whole, 3, 16) == program_) read_pmt(body);
}

void Demuxer::read_pat(ByteView body) {
  for (; body.size() >= 4; body = body.subspan(4)) {
    if (number_at(body, 0, 16) == 0) continue;  // That entry is the network's.
    program_ = number_at(body, 0, 16);
    pmt_pid_ = number_at(body, 2, 13);
    return;
  }
}

void Demuxer::read_pmt(ByteView body) {
  constexpr std::size_t kHeadBytes = 4;
  constexpr std::size_t kEntryBytes = 5;
  if (body.size() < kHeadBytes) return;
  std::vector<MediaTrack> tracks(1);
  std::vector<Lane> lanes(1);
  for (std::size_t at = kHeadBytes + number_at(body, 2, 12); at + kEntryBytes <= body.size();) {
    const std::size_t length = number_at(body, at + 3, 12);
    if (at + kEntryBytes + length > body.size()) return;
    MediaTrack track{.type = body[at]};
    const Lane lane{.pid = number_at(body, at + 1, 13)};
    if (length <= kMaxDescriptorBytes)
      append(track.descriptors, body.subspan(at + kEntryBytes, length));
    at += kEntryBytes + length;
    if (tracks[0].type == 0 && std::ranges::count(kPictureTypes, track.type) > 0) {
      tracks[0] = std::move(track);
      lanes[0] = lane;
    } else if (tracks.size() < kMaxTracks && std::ranges::count(kSoundTypes, track.type) > 0) {
      tracks.push_back(std::move(track));
      lanes.push_back(lane);
    }
  }
  if (tracks[0].type == 0) {
    tracks.clear();
    lanes.clear();
  }
  if (tracks == tracks_ && std::ranges::equal(lanes, lanes_, {}, &Lane::pid, &Lane::pid)) return;
  for (std::uint32_t track = 0; track < lanes_.size(); ++track) end_unit(track);
  lanes_ = std::move(lanes);
  tracks_ = tracks;
  found_.emplace_back(std::move(tracks));
}

void Demuxer::read_track_packet(const Packet& packet, std::uint32_t track) {
  Lane& lane = lanes_[track];
  // The standard lets a packet come twice.
  if (lane.counter == packet.counter && std::ranges::equal(lane.last_payload, packet.payload))
    return;
  if (lane.counter && ((*lane.counter + 1) & 0xf) != packet.counter &&
      (packet.flags & ts::kIsDiscontinuous) == 0) {
    ++holes_;
    // Between two units the counter also leaps where streams were joined, with nothing lost.
    if (!packet.starts_unit) lane.is_open = false;
  }
  lane.counter = packet.counter;
  lane.last_payload.assign(packet.payload.begin(), packet.payload.end());

  if (packet.starts_unit) {
    end_unit(track);
    lane.is_open = true;
    lane.is_key = (packet.flags & ts::kIsRandomAccess) != 0;
    lane.pes.clear();
    lane.header_bytes = 0;
  }
  if (lane.pes.size() > kMaxUnitBytes) lane.is_open = false;
  if (!lane.is_open) return;
  append(lane.pes, packet.payload);
  if (lane.header_bytes == 0) read_pes_header(track);
  if (lane.header_bytes == 0) return;
  const std::size_t length = number_at(lane.pes, 4, 16);
  if (length > 0 && lane.pes.size() >= ts::kPesStartBytes + length) end_unit(track);
}

void Demuxer::read_pes_header(std::uint32_t track) {
  Lane& lane = lanes_[track];
  const ByteView pes = lane.pes;
  if (pes.size() < ts::kPesFixedBytes || pes.size() < ts::kPesFixedBytes + pes[8]) return;
  const bool has_pts = (pes[7] & ts::kHasPts) != 0;
  const bool has_dts = has_pts && (pes[7] & ts::kHasDts) != 0;
  const std::size_t timestamps = has_dts ? 2 : has_pts ? 1 : 0;
  const bool is_pes = pes[0] == 0 && pes[1] == 0 && pes[2] == 1 && (pes[6] & 0xc0) == 0x80;
  if (!is_pes || pes[8] < timestamps * ts::kTimestampBytes || (!has_pts && !lane.pts)) {
    lane.is_open = false;
    return;
  }
  lane.header_bytes = ts::kPesFixedBytes + pes[8];
  // One with no time of its own goes on from the one before.
  if (!has_pts) {
    lane.is_key = false;
    return;
  }
  const MediaTime pts = timestamp_at(pes, ts::kPesFixedBytes);
  lane.pts = pts;
  lane.dts = has_dts ? timestamp_at(pes, ts::kPesFixedBytes + ts::kTimestampBytes) : pts;
  if (track == 0 && lane.is_key) found_.emplace_back(KeyFrameStart{pts, lane.dts});
}

void Demuxer::end_unit(std::uint32_t track) {
  Lane& lane = lanes_[track];
  if (!std::exchange(lane.is_open, false) || lane.header_bytes == 0) return;
  // A picture's length may be left open.
  const std::size_t length = number_at(lane.pes, 4, 16);
  const std::size_t size = length > 0 ? ts::kPesStartBytes + length : lane.pes.size();
  if (size > lane.pes.size() || size <= lane.header_bytes) return;
  const ByteView payload = ByteView(lane.pes).first(size).subspan(lane.header_bytes);
  found_.emplace_back(MediaUnit{.track = track,
                                .stream_id = lane.pes[3],
                                .pts = lane.pts.value_or(lane.dts),
                                .dts = lane.dts,
                                .is_key = lane.is_key,
                                .bytes = Bytes(payload.begin(), payload.end())});
}

}  // namespace layercast::inline live
