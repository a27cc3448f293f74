#include "live/media/video_syntax.h"

namespace layercast::inline live {
namespace {

using enum PieceRole;
using enum PictureKind;

constexpr std::uint8_t kMpeg1 = 0x01;
constexpr std::uint8_t kMpeg2 = 0x02;
constexpr std::uint8_t kMpeg4 = 0x10;
constexpr std::uint8_t kH264 = 0x1b;
constexpr std::uint8_t kH265 = 0x24;
constexpr std::uint8_t kH266 = 0x33;

// The Exp-Golomb number at that bit. Bits past the end count as 0.
std::uint32_t golomb_at(ByteView bytes, std::size_t bit) {
  const auto next = [&] {
    const std::size_t at = bit++;
    return at / 8 < bytes.size() ? bytes[at / 8] >> (7 - at % 8) & 1U : 0U;
  };
  int zeros = 0;
  while (zeros < 8 && next() == 0) ++zeros;
  std::uint32_t number = 1;
  while (zeros-- > 0) number = number << 1 | next();
  return number - 1;
}

PieceRole slice_by(std::uint8_t first_flag) {
  return first_flag >= 0x80 ? kFirstSlice : kLaterSlice;
}

// ISO/IEC 13818-2, table 6-1.
Piece mpeg2_piece(ByteView bytes) {
  if (bytes[0] == 0) return {kFirstSlice, (bytes[2] >> 3 & 7) == 1 ? kIntra : kPredicted};
  return {bytes[0] == 0xb3 ? kParameters : bytes[0] == 0xb8 ? kHeader : kOther};
}

// ISO/IEC 14496-2, table 6-3.
Piece mpeg4_piece(ByteView bytes) {
  if (bytes[0] == 0xb6) return {kFirstSlice, bytes[1] >> 6 == 0 ? kEntry : kPredicted};
  if (bytes[0] < 0x30 || bytes[0] == 0xb0 || bytes[0] == 0xb5) return {kParameters};
  return {bytes[0] == 0xb3 ? kHeader : kOther};
}

// ITU-T H.264, tables 7-1 and 7-6.
Piece h264_piece(ByteView bytes) {
  const int nal = bytes[0] & 31;
  if (nal == 5) return {slice_by(bytes[1]), kEntry};
  if (nal == 1 || nal == 2)
    return {slice_by(bytes[1]), golomb_at(bytes, 9) % 5 == 2 ? kIntra : kPredicted};
  if (nal == 7 || nal == 8) return {kParameters};
  return {nal == 9 ? kDelimiter : nal == 6 ? kHeader : kOther};
}

// ITU-T H.265, table 7-1.
Piece h265_piece(ByteView bytes) {
  const int nal = bytes[0] >> 1 & 63;
  const bool is_of_base_layer = (bytes[0] & 1) == 0 && bytes[1] >> 3 == 0;
  if (!is_of_base_layer) return {};
  if (nal < 32) return {slice_by(bytes[2]), nal >= 16 && nal <= 23 ? kEntry : kPredicted};
  if (nal <= 34) return {kParameters};
  return {nal == 35 ? kDelimiter : nal == 39 ? kHeader : kOther};
}

// ITU-T H.266, table 5.
Piece h266_piece(ByteView bytes) {
  const int nal = bytes[1] >> 3;
  if (nal <= 11) return {slice_by(bytes[2]), nal >= 7 && nal <= 9 ? kEntry : kPredicted};
  if (nal >= 14 && nal <= 16) return {kParameters};
  return {nal == 20                                          ? kDelimiter
          : nal <= 13 || nal == 17 || nal == 19 || nal == 23 ? kHeader
                                                             : kOther};
}

// Each message of an SEI has its type and then its size, and each of those is a sum of bytes.
bool has_recovery_point(ByteView sei) {
  constexpr std::size_t kRecoveryPoint = 6;
  std::size_t at = 1;
  const auto next = [&] {
    const bool is_escape =
        at >= 2 && at < sei.size() && sei[at] == 3 && sei[at - 1] + sei[at - 2] == 0;
    at += is_escape ? 2 : 1;
    return at <= sei.size() ? sei[at - 1] : 0;
  };
  const auto sum = [&] {
    std::size_t total = 0;
    for (int part = 0xff; part == 0xff; total += part) part = next();
    return total;
  };
  while (at < sei.size()) {
    if (sum() == kRecoveryPoint) return true;
    for (std::size_t left = sum(); left > 0 && at < sei.size(); --left) next();
  }
  return false;
}

}  // namespace

bool is_known_video(std::uint8_t type) {
  return type == kMpeg1 || type == kMpeg2 || type == kMpeg4 || type == kH264 || type == kH265 ||
         type == kH266;
}

Piece piece_at(std::uint8_t type, ByteView bytes) {
  switch (type) {
    case kMpeg4:
      return mpeg4_piece(bytes);
    case kH264:
      return h264_piece(bytes);
    case kH265:
      return h265_piece(bytes);
    case kH266:
      return h266_piece(bytes);
    default:
      return mpeg2_piece(bytes);
  }
}

bool marks_entry(std::uint8_t type, ByteView bytes) {
  if (bytes.empty()) return false;
  if (type != kH264) return true;  // MPEG's header of a sequence or of a GOP.
  const int nal = bytes[0] & 31;
  return nal == 7 || (nal == 6 && has_recovery_point(bytes));
}

// Of the sets whose number lies deep within them, a stream is taken to use one at a time.
ParameterName name_of_parameters(std::uint8_t type, ByteView bytes) {
  switch (type) {
    case kMpeg4:
      return {bytes[0] == 0xb0 ? 0 : bytes[0] == 0xb5 ? 1 : 2 + bytes[0], 0};
    case kH264:
      return {bytes[0] & 31, golomb_at(bytes, (bytes[0] & 31) == 7 ? 32 : 8)};
    case kH265:
      return {bytes[0] >> 1, bytes[0] >> 1 == 34 ? golomb_at(bytes, 16) : 0};
    case kH266:
      return {bytes[1] >> 3, bytes[2] >> (bytes[1] >> 3 == 16 ? 2 : 4)};
    default:
      return {};
  }
}

}  // namespace layercast::inline live
