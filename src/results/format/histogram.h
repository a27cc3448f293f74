#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "os/clock.h"

namespace layercast::inline results {

// Counts times in buckets that widen with the time: to within 1 ms or 2%, whichever is more.
class Histogram {
 public:
  // Enough for any Duration.
  static constexpr std::size_t kMaxBuckets = 2560;

  Histogram() = default;
  // From the buckets() of another.
  explicit Histogram(std::vector<std::uint64_t> buckets);

  // A negative time counts as 0.
  void add(Duration time, std::uint64_t count = 1);
  void add(const Histogram& other);

  std::uint64_t count() const;
  // An upper bound on the time that this share of the counts stays within. 0 if there are none.
  Duration quantile(double share) const;
  std::int64_t quantile_ms(double share) const {
    return quantile(share) / std::chrono::milliseconds(1);
  }

  // The count in each bucket, up to the last that has any.
  std::span<const std::uint64_t> buckets() const { return buckets_; }
  // The longest time that falls in the bucket.
  static Duration limit_of(std::size_t bucket);

  bool operator==(const Histogram&) const = default;

 private:
  std::vector<std::uint64_t> buckets_;
};

}  // namespace layercast::inline results
