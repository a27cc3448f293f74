#include "cluster/control/status/disk_watch.h"

#include <memory>
#include <system_error>
#include <utility>

#include "core/base/error.h"
#include "os/machine.h"

namespace layercast::inline control {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPeriod = 3s;
constexpr Duration kRetry = 500ms;
constexpr Duration kLongestSync = 10s;
constexpr std::uint64_t kLeastFreeBytes = 64 << 10;

}  // namespace

DiskWatch::DiskWatch(Loop& loop, Path directory) : loop_(loop), directory_(std::move(directory)) {
  try_after(0s);
}

std::string DiskWatch::trouble() const {
  if (free_disk_space(directory_) < kLeastFreeBytes) return "its disk is full";
  if (trying_since_ && BootClock::now() - *trying_since_ > kLongestSync) return "its disk hangs";
  return failure_;
}

void DiskWatch::try_after(Duration delay) {
  timer_ = loop_.after(delay, [this] { begin_trial(); });
}

void DiskWatch::begin_trial() {
  try {
    if (!worker_) worker_.emplace(loop_);
  } catch (const std::system_error& refusal) {
    failure_ = std::string("cannot start a thread: ") + refusal.what();
    return try_after(kRetry);
  }
  trying_since_ = BootClock::now();
  const auto failure = std::make_shared<std::string>();
  const auto job = [this, failure] {
    try {
      try_disk(directory_, "trial");
    } catch (const MachineFailure& error) {
      *failure = error.what();
    }
  };
  worker_->submit(job, [this, failure] {
    trying_since_.reset();
    failure_ = *failure;
    try_after(failure_.empty() ? kPeriod : kRetry);
  });
}

}  // namespace layercast::inline control
