// Keeps hosts' previews in memory until their batches come, and gives up those of a process that
// has fallen silent, to be stored. It touches no socket, disk or clock. See evidence/previews.h.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "cluster/collector/inventory.h"
#include "cluster/standins/messages.h"

namespace layercast::inline collector {

class PreviewShelf {
 public:
  // It keeps no more of one process, and drops the oldest.
  static constexpr std::size_t kMostKept = 64;

  // Keeps a reference to what the collector has stored.
  explicit PreviewShelf(const Inventory& held) : held_(held) {}

  void put(std::uint32_t host, BatchPreview preview, Instant now);
  void hear(std::uint32_t host, const HostBeat& beat, Instant now);

  // Each is returned once.
  std::vector<Report> take_those_of_the_silent(Instant now);

 private:
  struct Process {
    Instant heard_at;
    std::deque<BatchPreview> previews;
  };

  void drop_the_reported(std::uint32_t host, Process& process) const;

  const Inventory& held_;
  std::map<std::pair<std::uint32_t, IncarnationId>, Process> processes_;  // By host too.
};

}  // namespace layercast::inline collector
