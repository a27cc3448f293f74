#include "os/machine.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <string>
#include <vector>

#include "core/base/error.h"
#include "os/control_groups.h"
#include "os/process.h"

namespace layercast::inline os {
namespace {

struct MemoryFiles {
  std::string controller, limit, usage, statistic_prefix;
};

std::uint64_t inode_of(const Path& path) {
  struct stat found {};
  stat(path.c_str(), &found);
  return found.st_ino;
}

struct MemoryLimit {
  std::uint64_t key, size, free;
};

std::vector<MemoryLimit> read_memory_limits(const Path& root) {
  const std::optional<std::uint64_t> kilobytes =
      number_after("MemAvailable:", root / "proc/meminfo");
  std::vector<MemoryLimit> limits{
      {0, number_after("MemTotal:", root / "proc/meminfo").value_or(0) * 1024,
       kilobytes ? *kilobytes * 1024 : std::numeric_limits<std::uint64_t>::max()}};
  for (const MemoryFiles& files :
       {MemoryFiles{"", "memory.max", "memory.current", ""},
        // Past this one nothing is killed, but each allocation is put to sleep.
        MemoryFiles{"", "memory.high", "memory.current", ""},
        MemoryFiles{"memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_"}}) {
    for (const Path& group : control_groups(root, files.controller)) {
      std::uint64_t limit = 0;
      std::uint64_t used = 0;
      if (!(std::ifstream(group / files.limit) >> limit)) continue;
      std::ifstream(group / files.usage) >> used;
      // The usage counts cached files, which the kernel drops when it needs the room.
      for (const char* cache : {"active_file", "inactive_file"}) {
        const auto cached = number_after(files.statistic_prefix + cache, group / "memory.stat");
        used -= std::min(used, cached.value_or(0));
      }
      limits.push_back({inode_of(group / files.limit), limit, limit - std::min(limit, used)});
    }
  }
  return limits;
}

}  // namespace

// A quota that is not set reads "max" or -1.
double cores_allowed(const Path& root) {
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  double cores = CPU_COUNT(&allowed);
  double quota = 0;
  double period = 0;
  for (const Path& group : control_groups(root, "")) {
    if (std::ifstream(group / "cpu.max") >> quota >> period)
      cores = std::min(cores, quota / period);
  }
  for (const Path& group : control_groups(root, "cpu")) {
    if (std::ifstream(group / "cpu.cfs_quota_us") >> quota && quota > 0 &&
        std::ifstream(group / "cpu.cfs_period_us") >> period) {
      cores = std::min(cores, quota / period);
    }
  }
  return cores;
}

MemoryLimits memory_limits(const Path& root) {
  MemoryLimits limits;
  for (const MemoryLimit& limit : read_memory_limits(root)) limits[limit.key] = limit.free;
  return limits;
}

bool is_short_of_memory(const Path& root) {
  return std::ranges::any_of(read_memory_limits(root),
                             [](const MemoryLimit& limit) { return limit.free < limit.size / 10; });
}

Machine this_machine(const Path& root) {
  const MemoryLimits limits = memory_limits(root);
  return {cores_allowed(root),
          std::ranges::min_element(limits, {}, &MemoryLimits::value_type::second)->second};
}

std::string machine_name() {
  utsname system{};
  uname(&system);
  return static_cast<const char*>(system.nodename);
}

std::uint64_t cores_id() {
  std::string facts;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> facts;
  const std::vector<int> cpus = own_cpus();
  for (const int cpu : cpus) facts.append(" ").append(std::to_string(cpu));
  if (cores_allowed("/") < static_cast<double>(cpus.size())) {
    for (const char* controller : {"", "cpu"}) {
      for (const Path& group : control_groups("/", controller)) {
        facts.append("/").append(std::to_string(inode_of(group)));
      }
    }
  }
  return std::hash<std::string>()(facts);
}

std::uint64_t free_disk_space(const Path& path) {
  const Path place = std::filesystem::absolute(path);
  std::error_code unknown;  // Then the space is the largest number.
  const std::filesystem::space_info space = std::filesystem::space(place, unknown);
  if (unknown && place.has_relative_path()) return free_disk_space(place.parent_path());
  return geteuid() == 0 ? space.free : space.available;
}

std::optional<std::uint64_t> number_after(const std::string& label, const Path& file) {
  std::ifstream words(file);
  for (std::string word; words >> word;) {
    if (std::uint64_t number = 0; word == label && words >> number) return number;
  }
  return std::nullopt;
}

std::size_t open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

void allow_links_to(std::size_t nodes) {
  constexpr std::size_t kOtherDescriptors = 256;  // etcd refuses to start with 150.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  if (const std::size_t needed = nodes + kOtherDescriptors; limit.rlim_max < needed) {
    throw MachineFailure("the limit on open files (ulimit -n) is " +
                         std::to_string(limit.rlim_max) + ", and this cluster needs " +
                         std::to_string(needed));
  }
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace layercast::inline os
