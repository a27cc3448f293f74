#include "core/base/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <fstream>
#include <optional>

#include "core/base/error.h"
#include "core/base/exhausted.h"

namespace layercast::inline base {
namespace {

Path directory_of(const Path& path) { return std::filesystem::absolute(path).parent_path(); }

bool write_all(const Descriptor& file, std::string_view content) {
  while (!content.empty()) {
    const ssize_t written = write(file.get(), content.data(), content.size());
    if (written < 0 && errno != EINTR) return false;
    if (written > 0) content.remove_prefix(written);
  }
  return true;
}

std::optional<dev_t> device_of(const Path& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 ? std::optional(status.st_dev) : std::nullopt;
}

// The highest directory on the same file system. `path` need not exist.
Path mount_point_of(const Path& path) {
  std::error_code ignored;
  Path point = std::filesystem::weakly_canonical(std::filesystem::absolute(path), ignored);
  while (point.has_relative_path() &&
         (!device_of(point) || device_of(point) == device_of(point.parent_path()))) {
    point = point.parent_path();
  }
  return point;
}

void sync_with(int (*system_call)(int), const Path& path) {
  const Descriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory || system_call(directory.get()) != 0) {
    throw_errno("cannot sync " + path.string());
  }
}

}  // namespace

Descriptor::~Descriptor() {
  if (fd_ >= 0) close(fd_);
}

std::string read_file(const Path& path, std::size_t max_bytes) {
  const auto unreadable = [&] {
    if (is_exhaustion(errno)) throw_errno("cannot read " + path.string());
    return BadInput("cannot read " + path.string() + ": " + std::generic_category().message(errno));
  };
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) throw unreadable();
  std::string content;
  std::array<char, 1 << 14> block;
  while (const ssize_t count = read(file.get(), block.data(), block.size())) {
    if (count < 0 && errno != EINTR) throw unreadable();
    if (count > 0) content.append(block.data(), count);
    if (content.size() > max_bytes) {
      throw BadInput(path.string() + " is larger than the limit of " + std::to_string(max_bytes) +
                     " bytes");
    }
  }
  return content;
}

std::string_view without_byte_order_mark(std::string_view text) {
  constexpr std::string_view kMark = "\xef\xbb\xbf";
  return text.starts_with(kMark) ? text.substr(kMark.size()) : text;
}

std::string last_line(const Path& log) {
  std::ifstream lines(log);
  std::string last;
  for (std::string line; std::getline(lines, line);) {
    if (!line.empty()) last = line;
  }
  return last;
}

void write_file(const Path& path, std::string_view content, Readers readers) {
  const Path draft = path.string() + "." + std::to_string(gettid()) + ".part";
  const mode_t mode = readers == Readers::kOwnerOnly ? 0600 : 0666;
  unlink(draft.c_str());
  const Descriptor file(open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!file || !write_all(file, content) || fsync(file.get()) != 0 ||
      rename(draft.c_str(), path.c_str()) != 0) {
    const int cause = errno;
    unlink(draft.c_str());
    if (cause == ENOSPC) throw full_disk(path);
    errno = cause;
    throw_errno("cannot write " + path.string());
  }
  sync_directory(directory_of(path));
}

// A name that comes and goes would trip up whoever copies the directory.
static Descriptor nameless_file(const Path& directory) {
  Descriptor file(open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (file || errno != EOPNOTSUPP) return file;
  std::string name = directory / "trial-XXXXXX";
  Descriptor named(mkostemp(name.data(), O_CLOEXEC));
  if (named) unlink(name.c_str());
  return named;
}

void try_disk(const Path& directory, std::string_view content) {
  const Descriptor file = nameless_file(directory);
  if (file && write_all(file, content) && fsync(file.get()) == 0) return;
  if (errno == ENOSPC) throw full_disk(directory);
  throw_errno("cannot write in " + directory.string());
}

void make_directory(const Path& path) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) return;
  make_directory(directory_of(path));
  std::filesystem::create_directory(path, error);
  if (error == std::errc::file_exists) throw BadInput(path.string() + " is not a directory");
  if (error == std::errc::no_space_on_device) throw full_disk(path);
  if (error) throw MachineFailure("cannot create " + path.string() + ": " + error.message());
  sync_directory(directory_of(path));
}

Descriptor lock_directory(const Path& path) {
  make_directory(path);
  Descriptor lock(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock) throw_errno("cannot open " + path.string());
  return flock(lock.get(), LOCK_EX | LOCK_NB) == 0 ? std::move(lock) : Descriptor();
}

MachineFailure full_disk(const Path& path) {
  return MachineFailure("the disk at " + mount_point_of(path).string() +
                        " is full: no space left for " + path.string());
}

void refuse_full_disk(const Path& path) {
  constexpr std::uintmax_t kNextToNothing = 1 << 20;
  std::error_code unknown;
  const std::uintmax_t room = std::filesystem::space(mount_point_of(path), unknown).available;
  if (!unknown && room < kNextToNothing) throw full_disk(path);
}

bool is_writable(const Path& directory) { return access(directory.c_str(), W_OK) == 0; }

void sync_directory(const Path& path) { sync_with(fsync, path); }

void sync_file_system(const Path& directory) { sync_with(syncfs, directory); }

}  // namespace layercast::inline base
