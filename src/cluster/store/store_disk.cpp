#include "cluster/store/store_disk.h"

#include <spdlog/spdlog.h>

#include <limits>

#include "cluster/store/messages.h"

namespace layercast::inline store {
namespace {

constexpr const char* kSavedLog = "saved-log";
constexpr const char* kGeneration = "generation";

Log read_log_file(const Path& path) {
  return parse_log(read_file(path, std::numeric_limits<std::size_t>::max()));
}

Log read_or_set_aside(const Path& path, Log (*read)(const Path&)) {
  if (!exists(path)) return {};
  try {
    return read(path);
  } catch (const DamagedFile& damage) {
    const Path aside = path.string() + ".damaged";
    spdlog::error("{}: going on without it, and keeping it as {}", damage.what(), aside.string());
    remove_all(aside);
    rename(path, aside);
    return {};
  }
}

// In one step, so that a crash cannot leave half of it to be read as a log.
void discard(const Path& directory) {
  const Path rubbish = directory.string() + ".old";
  remove_all(rubbish);
  if (!exists(directory)) return;
  rename(directory, rubbish);
  sync_directory(rubbish.parent_path());
  remove_all(rubbish);
}

}  // namespace

Position StoreDisk::save_log() const {
  const Position saved = saved_log().position;
  const Log left = read_or_set_aside(etcd_directory(), read_etcd_directory);
  if (left.position > saved) write_file(directory_ / kSavedLog, serialize(left));
  // The saved log may come from a process that was killed before its sync.
  sync_directory(directory_);
  discard(etcd_directory());
  return std::max(saved, left.position);
}

Log StoreDisk::saved_log() const {
  return read_or_set_aside(directory_ / kSavedLog, read_log_file);
}

std::uint64_t StoreDisk::highest_generation() const {
  return read_or_set_aside(directory_ / kGeneration, read_log_file).position.generation;
}

void StoreDisk::record_generation(std::uint64_t generation) const {
  write_file(directory_ / kGeneration, serialize(Log{.position = {.generation = generation}}));
}

}  // namespace layercast::inline store
