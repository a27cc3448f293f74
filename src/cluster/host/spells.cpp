#include "cluster/host/spells.h"

#include <algorithm>

namespace layercast::inline host {

void Spells::begin(Instant at) {
  if (!ongoing()) spells_.push_back({at, Instant::max()});
}

void Spells::end(Instant at) {
  if (ongoing()) spells_.back().ended = std::max(at, spells_.back().began);
}

bool Spells::ongoing() const { return !spells_.empty() && spells_.back().ended == Instant::max(); }

bool Spells::touch(Instant from, Instant to) const {
  return std::ranges::any_of(
      spells_, [&](const Spell& spell) { return spell.began < to && spell.ended >= from; });
}

void Spells::forget_before(Instant instant) {
  std::erase_if(spells_, [&](const Spell& spell) { return spell.ended < instant; });
}

}  // namespace layercast::inline host
