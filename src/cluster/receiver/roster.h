// The memory in which a host tells a starter which receivers to fork, and learns their process ids.
// No receiver has it.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>

#include "core/base/bytes.h"
#include "os/clock.h"

namespace layercast::inline receiver {

struct Roster {
  struct Head {
    // Of the entries, how many are wanted.
    std::uint32_t wanted;
    // The starter's CPU time before its first fork.
    Duration set_up;
  };

  struct Entry {
    std::uint32_t receiver;
    // 0 until the fork. The kernel writes it, so no death can lose a process. Minus the error's
    // number if the fork was refused.
    std::atomic<pid_t> pid;
  };

  static std::size_t bytes_for(std::uint32_t receivers) {
    return sizeof(Head) + receivers * sizeof(Entry);
  }

  explicit Roster(ByteSpan memory)
      : head(*reinterpret_cast<Head*>(memory.data())),
        entries(reinterpret_cast<Entry*>(memory.data() + sizeof(Head)),
                (memory.size() - sizeof(Head)) / sizeof(Entry)) {}

  std::span<Entry> wanted() const { return entries.first(head.wanted); }

  Head& head;
  std::span<Entry> entries;
};

}  // namespace layercast::inline receiver
