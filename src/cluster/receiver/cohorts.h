// Which phones a receiver plays together, and in what order. It touches no clock.
#pragma once

#include <cstdint>
#include <vector>

#include "cluster/receiver/phone_share.h"
#include "core/base/duration.h"
#include "core/base/random.h"
#include "os/clock.h"

namespace layercast::inline receiver {

inline constexpr std::uint32_t kLargestCohort = 64;

// Steps of this size round a circle of places meet each once, and any few in a row lie evenly
// apart.
std::uint32_t stride_among(std::uint32_t places);

// Gives each of a receiver's places once. Any stretch of them is spread evenly over all, and so
// over the groups. Under overload the last go unplayed, so each segment starts elsewhere.
// Places that are put back come again after all the others.
class Pass {
 public:
  // Where it starts depends on the `key`.
  Pass(std::uint32_t places, std::uint32_t key, std::uint32_t segment);
  Pass(const PhoneShare& share, std::uint32_t segment)
      : Pass(share.phones(), share.phone_at(0), segment) {}

  std::uint32_t segment() const { return segment_; }
  std::uint32_t places() const { return places_; }
  std::uint32_t left() const { return left_; }  // But for those that were put back.
  bool is_over() const { return left_ == 0 && put_back_.empty(); }
  // The next place is one that was put back.
  bool is_repeating() const { return left_ == 0; }
  std::uint32_t next_place();
  // The one that comes so many later, unless the pass ends first.
  std::uint32_t place_after(std::uint32_t steps) const {
    return (place_ + std::uint64_t{steps} * stride_) % places_;
  }
  void put_back(std::uint32_t place) { put_back_.push_back(place); }

  // From now on, each place that was put back has a cohort to itself.
  void repeat_singly() { repeats_singly_ = true; }
  bool is_single() const { return repeats_singly_ && is_repeating(); }

  // For a random time up to that long, so that receivers which are in each other's way part.
  void rest(Instant now, Duration longest);
  Instant rests_until() const { return rests_until_; }

 private:
  std::uint32_t segment_;
  Random random_;
  std::uint32_t places_;
  std::uint32_t stride_;
  std::uint32_t place_;
  std::uint32_t left_ = places_;
  std::vector<std::uint32_t> put_back_;
  bool repeats_singly_ = false;
  Instant rests_until_;
};

// Keeps a cohort's wall time within an eighth of the margin, as far as one phone allows.
class CohortSize {
 public:
  explicit CohortSize(Duration margin) : allowed_(margin / 8) {}

  // Its phones may be far dearer than the last one's, so cohorts start at one phone and double.
  void begin_segment() { played_ = 0; }
  Duration allowed() const { return allowed_; }
  std::uint32_t next() const;
  void note(std::uint32_t phones, Duration took);

 private:
  Duration allowed_;
  // Of the dearest recent phones. A few that stopped at the base say little of the next.
  Duration of_a_phone_ = allowed_;
  std::uint32_t played_ = 0;
};

}  // namespace layercast::inline receiver
