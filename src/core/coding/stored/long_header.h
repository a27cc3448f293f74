// The header of 64 bytes, in versions 2 to 4. It holds all that a label and a trailer do today.
#pragma once

#include <optional>

#include "core/coding/header/label.h"

namespace layercast::inline coding {

// The rest of a header is a check of these.
inline constexpr std::size_t kCheckedLongHeaderBytes = 61;

// As write_labelled_header() and parse_labelled_header(). It holds no phase, and the tag and K only
// by way of the digest and the length.
void write_long_header(const LabelledHeader& head, ByteSpan packet);
std::optional<LabelledHeader> parse_long_header(ByteView packet);

}  // namespace layercast::inline coding
