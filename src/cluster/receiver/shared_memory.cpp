#include "cluster/receiver/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <string>

#include "core/base/error.h"
#include "os/machine.h"

namespace layercast::inline receiver {
namespace {

std::string attempt_on(std::size_t size) {
  return "cannot get " + std::to_string(divide_up(size, 1024)) + " kB of shared memory";
}

std::size_t size_of(const Descriptor& memory) {
  struct stat status {};
  if (fstat(memory.get(), &status) != 0) throw_errno("cannot find the shared memory");
  return status.st_size;
}

// The kernel enforces these two by killing a process, so they are asked first.
void refuse_past_limits(std::size_t size) {
  rlimit file_size{};
  if (getrlimit(RLIMIT_FSIZE, &file_size) == 0 && size > file_size.rlim_cur) {
    throw MachineFailure(attempt_on(size) + ": the limit on file size (ulimit -f) is lower");
  }
  if (size > this_machine().free_memory) {
    throw MachineFailure(attempt_on(size) + ": the machine has less memory available");
  }
}

}  // namespace

Mapping::Mapping(const Descriptor& memory, Access access, std::size_t offset, std::size_t size) {
  const int protection = access == Access::kReadWrite ? PROT_READ | PROT_WRITE : PROT_READ;
  void* start = mmap(nullptr, size, protection, MAP_SHARED | MAP_POPULATE, memory.get(),
                     static_cast<off_t>(offset));
  if (start == MAP_FAILED) throw_errno(attempt_on(size));
  bytes_ = {static_cast<std::uint8_t*>(start), size};
  // It spares each fork the mapping, and keeps a child from ever holding it writable.
  if (access == Access::kReadWrite) madvise(start, size, MADV_DONTFORK);
}

Mapping::Mapping(const Descriptor& memory, Access access)
    : Mapping(memory, access, 0, size_of(memory)) {}

Mapping::~Mapping() { munmap(bytes_.data(), bytes_.size()); }

void Mapping::make_present() const { madvise(bytes_.data(), bytes_.size(), MADV_POPULATE_READ); }

Descriptor make_shared_memory(const char* name, std::size_t size) {
  refuse_past_limits(size);
  Descriptor memory(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!memory || TEMP_FAILURE_RETRY(fallocate(memory.get(), 0, 0, static_cast<off_t>(size))) != 0 ||
      fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) != 0) {
    throw_errno(attempt_on(size));
  }
  return memory;
}

void forbid_new_writers(const Descriptor& memory) {
  if (fcntl(memory.get(), F_ADD_SEALS, F_SEAL_FUTURE_WRITE | F_SEAL_SEAL) != 0) {
    throw_errno("cannot make shared memory read-only");
  }
}

std::size_t round_up_to_pages(std::size_t bytes) { return round_up(bytes, sysconf(_SC_PAGESIZE)); }

}  // namespace layercast::inline receiver
