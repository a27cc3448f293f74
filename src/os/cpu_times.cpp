#include "os/cpu_times.h"

#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <iterator>
#include <sstream>
#include <string>

namespace layercast::inline os {

// The columns are in proc_stat(5).
std::optional<CpuTimes> cpu_times(std::span<const int> cpus, const Path& root) {
  const Duration step = Duration(std::chrono::seconds(1)) / sysconf(_SC_CLK_TCK);
  std::ifstream file(root / "proc/stat");
  CpuTimes times;
  std::size_t found = 0;
  std::string line;
  std::getline(file, line);  // It has the sums.
  while (found < cpus.size() && std::getline(file, line) && line.starts_with("cpu")) {
    std::istringstream columns(line.substr(3));
    int cpu = 0;
    std::int64_t user = 0;
    std::int64_t niced = 0;
    std::int64_t system = 0;
    std::int64_t idle = 0;
    std::int64_t awaiting_a_disk = 0;
    std::int64_t interrupts = 0;
    std::int64_t soft_interrupts = 0;
    std::int64_t stolen = 0;
    columns >> cpu >> user >> niced >> system >> idle >> awaiting_a_disk;
    if (!columns || !std::ranges::binary_search(cpus, cpu)) continue;
    columns >> interrupts >> soft_interrupts >> stolen;
    times.stolen += step * stolen;
    times.idle += step * (idle + awaiting_a_disk);
    times.niced += step * niced;
    ++found;
  }
  if (found < cpus.size()) return std::nullopt;
  return times;
}

std::optional<std::vector<pid_t>> own_children() {
  std::ifstream list("/proc/self/task/" + std::to_string(getpid()) + "/children");
  if (!list) return std::nullopt;
  return std::vector(std::istream_iterator<pid_t>(list), std::istream_iterator<pid_t>());
}

}  // namespace layercast::inline os
