#include "results/storage/run_log.h"

#include <algorithm>
#include <utility>

#include "core/scenario/schema/schema.h"

namespace layercast::inline results {
namespace {

NodeEvent event_of(const Fault& fault, const FaultRecord& record) {
  return {to_seconds(record.at), fault.node,
          std::string(kFaultNames.at(static_cast<std::size_t>(fault.kind))), fault.for_s};
}

// Faults stand in the order in which they were due, whichever supervisor answers first.
void insert_event(std::span<const Fault> scenario, const FaultRecord& record, RunLog& log) {
  const auto turn_of = [&](std::uint32_t index) { return std::pair(scenario[index].at_s, index); };
  auto place = log.events.end();
  for (const auto& [index, other] : log.faults) {
    if (index >= scenario.size() || turn_of(index) <= turn_of(record.index)) continue;
    place = std::find(log.events.begin(), place, event_of(scenario[index], other));
  }
  log.events.insert(place, event_of(scenario[record.index], record));
}

}  // namespace

bool RunLog::add(std::span<const Fault> scenario, const FaultRecord& record) {
  if (record.index >= scenario.size()) return false;
  const auto [known, is_new] = faults.emplace(record.index, record);
  if (is_new) {
    insert_event(scenario, record, *this);
    if (!record.has_lasted) ++unfinished_faults;
    return true;
  }
  if (!record.has_lasted || std::exchange(known->second.has_lasted, true)) return false;
  --unfinished_faults;
  return true;
}

}  // namespace layercast::inline results
