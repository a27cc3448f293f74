// A JSON object whose first field is a checksum of the rest of its text:
//
//   {"checksum":"<16 hexadecimal digits>",<the other fields>}
//
// It shows damage and careless edits. It is no signature.
#pragma once

#include <string>
#include <string_view>

#include "core/coding/plan.h"

namespace layercast::inline results {

// `object` has at least one field. The checksum also covers the run, so no other run's file passes.
std::string with_checksum(std::string_view object, RunId run);

// The object as it was given, or the text itself if it starts with no checksum.
std::string without_checksum(std::string_view text);

bool has_checksum(std::string_view text);

// White space at the end does not count.
bool passes_checksum(std::string_view text, RunId run);

}  // namespace layercast::inline results
