// Shares the phones of a run's segments among threads, so that none waits for another.
//
// A thread plans and encodes a segment of its own and plays all its phones, which costs no
// sharing. Once no segment is left to begin, it helps with those that others are still playing.
// So at most one segment for each thread is in memory.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "core/base/ranges.h"
#include "core/coding/encoder.h"
#include "core/phone/outcome.h"

namespace layercast::inline simulation {

// A segment whose phones are being played. Any thread may use it.
class OpenSegment {
 public:
  OpenSegment(Plan plan, std::span<const Bytes> layers, std::uint32_t phones);

  const Plan& plan() const { return plan_; }
  SegmentAir air() const { return encoded_.air(); }

  // The next few phones that no thread has taken. Empty once all are.
  Range take();
  std::uint64_t untaken() const;

  // A thread writes only those of the phones that it took.
  std::vector<Outcome>& outcomes() { return outcomes_; }
  // Says that the phones are played. True for the one call that completes the segment.
  bool finish(Range phones);

 private:
  Plan plan_;
  EncodedSegment encoded_;
  std::uint64_t phones_;
  std::vector<Outcome> outcomes_;
  std::atomic<std::uint64_t> taken_ = 0;
  std::atomic<std::uint64_t> played_ = 0;
};

class SegmentPool {
 public:
  // Several threads call it at once.
  using Open = std::function<std::shared_ptr<OpenSegment>(std::uint32_t segment)>;

  SegmentPool(std::uint32_t segments, Open open);

  // A segment with phones left to take. Null once there are none, or after close().
  std::shared_ptr<OpenSegment> next();

  // Call it after any failure, so that no thread waits for a segment that will never come.
  void close();

 private:
  std::uint32_t segments_;
  Open open_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::uint32_t begun_ = 0;
  std::uint32_t opened_ = 0;
  bool closed_ = false;
  std::vector<std::shared_ptr<OpenSegment>> playing_;
};

}  // namespace layercast::inline simulation
