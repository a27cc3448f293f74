// The judged phones that fared worst.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "results/tally/mode_mix.h"
#include "results/tally/phone_histories.h"

namespace layercast::inline results {

struct JudgedPhone {
  std::uint32_t phone = 0;
  std::uint32_t group = 0;
  double mean_loss = 0;
  std::uint32_t present = 0;
  std::uint32_t reached = 0;
  // The most segments in a row in which it was present and missed its target.
  Range longest_miss;
};

// Only phones that missed their target at least once. Ties go to the lower number.
struct WorstPhones {
  struct OfGroup {
    std::optional<JudgedPhone> worst;
    // The promise is to the group. In a short run, one miss puts a single phone below it.
    std::uint32_t below_promise = 0;
  };
  std::vector<OfGroup> groups;
  // The first few of all groups, worst first.
  std::vector<JudgedPhone> by_share;
  std::vector<JudgedPhone> by_longest_miss;
};

WorstPhones find_worst_phones(const Scenario& scenario, const PhoneHistories& histories,
                              const ModeMix& mix);

}  // namespace layercast::inline results
