#include "results/tally/worst_phones.h"

#include <algorithm>
#include <utility>

#include "core/channel/loss_model.h"

namespace layercast::inline results {
namespace {

constexpr std::size_t kListed = 10;

double share_reached(const JudgedPhone& result) {
  return static_cast<double>(result.reached) / result.present;
}

bool lower_share(const JudgedPhone& one, const JudgedPhone& other) {
  return std::pair(share_reached(one), one.phone) < std::pair(share_reached(other), other.phone);
}

bool longer_miss(const JudgedPhone& one, const JudgedPhone& other) {
  return std::pair(other.longest_miss.size(), one.phone) <
         std::pair(one.longest_miss.size(), other.phone);
}

template <typename Worse>
void enter(std::vector<JudgedPhone>& list, const JudgedPhone& result, Worse worse) {
  if (list.size() == kListed && !worse(result, list.back())) return;
  list.insert(std::ranges::upper_bound(list, result, worse), result);
  if (list.size() > kListed) list.pop_back();
}

}  // namespace

WorstPhones find_worst_phones(const RunSettings& settings, const PhoneHistories& histories) {
  const Scenario& scenario = settings.scenario;
  const PhoneAssignment assignment = settings.assignment();
  WorstPhones worst{.groups = std::vector<WorstPhones::OfGroup>(scenario.groups.size())};
  histories.visit_all([&](std::uint32_t host, std::uint32_t seat, const PhoneHistory& history) {
    if (history.misses.segments() == 0) return;
    const JudgedPhone result{.phone = assignment.phone_at(host, seat),
                             .group = history.band.group,
                             .present = history.present,
                             .reached = history.present - history.misses.segments(),
                             .longest_miss = history.misses.longest()};
    WorstPhones::OfGroup& of_group = worst.groups[result.group];
    if (share_reached(result) < scenario.promise) ++of_group.below_promise;
    if (!of_group.worst || lower_share(result, *of_group.worst)) of_group.worst = result;
    enter(worst.by_share, result, lower_share);
    enter(worst.by_longest_miss, result, longer_miss);
  });

  const auto add_loss = [&](JudgedPhone& one) {
    one.mean_loss = mean_loss(scenario.groups[one.group].loss, placement(scenario.seed, one.phone));
  };
  for (WorstPhones::OfGroup& group : worst.groups) {
    if (group.worst) add_loss(*group.worst);
  }
  std::ranges::for_each(worst.by_share, add_loss);
  std::ranges::for_each(worst.by_longest_miss, add_loss);
  return worst;
}

}  // namespace layercast::inline results
