// Narrows what the planner may do. A plan that is found under a restriction also serves without it.
// Each search is local, so the narrower one may well end at fewer slots.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/planner/tables/tables.h"

namespace layercast::inline planner {

struct Restriction {
  Scenario applied_to(Scenario scenario) const;
  bool operator==(const Restriction&) const = default;

  // The worst phone is protected, where only the group has to be.
  bool worst_phone = false;
  // Of every layer.
  std::optional<std::uint8_t> mode;
};

// The modes that, used alone, may need fewer slots than any other alone.
std::vector<std::uint8_t> plausible_modes(const Scenario& scenario, const SlotOrder& order);

// Those that change the scenario, and are worth a search.
std::vector<Restriction> restrictions_of(const Scenario& scenario, const SlotOrder& order);

}  // namespace layercast::inline planner
