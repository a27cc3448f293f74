// Memory that a host shares with its receivers. It has no name in any file system, so it goes when
// the last of them does, however they end.
#pragma once

#include <cstddef>

#include "core/base/bytes.h"
#include "core/base/files.h"

namespace layercast::inline receiver {

// Every page is present from the start, so no first touch costs a fault. A fork keeps only those
// that are read-only.
class Mapping {
 public:
  enum class Access { kReadOnly, kReadWrite };

  // `offset` is a whole number of pages. Throws MachineFailure.
  Mapping(const Descriptor& memory, Access access, std::size_t offset, std::size_t size);
  // All of the memory.
  Mapping(const Descriptor& memory, Access access);
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping();

  ByteSpan bytes() const { return bytes_; }
  // After a fork, which leaves the pages out.
  void make_present() const;

 private:
  ByteSpan bytes_;
};

// Zeroed memory that is really there, of a size that nobody can change. Throws MachineFailure that
// names the limit in the way.
Descriptor make_shared_memory(const char* name, std::size_t size);

// From now on the kernel refuses every way to write but the mappings that already exist.
void forbid_new_writers(const Descriptor& memory);

std::size_t round_up_to_pages(std::size_t bytes);

}  // namespace layercast::inline receiver
