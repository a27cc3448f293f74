#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace layercast::inline base {

// The numbers from `begin` up to, but not including, `end`.
struct Range {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  static Range only(std::uint64_t number) { return {number, number + 1}; }

  std::uint64_t size() const { return end - begin; }
  bool empty() const { return end <= begin; }
  bool operator==(const Range&) const = default;
};

// A set of numbers, such as slots or segments, kept as sorted ranges that neither touch nor
// overlap.
class RangeSet {
 public:
  RangeSet() = default;
  explicit RangeSet(Range range) { add(range); }

  void add(Range range);
  void add(const RangeSet& other);
  void remove(Range range);

  bool contains(std::uint64_t number) const;
  bool empty() const { return ranges_.empty(); }
  std::uint64_t count() const;
  std::span<const Range> ranges() const { return ranges_; }

  RangeSet without(const RangeSet& other) const;
  RangeSet shared_with(const RangeSet& other) const { return without(without(other)); }

  bool operator==(const RangeSet&) const = default;

 private:
  std::vector<Range> ranges_;
};

}  // namespace layercast::inline base
