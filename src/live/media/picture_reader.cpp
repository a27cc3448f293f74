#include "live/media/picture_reader.h"

#include <algorithm>
#include <utility>

namespace layercast::inline live {

void PictureReader::begin_packet(std::uint8_t stream_id, std::optional<Timestamps> times) {
  // An older one holds no byte that has yet to be scanned.
  if (packets_.size() > kStartCodeBytes + kRoleBytes) packets_.pop_front();
  packets_.push_back({bytes_.size(), times});
  stream_id_ = stream_id;
}

void PictureReader::add(ByteView payload, std::vector<Demuxed>& found) {
  if (bytes_.size() > kMaxUnitBytes) skip_hole(found);
  bytes_.insert(bytes_.end(), payload.begin(), payload.end());
  while (scanned_ + kStartCodeBytes + kRoleBytes <= bytes_.size()) {
    const std::size_t at = scanned_++;
    if (bytes_[at + 2] == 1 && bytes_[at + 1] == 0 && bytes_[at] == 0) read_piece(at, found);
  }
}

void PictureReader::flush(std::vector<Demuxed>& found) {
  if (!head_ && unit_) give(bytes_.size(), found);
}

bool PictureReader::skip_hole(std::vector<Demuxed>& found) {
  if (head_) give(head_->at, found);
  const bool had_begun = head_ || (unit_ && !bytes_.empty());
  unit_.reset();
  head_.reset();
  give(bytes_.size(), found);
  packets_.clear();
  return had_begun;
}

void PictureReader::read_piece(std::size_t at, std::vector<Demuxed>& found) {
  const Piece piece = piece_at(type_, ByteView(bytes_).subspan(at + kStartCodeBytes, kRoleBytes));
  if (piece.role == PieceRole::kOther || (piece.role == PieceRole::kLaterSlice && !head_)) return;
  if (!head_) head_ = head_from(at);
  head_->pieces.push_back(at);
  // Some muxers put the headers in a packet of their own, and time only the next.
  for (PacketStart& packet : packets_) {
    if (head_->opens_packet && !head_->times && begins_with(packet, at))
      head_->times = std::exchange(packet.times, std::nullopt);
  }
  if (piece.role < PieceRole::kFirstSlice) return;
  const Head head = *std::exchange(head_, std::nullopt);
  begin_picture(head, piece.kind, found);
}

// A packet's times are those of the first picture that begins in it.
PictureReader::Head PictureReader::head_from(std::size_t start_code) {
  Head head{.at = start_code > 0 && bytes_[start_code - 1] == 0 ? start_code - 1 : start_code};
  for (; !packets_.empty() && packets_.front().at <= start_code; packets_.pop_front()) {
    head.times = packets_.front().times;
    head.opens_packet = begins_with(packets_.front(), start_code);
    if (head.opens_packet) head.at = packets_.front().at;
  }
  return head;
}

bool PictureReader::begins_with(const PacketStart& packet, std::size_t start_code) const {
  return packet.at <= start_code && std::all_of(&bytes_[packet.at], &bytes_[start_code],
                                                [](std::uint8_t byte) { return byte == 0; });
}

// The last of the head's pieces is the slice.
void PictureReader::begin_picture(const Head& head, PictureKind kind, std::vector<Demuxed>& found) {
  bool is_key = kind == PictureKind::kEntry;
  std::size_t after_delimiter = head.at;
  std::vector<ParameterName> own;
  for (std::size_t index = 0; index + 1 < head.pieces.size(); ++index) {
    const std::size_t at = head.pieces[index];
    const ByteView whole = ByteView(bytes_).subspan(at, head.pieces[index + 1] - at);
    const ByteView onward = ByteView(bytes_).subspan(at + kStartCodeBytes);
    const PieceRole role = piece_at(type_, onward).role;
    if (role == PieceRole::kDelimiter && index == 0) after_delimiter = head.pieces[1];
    if (role == PieceRole::kParameters)
      remember(own.emplace_back(name_of_parameters(type_, onward)), whole);
    is_key = is_key ||
             (kind == PictureKind::kIntra && marks_entry(type_, whole.subspan(kStartCodeBytes)));
  }
  lacks_parameters_ = (is_key || lacks_parameters_) && parameters_.empty();
  is_key = is_key && !lacks_parameters_;
  const std::optional<Timestamps> times = times_of(head, is_key);
  give(head.at, found);
  if (!times) {
    if (unit_) {
      unit_->pictures = 1;
    } else {
      found.emplace_back(UntimedPicture());
    }
    return;
  }

  unit_ = MediaUnit{.stream_id = stream_id_, .pts = times->pts, .dts = times->dts};
  if (!is_key) return;
  found.emplace_back(KeyFrameStart{*times});
  unit_->is_key = true;
  const auto is_own = [&](const auto& set) { return std::ranges::count(own, set.first) > 0; };
  if (std::ranges::all_of(parameters_, is_own)) return;
  Bytes first(bytes_.data(), bytes_.data() + (after_delimiter - head.at));
  std::optional<MediaUnit> key = std::exchange(unit_, std::nullopt);
  give(first.size(), found);
  for (const auto& [name, set] : parameters_) {
    first.push_back(0);  // The start code of a parameter set has four bytes.
    first.insert(first.end(), set.begin(), set.end());
  }
  first.push_back(0);
  key->bytes = std::move(first);
  unit_ = std::move(key);
}

// Those that may refer to a set which has changed go with it.
void PictureReader::remember(ParameterName name, ByteView set) {
  constexpr std::size_t kMostBytes = 4096;
  // Zeros belong to the next start code, but MPEG's header of a sequence may end in some.
  while (set.size() > kStartCodeBytes + 1 && set.back() == 0 && name != ParameterName())
    set = set.first(set.size() - 1);
  if (set.size() > kMostBytes) return;
  Bytes& known = parameters_[name];
  if (!known.empty() && !std::ranges::equal(known, set))
    parameters_.erase(parameters_.lower_bound({name.first + 1, 0}), parameters_.end());
  known.assign(set.begin(), set.end());
}

std::optional<Timestamps> PictureReader::times_of(const Head& head, bool is_key) {
  ++pictures_since_;
  if (!head.times) {
    if (!is_key || !last_dts_) return std::nullopt;
    const MediaTime dts = *last_dts_ + step_ * pictures_since_;
    return Timestamps{as_timestamp(dts + key_delay_), as_timestamp(dts)};
  }
  const MediaTime passed = time_between(last_dts_.value_or(head.times->dts), head.times->dts);
  if (passed > MediaTime()) step_ = passed / pictures_since_;
  if (is_key) key_delay_ = time_between(head.times->dts, head.times->pts);
  last_dts_ = head.times->dts;
  pictures_since_ = 0;
  return head.times;
}

void PictureReader::give(std::size_t bytes, std::vector<Demuxed>& found) {
  const auto end = bytes_.begin() + static_cast<std::ptrdiff_t>(bytes);
  if (unit_ && bytes > 0) {
    unit_->bytes.insert(unit_->bytes.end(), bytes_.begin(), end);
    found.emplace_back(*unit_);
    unit_->bytes.clear();
    unit_->is_key = false;
    unit_->pictures = 0;
  }
  bytes_.erase(bytes_.begin(), end);
  scanned_ -= std::min(scanned_, bytes);
  std::erase_if(packets_, [&](const PacketStart& packet) { return packet.at < bytes; });
  for (PacketStart& packet : packets_) packet.at -= bytes;
}

}  // namespace layercast::inline live
