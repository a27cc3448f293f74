// What each stream takes of the air, and what it would need in a budget of its own.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/planner/planner.h"

namespace layercast::inline planner {

struct StreamAir {
  // Of the packets that the run sends.
  double share = 0;
  // For its own phones, with no other stream. Nothing when no budget is enough.
  std::optional<std::uint32_t> min_budget_alone;
};

struct Sharing {
  // The sum of the streams' own smallest budgets, and the share of it that a common one saves.
  std::optional<std::uint32_t> separate_budgets() const;
  std::optional<double> saved_by(std::optional<std::uint32_t> common) const;

  std::vector<StreamAir> streams;
};

// Nothing with one stream. It takes a search for each.
std::optional<Sharing> sharing_of(const Planner& planner);

}  // namespace layercast::inline planner
