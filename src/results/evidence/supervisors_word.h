// What the supervisors have stored of a run's faults.
#pragma once

#include <set>
#include <span>
#include <string>

#include "results/format/batch.h"

namespace layercast::inline results {

struct SupervisorsWord {
  explicit SupervisorsWord(std::span<const Incarnation> records)
      : tells_of_every_fault(!records.empty() && format_of_run(records) > kFormatOf06),
        is_of_earlier_release(!records.empty() && !tells_of_every_fault) {
    for (const Incarnation& record : records) {
      if (!record.mark) continue;
      if (!record.mark->fault_lifted_at.empty()) lifted_at.insert(record.mark->fault_lifted_at);
      if (record.mark->fault && record.host == kSupervisorWriter)
        faults.insert(*record.mark->fault);
    }
  }

  bool tells_of_every_fault;
  bool is_of_earlier_release;
  std::set<FaultRecord> faults;
  // See Incarnation::Mark::fault_lifted_at.
  std::set<std::string> lifted_at;
};

}  // namespace layercast::inline results
