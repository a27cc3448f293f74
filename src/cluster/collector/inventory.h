#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "results/storage/report_store.h"

namespace layercast::inline collector {

// A set of report keys, of any number of runs. Its size, and the time of every call, goes with the
// incarnations and not with the reports. It can name a run of which it holds nothing.
struct Inventory {
  std::map<RunId, Holdings> runs;

  bool contains(const ReportKey& key) const;
  bool empty() const;

  void add(const ReportKey& key);
  void add(const Inventory& other);
  void remove(const ReportKey& key);
  // Takes the word of `newer` for each run that it names.
  void update(const Inventory& newer);

  Inventory without(const Inventory& other) const;
  Inventory shared_with(const Inventory& other) const { return without(without(other)); }
  // As without(), but only in the runs that `other` names.
  Inventory lacked_by(const Inventory& other) const;
  // What it holds of one run: of every host, or of one. The towers' records are always among it,
  // since they tell a host how far the run has gone.
  Holdings of_run(RunId run, std::optional<std::uint32_t> host = {}) const;

  // Up to `count` keys, at least one unless it is empty. They are drawn evenly from the
  // incarnations, each one's record and earliest segments first, which is how a store lays them
  // out.
  std::vector<ReportKey> earliest(std::size_t count) const;

  bool operator==(const Inventory&) const = default;
};

}  // namespace layercast::inline collector
