#pragma once

#include <atomic>
#include <mutex>
#include <optional>

namespace layercast::inline base {

// A value that the first thread to ask makes, while the others wait.
template <typename T>
class MadeOnce {
 public:
  T& get(const auto& make) {
    if (T* const made = made_.load(std::memory_order_acquire)) return *made;
    const std::lock_guard lock(mutex_);
    if (!value_) made_ = &value_.emplace(make());
    return *value_;
  }

 private:
  std::atomic<T*> made_ = nullptr;
  std::mutex mutex_;
  std::optional<T> value_;
};

}  // namespace layercast::inline base
