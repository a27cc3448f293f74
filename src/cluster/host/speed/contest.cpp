#include "cluster/host/speed/contest.h"

#include <sys/resource.h>

#include <algorithm>
#include <cmath>
#include <future>
#include <vector>

#include "cluster/host/receivers/child_state.h"
#include "os/cpu_times.h"
#include "os/process.h"
#include "os/thread_usage.h"

namespace layercast::inline host {
namespace {

// A thread that wins a tenth of a core gets two of the scheduler's slices in this time.
constexpr Duration kLength = std::chrono::milliseconds(60);

struct Spin {
  Duration won{};
  Duration lasted{};
};

// It ends as it gets its core back, so each slice is counted with the wait that follows.
Spin spin(const std::vector<int>& cpus) {
  keep_to(cpus);
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + 1);  // Of this thread alone.
  const Instant start = BootClock::now();
  const Duration before = thread_cpu_time();
  while (BootClock::now() < start + kLength) continue;
  return {thread_cpu_time() - before, BootClock::now() - start};
}

}  // namespace

std::optional<Duration> receivers_cpu_time() {
  const std::optional<std::vector<pid_t>> children = own_children();
  if (!children) return std::nullopt;
  Duration total{};
  for (const pid_t child : *children) total += cpu_time_of(child);
  return total;
}

double cores_won_of(double cores) {
  const std::vector<int> cpus = own_cpus();
  const auto count = static_cast<std::size_t>(std::ceil(cores));
  const Duration before = receivers_cpu_time().value_or(Duration());
  std::vector<std::future<Spin>> threads;
  threads.reserve(count);
  for (std::size_t i = 0; i < count; ++i) {
    threads.push_back(
        std::async(std::launch::async, spin, count == cpus.size() ? std::vector{cpus[i]} : cpus));
  }
  Spin all;
  for (std::future<Spin>& thread : threads) {
    const Spin one = thread.get();
    all = {all.won + one.won, all.lasted + one.lasted};
  }
  const Duration theirs = std::max(receivers_cpu_time().value_or(before) - before, Duration());
  const Duration contested = std::max({all.lasted - theirs, all.won, Duration(1)});
  return std::min(cores, static_cast<double>(count) * to_seconds(all.won) / to_seconds(contested));
}

}  // namespace layercast::inline host
