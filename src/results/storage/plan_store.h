#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "core/base/files.h"
#include "core/base/ranges.h"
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
  // Throws BadInput or DamagedFile if damage may have hidden or changed it.
  std::optional<Plan> find(std::uint32_t segment);
  // In order. Throws DamagedFile if one cannot be read.
  std::vector<Plan> all();

  // The segments that have a row. Throws DamagedFile unless the file's structure is sound.
  RangeSet segments();
  // Keeps the file as FILE.damaged-ID, and starts a new one with its whole plans that are `wanted`.
  // If it throws, the file is as it was.
  void salvage(const std::function<bool(const Plan&)>& wanted);

 private:
  // False if there is no file yet.
  bool open_for_reading();

  Path file_;
  std::mutex mutex_;
  std::unique_ptr<Database> database_;
  bool writable_ = false;
  bool checked_ = false;
};

}  // namespace layercast::inline results
