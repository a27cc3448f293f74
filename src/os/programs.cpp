#include "os/programs.h"

#include <unistd.h>

#include <cstdlib>
#include <sstream>
#include <vector>

#include "core/base/error.h"

namespace layercast::inline os {

Path this_program() {
  constexpr std::string_view kMark = " (deleted)";  // The kernel's, for a file that has no name.
  std::string path = std::filesystem::read_symlink(kThisImage);
  if (path.ends_with(kMark)) path.resize(path.size() - kMark.size());
  return path;
}

Path find_program(const std::string& name) {
  const Path here = this_program().parent_path();
  std::vector<Path> places{here, here.parent_path() / "libexec/layercast", here.parent_path()};
  const char* search_path = std::getenv("PATH");
  std::istringstream entries(search_path != nullptr ? search_path : "");
  for (std::string entry; std::getline(entries, entry, ':');) places.emplace_back(entry);
  for (const Path& place : places) {
    const Path program = place / name;
    if (access(program.c_str(), X_OK) == 0 && !std::filesystem::is_directory(program)) {
      return std::filesystem::absolute(program);
    }
  }
  throw MachineFailure("cannot find the program " + name + " in " + here.string() + " or on PATH");
}

}  // namespace layercast::inline os
