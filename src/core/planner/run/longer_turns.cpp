#include "core/planner/run/longer_turns.h"

namespace layercast::inline planner {

std::optional<CertifiedRun> in_any_turns(
    const Policy& policy,
    const std::function<std::optional<CertifiedRun>(const Policy&)>& certify) {
  std::optional<CertifiedRun> found = certify(policy);
  if (!policy.problem().is_rough() || policy.problem().layers() == 1) return found;
  for (const std::uint32_t run : {2, 3, 5, 8, 13}) {
    if (found || run >= policy.used_slots()) break;
    SlotOrder order = policy.tables->order();
    order.profile.run = run;
    found = certify(policy.with_order(order));
  }
  return found;
}

}  // namespace layercast::inline planner
