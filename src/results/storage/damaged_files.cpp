#include "results/storage/damaged_files.h"

#include <fmt/core.h>

#include <cerrno>
#include <cstdio>

#include "os/random_id.h"

namespace layercast::inline results {
namespace {

// The main file goes last, so that no new database ever meets an old one's log.
void move_database(const Path& from, const Path& to) {
  for (const char* suffix : {"-shm", "-wal", ""}) {
    const std::string source = from.string() + suffix;
    if (std::rename(source.c_str(), (to.string() + suffix).c_str()) != 0 && errno != ENOENT) {
      throw_errno("cannot move " + source);
    }
  }
  sync_directory(std::filesystem::absolute(from).parent_path());
}

}  // namespace

Path set_aside_place(const Path& file) { return file.string() + ".damaged"; }

void set_aside(const Path& file) {
  if (std::error_code unknown; exists(set_aside_place(file), unknown)) retire_set_aside(file);
  move_database(file, set_aside_place(file));
}

Path retire_set_aside(const Path& file) {
  Path kept = fmt::format("{}-{:016x}", set_aside_place(file).string(), random_id());
  move_database(set_aside_place(file), kept);
  return kept;
}

void replace_damaged(const Path& file, const Path& mended) {
  set_aside(file);
  move_database(mended, file);
  retire_set_aside(file);
}

void remove_database(const Path& file) {
  for (const char* suffix : {"-journal", "-wal", "-shm", ""}) {
    std::error_code absent;
    std::filesystem::remove(file.string() + suffix, absent);
  }
}

}  // namespace layercast::inline results
