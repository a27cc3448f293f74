#include "core/base/ranges.h"

#include <algorithm>

namespace layercast::inline base {

void RangeSet::add(Range range) {
  if (range.empty()) return;
  const auto first = std::ranges::lower_bound(ranges_, range.begin, {}, &Range::end);
  const auto last = std::ranges::upper_bound(ranges_, range.end, {}, &Range::begin);
  if (first != last) {
    range = {std::min(range.begin, first->begin), std::max(range.end, (last - 1)->end)};
  }
  ranges_.insert(ranges_.erase(first, last), range);
}

void RangeSet::add(const RangeSet& other) {
  for (const Range range : other.ranges_) add(range);
}

void RangeSet::remove(Range range) {
  if (range.empty()) return;
  const auto first = std::ranges::upper_bound(ranges_, range.begin, {}, &Range::end);
  const auto last = std::ranges::lower_bound(ranges_, range.end, {}, &Range::begin);
  if (first == last) return;
  const Range before{first->begin, range.begin};
  const Range after{range.end, (last - 1)->end};
  ranges_.erase(first, last);
  add(before);
  add(after);
}

bool RangeSet::contains(std::uint64_t number) const {
  const auto found = std::ranges::upper_bound(ranges_, number, {}, &Range::end);
  return found != ranges_.end() && found->begin <= number;
}

std::uint64_t RangeSet::count() const {
  std::uint64_t total = 0;
  for (const Range range : ranges_) total += range.size();
  return total;
}

RangeSet RangeSet::without(const RangeSet& other) const {
  RangeSet rest = *this;
  for (const Range range : other.ranges_) rest.remove(range);
  return rest;
}

}  // namespace layercast::inline base
