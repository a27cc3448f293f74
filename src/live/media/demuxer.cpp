#include "live/media/demuxer.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <utility>

#include "live/media/transport_stream.h"

namespace layercast::inline live {
namespace {

// Private sections, DSM-CC and SCTE-35, which come in no PES packets.
constexpr std::array<std::uint8_t, 6> kSectionTypes{0x05, 0x0a, 0x0b, 0x0c, 0x0d, 0x86};

// The low bits of two bytes.
std::uint16_t number_at(ByteView bytes, std::size_t at, int bits) {
  return (bytes[at] << 8 | bytes[at + 1]) & ((1 << bits) - 1);
}

MediaTime timestamp_at(ByteView bytes, std::size_t at) {
  return MediaTime(std::int64_t{bytes[at] >> 1 & 7} << 30 |
                   number_at(bytes, at + 1, 16) >> 1 << 15 | number_at(bytes, at + 3, 16) >> 1);
}

// 0 for none.
std::uint32_t registration_in(ByteView descriptors) {
  for (std::size_t at = 0; at + ts::kRegistrationBytes <= descriptors.size();
       at += 2 + descriptors[at + 1]) {
    if (descriptors[at] != ts::kRegistrationTag || descriptors[at + 1] < 4) continue;
    const std::uint32_t high = number_at(descriptors, at + 2, 16);
    return high << 16 | number_at(descriptors, at + 4, 16);
  }
  return 0;
}

void append(Bytes& bytes, ByteView more) { bytes.insert(bytes.end(), more.begin(), more.end()); }

// RFC 3550, 5.1, around whole packets as in RFC 2250. Other bytes stay as they are.
ByteView without_rtp(ByteView bytes) {
  if (bytes.size() < ts::kPacketBytes || bytes[0] >> 6 != 2) return bytes;
  std::size_t head = 12 + 4 * (bytes[0] & 0xf);
  if ((bytes[0] & 0x10) != 0) head += 4 + 4 * std::size_t{number_at(bytes, head + 2, 16)};
  const std::size_t padding = (bytes[0] & 0x20) != 0 ? bytes.back() : 0;
  if (head + padding >= bytes.size()) return bytes;
  const ByteView payload = bytes.first(bytes.size() - padding).subspan(head);
  return payload[0] == ts::kSyncByte && payload.size() % ts::kPacketBytes == 0 ? payload : bytes;
}

}  // namespace

std::vector<Demuxed> Demuxer::push(ByteView bytes) {
  const bool is_between_packets = unread_.size() % ts::kPacketBytes == 0 && to_skip_ == 0;
  append(unread_, is_between_packets ? without_rtp(bytes) : bytes);
  ByteView rest = unread_;
  while (true) {
    const std::size_t skipped = std::min(to_skip_, rest.size());
    rest = rest.subspan(skipped);
    to_skip_ -= skipped;
    if (rest.size() < ts::kPacketBytes || !find_step(rest)) break;
    if (stride_ > 0) read_packet(rest.first(ts::kPacketBytes));
    if (stride_ == 0) ++stray_bytes_;
    to_skip_ = std::max<std::size_t>(stride_, 1);
  }
  unread_ = Bytes(rest.begin(), rest.end());
  return std::exchange(found_, {});
}

// One sync byte can be chance, so it takes two. Returns false if it needs more bytes to tell.
bool Demuxer::find_step(ByteView bytes) {
  if (bytes[0] != ts::kSyncByte) stride_ = 0;
  if (bytes[0] != ts::kSyncByte || stride_ > 0) return true;
  for (const std::size_t stride : ts::kStrides) {
    if (stride >= bytes.size()) return false;
    if (bytes[stride] != ts::kSyncByte) continue;
    stride_ = stride;
    break;
  }
  return true;
}

std::vector<Demuxed> Demuxer::finish() {
  for (std::uint32_t track = 0; track < lanes_.size(); ++track) end_unit(track);
  pictures_.flush(found_);
  return std::exchange(found_, {});
}

std::vector<Demuxed> Demuxer::pause() {
  if (!is_within_picture()) pictures_.flush(found_);
  return std::exchange(found_, {});
}

void Demuxer::drop_unfinished_picture() {
  if (is_within_picture()) drop_unit(0);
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
    constexpr std::size_t kPcrBytes = 6;
    const std::size_t used = 1 + ((packet.flags & ts::kHasPcr) != 0 ? kPcrBytes : 0);
    packet.has_stuffing = length == 0 || (length > used && packet.payload[length] == ts::kStuffing);
    packet.payload = packet.payload.subspan(length + 1);
  }

  const std::uint16_t pid = number_at(bytes, 1, 13);
  if (const auto lane = std::ranges::find(lanes_, pid, &Lane::pid); lane != lanes_.end()) {
    ++media_packets_;
    read_track_packet(packet, lane - lanes_.begin());
  } else if (const auto section = sections_.find(pid); section != sections_.end()) {
    read_table_packet(packet, section->second);
  }
}

// The CRC shows any packet that a table lacks.
void Demuxer::read_table_packet(const Packet& packet, Bytes& section) {
  const ByteView bytes = packet.payload.subspan(packet.starts_unit ? 1 : 0);
  const std::size_t of_previous =
      packet.starts_unit ? std::min<std::size_t>(packet.payload[0], bytes.size()) : bytes.size();
  if (!section.empty()) {
    append(section, bytes.first(of_previous));
    read_sections(section);
  }
  if (!packet.starts_unit) return;
  section.clear();
  append(section, bytes.subspan(of_previous));
  read_sections(section);
}

// Takes those that are whole from its front.
void Demuxer::read_sections(Bytes& sections) {
  constexpr std::size_t kBytesToLength = 3;
  constexpr std::size_t kHeadBytes = 8;
  while (sections.size() >= kBytesToLength && sections[0] != ts::kStuffing) {
    const std::size_t size = kBytesToLength + number_at(sections, 1, 12);
    if (sections.size() < size) return;
    const Bytes whole(sections.data(), sections.data() + size);
    sections = Bytes(sections.data() + size, sections.data() + sections.size());
    if (size < kHeadBytes + ts::kCrcBytes || ts::crc_of(whole) != 0) continue;
    const bool is_current_and_first = (whole[5] & 1) != 0 && whole[6] == 0;
    if (!is_current_and_first) continue;
    const ByteView body = ByteView(whole).first(size - ts::kCrcBytes).subspan(kHeadBytes);
    if (whole[0] == ts::kPatId && &sections == &sections_[ts::kPatPid]) read_pat(body);
    if (whole[0] == ts::kPmtId) read_pmt(number_at(whole, 3, 16), body);
  }
  if (!sections.empty() && sections[0] == ts::kStuffing) sections.clear();
}

void Demuxer::read_pat(ByteView body) {
  programs_.clear();
  for (; body.size() >= 4; body = body.subspan(4)) {
    if (number_at(body, 0, 16) == 0) continue;  // That entry is the network's.
    programs_.insert(number_at(body, 0, 16));
    sections_.try_emplace(number_at(body, 2, 13));
  }
  if (program_ && !programs_.contains(*program_)) program_.reset();
}

void Demuxer::read_pmt(std::uint16_t program, ByteView body) {
  constexpr std::size_t kHeadBytes = 4;
  constexpr std::size_t kEntryBytes = 5;
  if (body.size() < kHeadBytes || !programs_.contains(program)) return;
  if (program == program_ && std::ranges::equal(body, pmt_)) return;
  std::vector<MediaTrack> tracks(1);
  std::vector<Lane> lanes(1);
  std::string left_out;
  const std::size_t first_entry = std::min(kHeadBytes + number_at(body, 2, 12), body.size());
  const std::uint32_t registration = registration_in(body.first(first_entry).subspan(kHeadBytes));
  for (std::size_t at = first_entry; at + kEntryBytes <= body.size();) {
    const std::size_t length = number_at(body, at + 3, 12);
    if (at + kEntryBytes + length > body.size()) return;
    MediaTrack track{.type = body[at]};
    if (track.type >= ts::kFirstPrivateType) track.registration = registration;
    const Lane lane{.pid = number_at(body, at + 1, 13)};
    if (length <= kMaxDescriptorBytes)
      append(track.descriptors, body.subspan(at + kEntryBytes, length));
    at += kEntryBytes + length;
    if (is_known_video(track.type)) {
      if (tracks[0].type != 0 || program != program_.value_or(program)) {
        complain_of_choice();
        continue;
      }
      tracks[0] = std::move(track);
      lanes[0] = lane;
    } else if (tracks.size() < kMaxTracks && std::ranges::count(kSectionTypes, track.type) == 0) {
      tracks.push_back(std::move(track));
      lanes.push_back(lane);
    } else {
      left_out += fmt::format(" {:#x}", lane.pid);
    }
  }
  if (tracks[0].type == 0) {
    if (program == program_) program_.reset();
    without_video_.insert(program);
    if (!program_ && std::ranges::includes(without_video_, programs_)) change_tracks({}, {});
    return;
  }
  program_ = program;
  without_video_.erase(program);
  pmt_.assign(body.begin(), body.end());
  change_tracks(std::move(tracks), std::move(lanes));
  if (left_out.empty()) return;
  complain_({"tracks", fmt::format("has tracks that are left out, since only {} go, and none of "
                                   "tables such as SCTE-35. Their PIDs are{}",
                                   kMaxTracks, left_out)});
}

void Demuxer::complain_of_choice() const {
  complain_({"choice",
             "has several programs or tracks of video: pick one with ffmpeg -i INPUT -map "
             "0:p:PROGRAM -c copy -f mpegts -, or with -map 0:v:0 -map 0:a",
             true});
}

// A track that keeps its PID and its codec goes on, even in the middle of a unit.
void Demuxer::change_tracks(std::vector<MediaTrack> tracks, std::vector<Lane> lanes) {
  bool keeps_pictures = false;
  for (std::uint32_t old = 0; old < lanes_.size(); ++old) {
    const auto same = std::ranges::find(lanes, lanes_[old].pid, &Lane::pid);
    if (same != lanes.end() && tracks[same - lanes.begin()].type == tracks_.value()[old].type) {
      *same = lanes_[old];
      keeps_pictures = keeps_pictures || old == 0;
    } else {
      end_unit(old);
    }
  }
  if (!keeps_pictures) {
    pictures_.flush(found_);
    pictures_ = PictureReader(tracks.empty() ? 0 : tracks[0].type);
  }
  lanes_ = std::move(lanes);
  if (tracks != std::exchange(tracks_, tracks)) found_.emplace_back(std::move(tracks));
}

void Demuxer::read_track_packet(const Packet& packet, std::uint32_t track) {
  Lane& lane = lanes_[track];
  // The standard lets a packet come twice.
  if (lane.counter == packet.counter && std::ranges::equal(lane.last_payload, packet.payload))
    return;
  if (lane.counter && ((*lane.counter + 1) & 0xf) != packet.counter &&
      (packet.flags & ts::kIsDiscontinuous) == 0) {
    ++holes_;
    found_.emplace_back(Hole());
    if (track == 0 && !lane.is_within_unit()) pictures_.flush(found_);
    // Between two units the counter also leaps where streams were joined, with nothing lost.
    if (lane.is_within_unit() || !packet.starts_unit) drop_unit(track);
  }
  lane.seems_whole = false;
  lane.counter = packet.counter;
  lane.last_payload.assign(packet.payload.begin(), packet.payload.end());

  if (packet.starts_unit) {
    end_unit(track);
    lane.is_open = true;
    lane.is_key = (packet.flags & ts::kIsRandomAccess) != 0;
    lane.pes.clear();
    lane.header_bytes = lane.passed_on = 0;
  }
  if (lane.is_open && lane.pes.size() > PictureReader::kMaxUnitBytes) drop_unit(track);
  if (!lane.is_open) return;
  append(lane.pes, packet.payload);
  if (lane.header_bytes == 0) read_pes_header(track);
  if (lane.header_bytes == 0) return;
  const std::size_t length = number_at(lane.pes, 4, 16);
  lane.seems_whole = length == 0 && packet.has_stuffing;
  const std::size_t size = std::max(ts::kPesStartBytes + length, lane.header_bytes);
  if (length > 0 && lane.passed_on + lane.pes.size() > size) lane.pes.resize(size - lane.passed_on);
  if (track == 0) {
    pictures_.add(ByteView(lane.pes).subspan(lane.header_bytes), found_);
    lane.passed_on += lane.pes.size() - lane.header_bytes;
    lane.pes.resize(lane.header_bytes);
  }
  if (length > 0 && lane.passed_on + lane.pes.size() == size) end_unit(track);
}

void Demuxer::read_pes_header(std::uint32_t track) {
  Lane& lane = lanes_[track];
  const ByteView pes = lane.pes;
  if (pes.size() < ts::kPesFixedBytes || pes.size() < ts::kPesFixedBytes + pes[8]) return;
  const bool has_pts = (pes[7] & ts::kHasPts) != 0;
  const bool has_dts = has_pts && (pes[7] & ts::kHasDts) != 0;
  const std::size_t timestamps = has_dts ? 2 : has_pts ? 1 : 0;
  const bool is_pes = pes[0] == 0 && pes[1] == 0 && pes[2] == 1 && (pes[6] & 0xc0) == 0x80;
  if (!is_pes || pes[8] < timestamps * ts::kTimestampBytes) return drop_unit(track);
  lane.header_bytes = ts::kPesFixedBytes + pes[8];
  std::optional<Timestamps> times;
  if (has_pts) {
    const MediaTime pts = timestamp_at(pes, ts::kPesFixedBytes);
    times = {pts, has_dts ? timestamp_at(pes, ts::kPesFixedBytes + ts::kTimestampBytes) : pts};
    lane.times = times;
  }
  if (track == 0) pictures_.begin_packet(pes[3], times);
}

void Demuxer::end_unit(std::uint32_t track) {
  Lane& lane = lanes_[track];
  if (!lane.is_open) return;
  // A picture's length may be left open.
  const std::size_t length = lane.header_bytes > 0 ? number_at(lane.pes, 4, 16) : 0;
  if (lane.header_bytes == 0 || lane.passed_on + lane.pes.size() < ts::kPesStartBytes + length)
    return drop_unit(track);
  // Sound with no time of its own goes on from the unit before.
  if (track > 0 && !lane.times) return drop_unit(track);
  lane.is_open = false;
  if (track == 0 && length > 0) pictures_.flush(found_);
  const ByteView payload = ByteView(lane.pes).subspan(lane.header_bytes);
  if (payload.empty() || !lane.times) return;
  found_.emplace_back(MediaUnit{.track = track,
                                .stream_id = lane.pes[3],
                                .pts = lane.times->pts,
                                .dts = lane.times->dts,
                                .is_key = lane.is_key,
                                .bytes = Bytes(payload.begin(), payload.end())});
}

void Demuxer::drop_unit(std::uint32_t track) {
  const bool was_open = std::exchange(lanes_[track].is_open, false);
  if (track == 0 ? !pictures_.skip_hole(found_) : !was_open) return;
  complain_({"damaged units", "has pictures or sound that are cut short or damaged", false,
             MediaUnit{.track = track}.count()});
}

}  // namespace layercast::inline live
