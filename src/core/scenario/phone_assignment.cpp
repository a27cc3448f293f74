#include "core/scenario/phone_assignment.h"

#include <algorithm>
#include <utility>

#include "core/base/bytes.h"

namespace layercast::inline scenario {

Deal::Deal(std::vector<std::uint32_t> cards) : cards_(std::move(cards)) {
  for (std::uint32_t host = 0; host < cards_.size(); ++host) {
    before_.push_back(round());
    takers_.insert(takers_.end(), cards_[host], host);
  }
}

std::uint32_t PhoneAssignment::seats(std::uint32_t host) const {
  if (host >= hosts) return 0;
  if (!deal) return (phones + hosts - 1 - host) / hosts;
  const std::uint32_t first = deal->cards_before(host);
  const std::uint32_t cards = deal->cards()[host];
  const std::uint32_t last_round = phones % deal->round();
  return phones / deal->round() * cards + std::clamp(last_round, first, first + cards) - first;
}

std::uint32_t PhoneAssignment::most_among(std::uint32_t in_a_row, std::uint32_t host) const {
  return deal ? divide_up(in_a_row, deal->round()) * deal->cards()[host]
              : divide_up(in_a_row, hosts);
}

std::uint32_t PhoneAssignment::most_seats() const {
  std::uint32_t most = seats(0);
  for (std::uint32_t host = 1; deal && host < hosts; ++host) most = std::max(most, seats(host));
  return most;
}

}  // namespace layercast::inline scenario
