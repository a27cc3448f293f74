// How a run's phones are dealt over its hosts and receivers, like cards. In each round every host
// takes the next few phones, so it gets a like share of every group. It deals its own to its
// receivers one by one. No outcome depends on this. Hosts and receivers are counted from 0 here.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

namespace layercast::inline scenario {

struct Hand {
  std::uint32_t cards = 1;  // The phones that the host takes in each round.
  // None if it was away at the start. It then has no cards either.
  std::uint32_t receivers = 1;

  bool operator==(const Hand&) const = default;
};

// A hand for each host. At least one has cards.
class Deal {
 public:
  explicit Deal(std::vector<Hand> hands);

  const std::vector<Hand>& hands() const { return hands_; }
  // The cards of a round that go to the hosts before this one.
  std::uint32_t cards_before(std::uint32_t host) const { return before_[host]; }
  std::uint32_t round() const { return takers_.size(); }
  std::uint32_t taker_of(std::uint32_t card) const { return takers_[card]; }

 private:
  std::vector<Hand> hands_;
  std::vector<std::uint32_t> before_;
  std::vector<std::uint32_t> takers_;
};

// A host's phones are its seats 0, 1, 2 and on, in the order of their numbers.
struct Seat {
  std::uint32_t host = 0;
  std::uint32_t seat = 0;
};

struct PhoneAssignment {
  std::uint32_t phones = 0;
  std::uint32_t hosts = 1;
  // Without a deal, each host has one card and so many receivers.
  std::uint32_t receivers_per_host = 1;
  std::shared_ptr<const Deal> deal;

  std::uint32_t seats(std::uint32_t host) const;
  std::uint32_t receivers(std::uint32_t host) const { return hand(host).receivers; }
  std::uint32_t phone_at(std::uint32_t host, std::uint32_t seat) const {
    const std::uint32_t cards = hand(host).cards;
    return seat / cards * round() + cards_before(host) + seat % cards;
  }
  Seat seat_of(std::uint32_t phone) const {
    const std::uint32_t card = phone % round();
    const std::uint32_t host = deal ? deal->taker_of(card) : card;
    return {host, phone / round() * hand(host).cards + card - cards_before(host)};
  }
  std::uint32_t most_phones_per_process() const;
  // The hosts that were away at the start, in order.
  std::vector<std::uint32_t> left_out() const;

 private:
  Hand hand(std::uint32_t host) const {
    return deal ? deal->hands()[host] : Hand{.receivers = receivers_per_host};
  }
  std::uint32_t cards_before(std::uint32_t host) const {
    return deal ? deal->cards_before(host) : host;
  }
  std::uint32_t round() const { return deal ? deal->round() : hosts; }
};

}  // namespace layercast::inline scenario
