#include "results/format/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace layercast::inline results {
namespace {

using std::chrono::milliseconds;

// Milliseconds are rounded up to this many leading bits, as in a floating-point number.
constexpr int kLeadingBits = 7;
constexpr std::uint64_t kBucketsPerDoubling = 1 << (kLeadingBits - 1);
constexpr Duration kLongest = std::chrono::years(100);

std::size_t bucket_of(Duration time) {
  const std::uint64_t ms = std::chrono::ceil<milliseconds>(std::clamp(time, {}, kLongest)).count();
  const int dropped = std::max(static_cast<int>(std::bit_width(ms)) - kLeadingBits, 0);
  const std::uint64_t leading = (ms + (std::uint64_t{1} << dropped) - 1) >> dropped;
  return dropped * kBucketsPerDoubling + leading;
}

}  // namespace

Histogram::Histogram(std::vector<std::uint64_t> buckets) : buckets_(std::move(buckets)) {
  while (!buckets_.empty() && buckets_.back() == 0) buckets_.pop_back();
}

void Histogram::add(Duration time, std::uint64_t count) {
  if (count == 0) return;
  const std::size_t bucket = bucket_of(time);
  if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
  buckets_[bucket] += count;
}

void Histogram::add(const Histogram& other) {
  if (other.buckets_.size() > buckets_.size()) buckets_.resize(other.buckets_.size());
  std::transform(other.buckets_.begin(), other.buckets_.end(), buckets_.begin(), buckets_.begin(),
                 std::plus{});
}

std::uint64_t Histogram::count() const { return std::reduce(buckets_.begin(), buckets_.end()); }

Duration Histogram::quantile(double share) const {
  const double wanted = std::max(std::ceil(share * static_cast<double>(count())), 1.0);
  std::uint64_t within = 0;
  for (std::size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    within += buckets_[bucket];
    if (static_cast<double>(within) >= wanted) return limit_of(bucket);
  }
  return buckets_.empty() ? Duration{} : limit_of(buckets_.size() - 1);
}

Duration Histogram::limit_of(std::size_t bucket) {
  bucket = std::min(bucket, bucket_of(kLongest));
  const std::size_t dropped = std::max<std::size_t>(bucket / kBucketsPerDoubling, 1) - 1;
  return milliseconds((bucket - dropped * kBucketsPerDoubling) << dropped);
}

}  // namespace layercast::inline results
