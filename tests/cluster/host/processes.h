// What /proc shows of the test's own children.
#pragma once

#include <unistd.h>

#include <map>
#include <sstream>
#include <string>

#include "core/base/error.h"
#include "core/base/files.h"
#include "core/scenario/wording.h"

namespace layercast {

#ifdef LAYERCAST_SANITIZED
inline constexpr bool kSanitized = true;
#else
inline constexpr bool kSanitized = false;
#endif

inline Path proc(pid_t pid, const char* entry) {
  return Path("/proc") / std::to_string(pid) / entry;
}

// The first word after "FIELD:" in a process's status.
inline std::string status_of(pid_t pid, const std::string& field) {
  const std::string status = read_file(proc(pid, "status"));
  std::string word;
  std::istringstream(status.substr(status.find(field + ":") + field.size() + 1)) >> word;
  return word;
}

// The living receivers' process ids, by their number within the host.
inline std::map<std::uint32_t, pid_t> receivers() {
  std::map<std::uint32_t, pid_t> found;
  std::istringstream children(read_file("/proc/thread-self/children"));
  for (pid_t pid = 0; children >> pid;) {
    std::istringstream line(read_file(proc(pid, "cmdline")));
    std::vector<std::string> words;
    for (std::string word; std::getline(line, word, '\0');) words.push_back(word);
    if (words.size() < 3) continue;
    if (const auto number = to_number<std::uint32_t>(words[2])) found[*number] = pid;
  }
  return found;
}

}  // namespace layercast
