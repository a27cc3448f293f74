#include "os/control_groups.h"

#include <fstream>

#include "os/machine.h"

namespace layercast::inline os {
namespace {

std::string first_line_of(const Path& file) {
  std::string line;
  std::getline(std::ifstream(file), line);
  return line;
}

// The state follows the program's name, which is in brackets and may hold anything.
char state_of(const std::string& process, const Path& root) {
  const std::string line = first_line_of(root / "proc" / process / "stat");
  const std::size_t name_end = line.rfind(") ");
  return name_end == std::string::npos ? '?' : line[name_end + 2];
}

// A group shows the state that it has from those above it, too.
bool is_frozen(const std::string& process, const Path& root) {
  const std::vector<Path> first = control_groups(root, "freezer", process);
  if (!first.empty() && first_line_of(first.back() / "freezer.state") == "FROZEN") return true;
  const std::vector<Path> second = control_groups(root, "", process);
  if (second.empty()) return false;
  // Beside version 1, version 2 is mounted one step down.
  const Path& top = second.front();
  const Path beside_first = top / "unified" / second.back().lexically_relative(top);
  return number_after("frozen", second.back() / "cgroup.events") == 1U ||
         number_after("frozen", beside_first / "cgroup.events") == 1U;
}

}  // namespace

std::vector<Path> control_groups(const Path& root, const std::string& controller,
                                 const std::string& process) {
  std::vector<Path> directories;
  std::ifstream lines(root / "proc" / process / "cgroup");
  for (std::string id, controllers, group; std::getline(lines, id, ':') &&
                                           std::getline(lines, controllers, ':') &&
                                           std::getline(lines, group);) {
    if (("," + controllers + ",").find("," + controller + ",") == std::string::npos) continue;
    directories.push_back(root / "sys/fs/cgroup" / controller);
    for (const Path& step : Path(group).relative_path()) {
      directories.push_back(directories.back() / step);
    }
  }
  return directories;
}

bool is_held(pid_t process, const Path& root) {
  const std::string name = std::to_string(process);
  const char state = state_of(name, root);
  return state == 't' || ((state == 'S' || state == 'D') && is_frozen(name, root));
}

}  // namespace layercast::inline os
