#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "core/base/error.h"

namespace layercast::inline base {

using Path = std::filesystem::path;

// Owns a file descriptor.
class Descriptor {
 public:
  explicit Descriptor(int fd = -1) : fd_(fd) {}
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Descriptor();

  int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_;
};

// The whole file. Throws BadInput if it cannot be read or holds more than `max_bytes`.
std::string read_file(const Path& path, std::size_t max_bytes = std::size_t{1} << 30);

// Some editors and spreadsheets put this mark at the start of a UTF-8 file.
std::string_view without_byte_order_mark(std::string_view text);

// The last line of a log that is not empty, or nothing if it cannot be read.
std::string last_line(const Path& log);

enum class Readers { kEveryone, kOwnerOnly };

// Replaces the file in one step, and returns once the new one would survive a power loss.
// Throws MachineFailure otherwise, and leaves the old one whole.
void write_file(const Path& path, std::string_view content, Readers readers = Readers::kEveryone);

// Creates the directory and its parents so that they survive a power loss. A file in the way is
// BadInput.
void make_directory(const Path& path);

// Makes the directory, and has it for as long as the descriptor is open. None if somebody else has.
Descriptor lock_directory(const Path& path);

// Says that there is no room for `path`, and names its disk by the mount point.
MachineFailure full_disk(const Path& path);

// Throws that if the disk has next to no room left. Many failures have no other sign of it.
void refuse_full_disk(const Path& path);

// Writes and syncs a new file, and leaves nothing of it. Throws MachineFailure.
void try_disk(const Path& directory, std::string_view content);

// Whether this process may create files there.
bool is_writable(const Path& directory);

// Makes the directory's entries survive a power loss.
void sync_directory(const Path& path);

// The same for all that was written to the directory's file system, in one sync.
void sync_file_system(const Path& directory);

}  // namespace layercast::inline base
