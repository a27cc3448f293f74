// The files that scenarios name, each as it was when first read. A sweep shares one among its
// points, so that an edit meanwhile changes none of them.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "core/base/files.h"
#include "core/scenario/recordings/recorded_spots.h"
#include "core/scenario/scenario.h"

namespace layercast::inline scenario {

// Makes each key's value once, for any thread.
template <typename Value>
class FirstSeen {
 public:
  const Value& at(const std::string& key, const auto& make) {
    const std::lock_guard lock(mutex_);
    const auto seen = values_.find(key);
    return (seen != values_.end() ? seen : values_.emplace(key, make()).first)->second;
  }

 private:
  std::mutex mutex_;
  std::map<std::string, Value> values_;
};

struct InputFiles {
  const std::string& read(const Path& path, std::size_t max_bytes) {
    return contents.at(path, [&] { return read_file(path, max_bytes); });
  }

  FirstSeen<std::string> contents;
  FirstSeen<std::vector<std::string>> globs;
  FirstSeen<RecordedSpots> recordings;  // Captures are too large to keep.
  FirstSeen<Video> videos;              // The sizes of a pattern's files.
};

}  // namespace layercast::inline scenario
