// What the first bytes after a start code say, in MPEG-1, MPEG-2 and MPEG-4 video, H.264, H.265 and
// H.266. A "piece" runs from one start code to the next: a NAL unit, or a header of MPEG.
#pragma once

#include <cstdint>
#include <utility>

#include "core/base/bytes.h"

namespace layercast::inline live {

inline constexpr std::size_t kStartCodeBytes = 3;
// So many bytes after the start code tell a piece's role.
inline constexpr std::size_t kRoleBytes = 3;

enum class PieceRole : std::uint8_t {
  kOther,  // It belongs to the piece before it.
  // These stand before a picture's slices.
  kDelimiter,
  kParameters,  // A decoder needs them for later pictures too.
  kHeader,
  // And these are its slices.
  kFirstSlice,
  kLaterSlice,
};

enum class PictureKind : std::uint8_t {
  kPredicted,
  kIntra,  // A decoder can begin here if a header says so.
  kEntry,  // It can in any case.
};

struct Piece {
  PieceRole role = PieceRole::kOther;
  PictureKind kind = PictureKind::kPredicted;  // Of a slice.
};

// `type` is MPEG's stream_type throughout, and `bytes` follow the start code.
bool is_known_video(std::uint8_t type);
Piece piece_at(std::uint8_t type, ByteView bytes);
// Whether this whole piece makes the intra picture after it a place to begin.
bool marks_entry(std::uint8_t type, ByteView bytes);

// A parameter set replaces the one of the same name. It refers only to those of a lower first part.
using ParameterName = std::pair<std::uint32_t, std::uint32_t>;
ParameterName name_of_parameters(std::uint8_t type, ByteView bytes);

}  // namespace layercast::inline live
