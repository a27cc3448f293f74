// The keys of a run's records, and the record of its deletion. store.proto lists them.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/store/records.h"
#include "core/coding/plan.h"

namespace layercast::inline store {

std::string run_key(std::uint64_t serial);
inline KeyRange settings_keys() { return with_prefix("settings/"); }
std::string settings_prefix(std::uint64_t serial);
std::string saved_prefix(std::uint64_t serial);
std::string plans_prefix(RunId run);
std::string plan_key(RunId run, std::uint64_t segment);
// Of a key that has one.
std::uint64_t serial_in(const std::string& key);

// A generation opens before it has the older plans of long runs. Until it has them, a mark stands
// for them: its key holds that of the run's first plan that is not among them.
inline KeyRange unfilled_keys() { return with_prefix("older/"); }
inline std::string unfilled_key(const std::string& plan_key) {
  return unfilled_keys().begin + plan_key;
}
// All the plans of that plan's run.
KeyRange plans_beside(const std::string& plan_key);
// The marks that stand for this plan.
KeyRange marks_over(const std::string& plan_key);
// The plans that the marks among these records stand for, in order.
std::vector<KeyRange> unfilled_ranges(const Records& records);

// Where a value is kept that lost against another, or could not be told from it.
KeyRange unsettled_keys();
KeyRange unsettled_keys_of(const std::string& key);
std::string unsettled_key(const std::string& key, const std::string& value);

// A record is deleted only if one of these covers it, and then stays away whichever disk returns.
// Each is kept for good.
struct Deletion {
  std::uint64_t serial = 0;
  RunId id = 0;
  // The rest stays, so that the run's reports can still be fetched.
  bool only_plans = false;

  bool operator==(const Deletion&) const = default;
};

inline KeyRange deletion_keys() { return with_prefix("runs-deleted/"); }
std::string deletion_key(const Deletion& deletion);
// Throws DamagedFile unless deletion_key() made the key.
Deletion parse_deletion_key(const std::string& key);

std::vector<KeyRange> covered_by(const Deletion& deletion);

// Adds the record, and the deletion of all that it covers.
void add_deletion(const Deletion& deletion, Transaction& transaction);

}  // namespace layercast::inline store
