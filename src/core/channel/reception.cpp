#include "core/channel/reception.h"

#include <algorithm>

namespace layercast::inline channel {

void Reception::corrupt(Random random, double chance, std::uint32_t begin, std::uint32_t end) {
  const bool had_flips = !flips.empty();
  const Geometric gap(chance);
  double next = begin + gap.draw(random) - 1;
  while (next < end) {
    const BitFlip flip{static_cast<std::uint32_t>(next), static_cast<std::uint32_t>(random.next())};
    if (hears(flip.slot)) flips.push_back(flip);
    next += gap.draw(random);
  }
  if (!had_flips) return;
  std::ranges::stable_sort(flips, {}, &BitFlip::slot);
  const auto same_slot = [](const BitFlip& a, const BitFlip& b) { return a.slot == b.slot; };
  flips.erase(std::unique(flips.begin(), flips.end(), same_slot), flips.end());
}

}  // namespace layercast::inline channel
