// On a standard carrier, a group that names no delay profile is promised its target under each.
// See journal/decisions/open-profile.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/channel/radio/fading.h"
#include "core/scenario/scenario.h"

namespace layercast::inline scenario {

// Has the phones of each such group meet the profile under which its target needs the most slots.
// A small sample of the radio link alone decides that, so it does not depend on the budget, the
// seed or the other groups. No promise rests on it.
void meet_neediest_profiles(Scenario& scenario);

// Such as "flat for stands; tdl-c300 for road, rail". Empty if no profile is open.
std::string profiles_met(const Scenario& scenario);

// What a user could say of all such groups.
struct NamedRadio {
  // It changes only a model with an open profile.
  void apply_to(LossModel& model) const;

  DelayProfile profile = DelayProfile::kFlat;
  // To phones that have only one.
  bool adds_an_antenna = false;
  // The smallest budget then, for the planner to fill in.
  std::optional<std::uint32_t> slots;
};

// Each profile, and then each with a second antenna if some phones lack one. Empty unless a group
// with a target has an open profile.
std::vector<NamedRadio> radios_to_name(const Scenario& scenario);

}  // namespace layercast::inline scenario
