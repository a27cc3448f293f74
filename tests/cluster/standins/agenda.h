#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <tuple>
#include <utility>
#include <vector>

#include "core/base/duration.h"

namespace layercast {

// Virtual time. Events of one moment happen in the order in which they were put down.
class Agenda {
 public:
  using Event = std::function<void()>;

  Duration now() const { return now_; }

  void at(Duration time, Event event) {
    entries_.push_back({std::max(time, now_), count_++, std::move(event)});
    std::push_heap(entries_.begin(), entries_.end());
  }
  void after(Duration delay, Event event) { at(now_ + delay, std::move(event)); }

  void run_until(Duration end) {
    while (!entries_.empty() && entries_.front().time <= end) {
      std::pop_heap(entries_.begin(), entries_.end());
      const Entry entry = std::move(entries_.back());
      entries_.pop_back();
      now_ = entry.time;
      entry.event();
    }
    now_ = end;
  }

 private:
  struct Entry {
    Duration time;
    std::uint64_t number;
    Event event;

    bool operator<(const Entry& other) const {
      return std::tie(time, number) > std::tie(other.time, other.number);
    }
  };

  Duration now_{};
  std::uint64_t count_ = 0;
  std::vector<Entry> entries_;
};

}  // namespace layercast
