#include "core/scenario/phone_assignment.h"

#include <algorithm>

#include "core/base/bytes.h"

namespace layercast::inline scenario {

Deal::Deal(std::vector<Hand> hands) : hands_(std::move(hands)) {
  for (std::uint32_t host = 0; host < hands_.size(); ++host) {
    before_.push_back(round());
    takers_.insert(takers_.end(), hands_[host].cards, host);
  }
}

std::uint32_t PhoneAssignment::seats(std::uint32_t host) const {
  const std::uint32_t first = cards_before(host);
  const std::uint32_t cards = hand(host).cards;
  return phones / round() * cards + std::clamp(phones % round(), first, first + cards) - first;
}

std::uint32_t PhoneAssignment::most_phones_per_process() const {
  std::uint32_t most = 0;
  for (std::uint32_t host = 0; host < hosts; ++host) {
    if (receivers(host) == 0) continue;
    most = std::max<std::uint32_t>(most, divide_up(seats(host), receivers(host)));
  }
  return most;
}

std::vector<std::uint32_t> PhoneAssignment::left_out() const {
  std::vector<std::uint32_t> away;
  for (std::uint32_t host = 0; host < hosts; ++host) {
    if (receivers(host) == 0) away.push_back(host);
  }
  return away;
}

}  // namespace layercast::inline scenario
