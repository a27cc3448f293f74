#pragma once

#include <string>
#include <string_view>

namespace layercast::inline results {

// A user's text as one CSV cell (RFC 4180). Text that a spreadsheet would take for a formula gets
// an apostrophe in front.
std::string csv_text(std::string_view text);

}  // namespace layercast::inline results
