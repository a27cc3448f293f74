#pragma once

#include <string>
#include <string_view>

namespace layercast::inline base {

// Each dot of a key opens a table, and toml++ walks tables by recursion without a limit. Throws
// BadInput, led by `origin`, for a text that would overflow the stack.
void refuse_deep_keys(std::string_view text, const std::string& origin);

}  // namespace layercast::inline base
