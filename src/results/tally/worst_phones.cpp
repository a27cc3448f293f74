#include "results/tally/worst_phones.h"

#include <algorithm>

#include "core/channel/loss_model.h"
#include "results/tally/share.h"

namespace layercast::inline results {
namespace {

constexpr std::size_t kListed = 10;

double share_reached(const JudgedPhone& result) {
  return *share_of(result.reached, result.present);
}

bool lower_share(const JudgedPhone& one, const JudgedPhone& other) {
  return share_reached(one) < share_reached(other);
}

bool longer_miss(const JudgedPhone& one, const JudgedPhone& other) {
  return one.longest_miss.size() > other.longest_miss.size();
}

template <typename Worse>
void enter(std::vector<JudgedPhone>& list, const JudgedPhone& result, Worse worse) {
  list.insert(std::ranges::upper_bound(list, result, worse), result);
  if (list.size() > kListed) list.pop_back();
}

}  // namespace

WorstPhones find_worst_phones(const Scenario& scenario, const PhoneHistories& histories,
                              const ModeMix& mix) {
  WorstPhones worst;
  for (std::uint32_t index = 0; index < scenario.groups.size(); ++index) {
    const Group& group = scenario.groups[index];
    WorstPhones::OfGroup& of_group = worst.groups.emplace_back();
    histories.for_each_in(index, [&](std::uint32_t phone, const PhoneHistory& history) {
      if (history.misses.segments() == 0) return;
      const JudgedPhone result{
          .phone = phone,
          .group = index,
          .mean_loss = mix.mean_loss(group.loss, placement(scenario.seed, phone)),
          .present = history.present,
          .reached = history.present - history.misses.segments(),
          .longest_miss = history.misses.longest()};
      if (share_reached(result) < scenario.promise) ++of_group.below_promise;
      if (!of_group.worst || lower_share(result, *of_group.worst)) of_group.worst = result;
      enter(worst.by_share, result, lower_share);
      enter(worst.by_longest_miss, result, longer_miss);
    });
  }
  return worst;
}

}  // namespace layercast::inline results
