// How a run's phones are dealt over its hosts and receivers, like cards. In each round every host
// takes the next few phones, so it gets a like share of every group. It deals its own to its
// receivers one by one. No outcome depends on this. Hosts and receivers are counted from 0 here.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

namespace layercast::inline scenario {

// How many phones each host takes in a round. At least one takes some.
class Deal {
 public:
  explicit Deal(std::vector<std::uint32_t> cards);

  const std::vector<std::uint32_t>& cards() const { return cards_; }
  // Those of a round that go to the hosts before this one.
  std::uint32_t cards_before(std::uint32_t host) const { return before_[host]; }
  std::uint32_t round() const { return takers_.size(); }
  std::uint32_t taker_of(std::uint32_t card) const { return takers_[card]; }

 private:
  std::vector<std::uint32_t> cards_;
  std::vector<std::uint32_t> before_;
  std::vector<std::uint32_t> takers_;
};

// A host's phones are its seats 0, 1, 2 and on, in the order of their numbers.
struct HostSeat {
  std::uint32_t host = 0;
  std::uint32_t seat = 0;
};

struct PhoneAssignment {
  std::uint32_t phones = 0;
  std::uint32_t hosts = 1;
  std::uint32_t receivers_per_host = 1;
  // Without one, each host takes one phone in a round.
  std::shared_ptr<const Deal> deal;

  std::uint32_t seats(std::uint32_t host) const;
  std::uint32_t phone_at(std::uint32_t host, std::uint32_t seat) const {
    if (!deal) return seat * hosts + host;
    const std::uint32_t cards = deal->cards()[host];
    return seat / cards * deal->round() + deal->cards_before(host) + seat % cards;
  }
  HostSeat seat_of(std::uint32_t phone) const {
    if (!deal) return {phone % hosts, phone / hosts};
    const std::uint32_t card = phone % deal->round();
    const std::uint32_t host = deal->taker_of(card);
    return {host, phone / deal->round() * deal->cards()[host] + card - deal->cards_before(host)};
  }

  // The most that the host has of so many phones in a row.
  std::uint32_t most_among(std::uint32_t in_a_row, std::uint32_t host) const;
  // Of any host.
  std::uint32_t most_seats() const;
  std::uint32_t most_phones_per_process() const {
    return (most_seats() + receivers_per_host - 1) / receivers_per_host;
  }
};

}  // namespace layercast::inline scenario
