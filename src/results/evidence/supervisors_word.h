// What the supervisors have stored of a run's faults.
#pragma once

#include <algorithm>
#include <set>
#include <span>
#include <string>

#include "results/evidence/gaps.h"
#include "results/format/batch.h"

namespace layercast::inline results {

struct SupervisorsWord {
  // `records` are the incarnations among the holdings.
  SupervisorsWord(const Holdings& holdings, std::span<const Incarnation> records)
      : is_of_earlier_release(!records.empty() && format_of_run(records) <= kFormatOf06) {
    has_final_records = !records.empty() && format_of_run(records) > kFormatOf07;
    const Forgotten forgotten = find_forgotten(holdings, records);
    tells_of_every_fault = !records.empty() && !is_of_earlier_release &&
                           forgotten.of_towers.empty() && forgotten.of_hosts.empty();
    if (!is_of_earlier_release) may_be_lost = forgotten.of_supervisors;
    for (const Incarnation& record : records) {
      if (!record.mark) continue;
      if (!record.mark->fault_lifted_at.empty()) lifted_at.insert(record.mark->fault_lifted_at);
      if (record.mark->fault && record.host == kSupervisorWriter)
        faults.insert(*record.mark->fault);
    }
  }

  bool is_final(std::uint32_t index) const {
    return std::ranges::any_of(
        faults, [&](const FaultRecord& one) { return one.index == index && one.is_final; });
  }

  bool is_of_earlier_release;
  // The run's release made them: see FaultRecord::is_final.
  bool has_final_records = false;
  // As far as the reports reach. No supervisor gives again what the collectors have lost.
  bool tells_of_every_fault = false;
  // See Forgotten::of_supervisors.
  RangeSet may_be_lost;
  std::set<FaultRecord> faults;
  // See Incarnation::Mark::fault_lifted_at.
  std::set<std::string> lifted_at;
};

}  // namespace layercast::inline results
