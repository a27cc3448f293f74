#include "study/simulation/segment_pool.h"

#include <algorithm>

namespace layercast::inline simulation {
namespace {

// A few milliseconds of work.
constexpr std::uint64_t kPhonesAtOnce = 64;

}  // namespace

OpenSegment::OpenSegment(Plan plan, std::span<const Bytes> layers, std::uint32_t phones)
    : plan_(std::move(plan)), encoded_(plan_, layers), phones_(phones), outcomes_(phones) {}

Range OpenSegment::take() {
  const std::uint64_t first = std::min(taken_.fetch_add(kPhonesAtOnce), phones_);
  return {first, std::min(first + kPhonesAtOnce, phones_)};
}

std::uint64_t OpenSegment::untaken() const { return phones_ - std::min(taken_.load(), phones_); }

bool OpenSegment::finish(Range phones) { return (played_ += phones.size()) == phones_; }

SegmentPool::SegmentPool(std::uint32_t segments, Open open)
    : segments_(segments), open_(std::move(open)) {}

std::shared_ptr<OpenSegment> SegmentPool::next() {
  std::unique_lock lock(mutex_);
  while (!closed_) {
    std::erase_if(playing_, [](const auto& segment) { return segment->untaken() == 0; });
    if (begun_ < segments_) {
      const std::uint32_t number = begun_++;
      lock.unlock();
      std::shared_ptr<OpenSegment> segment = open_(number);
      lock.lock();
      playing_.push_back(segment);
      ++opened_;
      changed_.notify_all();
      return segment;
    }
    if (!playing_.empty()) {
      // Helpers take turns, or they would all crowd one segment after another, and each would
      // tune in to every one.
      std::rotate(playing_.begin(), playing_.end() - 1, playing_.end());
      return playing_.front();
    }
    if (opened_ == segments_) break;
    changed_.wait(lock);
  }
  return nullptr;
}

void SegmentPool::close() {
  const std::lock_guard lock(mutex_);
  closed_ = true;
  changed_.notify_all();
}

}  // namespace layercast::inline simulation
