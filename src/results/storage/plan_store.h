#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "core/base/files.h"
#include "core/coding/plan.h"

namespace layercast::inline results {

class Database;

// A run's plans on disk. It opens the file at the first need. Any thread may use it.
class PlanStore {
 public:
  explicit PlanStore(Path file);
  ~PlanStore();

  // A segment keeps the first plan that it was given. Those before `oldest` are dropped.
  void add(std::span<const Plan> plans, std::uint32_t oldest = 0);
  std::optional<Plan> find(std::uint32_t segment);
  // In order. Throws DamagedFile if one cannot be read.
  std::vector<Plan> all();

 private:
  // False if there is no file yet.
  bool open_for_reading();

  Path file_;
  std::mutex mutex_;
  std::unique_ptr<Database> database_;
  bool writable_ = false;
};

}  // namespace layercast::inline results
