#include "results/verdict/words.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

namespace layercast::inline results {

std::string percent(double share) {
  if (share <= 0) return "0%";
  if (share >= 1) return "100%";
  // The shortest decimal that reads back as `share`, since 0.29 * 100 is 28.999999999999996.
  constexpr int kAllDigits = 17;
  std::string digits = fmt::format("{}", share);
  if (!digits.starts_with("0.")) digits = fmt::format("{:.{}f}", share, kAllDigits);
  digits = digits.substr(2) + "0000";

  constexpr std::size_t kUsualDigits = 4;
  const std::size_t kept = std::max(kUsualDigits, digits.find_first_not_of('0') + 1);
  return fmt::format("{}.{}%", std::stoi(digits.substr(0, 2)), digits.substr(2, kept - 2));
}

std::string shown(std::optional<double> share) { return share ? percent(*share) : kNothing; }

std::string listed(const NamedCounts& counts) {
  std::vector<std::string> parts;
  for (const auto& [name, count] : counts) {
    parts.push_back(fmt::format("{} {}", name, with_commas(count)));
  }
  return parts.empty() ? kNothing : fmt::format("{}", fmt::join(parts, "; "));
}

std::string exact_percent(double share) { return fmt::format("{:.12g}%", share * 100); }

std::int64_t whole_ms(Duration time) {
  return std::chrono::ceil<std::chrono::milliseconds>(time).count();
}

std::string describe(const RangeSet& numbers, const std::string& noun) {
  constexpr std::size_t kRangesListed = 5;
  std::vector<std::string> parts;
  for (const Range range : numbers.ranges()) {
    if (parts.size() == kRangesListed) {
      parts.push_back(fmt::format("and more, {} in all", with_commas(numbers.count())));
      break;
    }
    parts.push_back(range.size() == 1 ? fmt::format("{}", range.begin)
                                      : fmt::format("{}-{}", range.begin, range.end - 1));
  }
  return fmt::format("{}{} {}", noun, numbers.count() == 1 ? "" : "s", fmt::join(parts, ", "));
}

std::string describe_hosts(std::span<const std::uint32_t> hosts) {
  RangeSet numbers;
  for (const std::uint32_t host : hosts) numbers.add(Range::only(host + 1));
  return describe(numbers, "host");
}

}  // namespace layercast::inline results
