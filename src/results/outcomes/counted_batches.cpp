#include "results/outcomes/counted_batches.h"

#include <algorithm>

namespace layercast::inline results {

void CountedBatches::set(std::uint32_t seat, BatchId batch) {
  if (seat >= numbers_.size()) numbers_.resize(seat + 1);
  numbers_[seat] = others_.rend() - std::find(others_.rbegin(), others_.rend(), batch);
  if (numbers_[seat] != 0) return;
  others_.push_back(batch);
  numbers_[seat] = others_.size();
}

std::map<std::uint32_t, std::uint32_t> CountedBatches::stood_in_for(std::uint32_t home) const {
  if (others_.empty()) return {};
  std::vector<std::uint32_t> seats(others_.size() + 1);
  for (const std::uint32_t number : numbers_) ++seats[number];
  std::map<std::uint32_t, std::uint32_t> by_stand_in;
  for (std::size_t number = 1; number < seats.size(); ++number) {
    const std::uint32_t host = others_[number - 1].host;
    if (host != home && seats[number] > 0) by_stand_in[host] += seats[number];
  }
  return by_stand_in;
}

}  // namespace layercast::inline results
