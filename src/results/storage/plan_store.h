#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>

#include "core/base/files.h"
#include "core/coding/plan.h"

namespace layercast::inline results {

class Database;

// A run's plans on disk. It opens the file at the first need. Any thread may use it.
class PlanStore {
 public:
  explicit PlanStore(Path file);
  ~PlanStore();

  // A segment keeps the first plan that it was given.
  void add(std::span<const Plan> plans);
  std::optional<Plan> find(std::uint32_t segment);

 private:
  Path file_;
  std::mutex mutex_;
  std::unique_ptr<Database> database_;
  bool writable_ = false;
};

}  // namespace layercast::inline results
