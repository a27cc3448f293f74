// A long list of numbers as one text, which is read many times faster than a list in JSON.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace layercast::inline scenario {

// Each number is exact, and ends with a comma. One that repeats the last is only that comma.
std::string pack_numbers(std::span<const double> numbers);

// Nothing unless the text holds one to `most` finite numbers.
std::optional<std::vector<double>> unpack_numbers(std::string_view text, std::size_t most);

}  // namespace layercast::inline scenario
