#include "cluster/control/deal/dealer.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "cluster/feed/uplink/tree.h"
#include "core/scenario/wording.h"

namespace layercast::inline control {
namespace {

using Cards = std::vector<std::uint32_t>;

// Below this share of the least room, the deal does not follow the noise of a measurement.
constexpr double kEvenlyDealtShare = 0.5;

// More cards follow the room more closely, but leave fewer rounds to spread each group over all
// hosts. With n phones to a host, these keep both errors near 1 / sqrt(n).
Cards cards_in_proportion(std::uint32_t phones, const std::vector<double>& room) {
  const auto takers = std::ranges::count_if(room, [](double some) { return some > 0; });
  const double round = std::sqrt(1.0 * phones * takers) / 2;
  const double total = std::reduce(room.begin(), room.end());
  const double most = std::ranges::max(room);
  Cards cards;
  std::uint32_t divisor = 0;
  for (const double own : room) {
    const double exact = round * own / total;
    // Rounding up must not overload a weak host, which would refuse a crowd that fits.
    const double rounded = std::max(1.0, std::round(exact));
    const double floor = std::max(std::floor(exact), own == most ? 1.0 : 0.0);
    divisor =
        std::gcd(divisor, cards.emplace_back(rounded * phones / round <= own ? rounded : floor));
  }
  for (std::uint32_t& count : cards) count /= std::max(divisor, 1U);
  return cards;
}

// A rented core is up to twice as fast while its neighbour idles, and a timing cannot tell whether
// it did. Others with the same processor can: each counts as no faster than the slowest tenth.
std::vector<HostMachine> without_luck(std::span<const HostMachine> timed) {
  std::map<std::string, std::vector<PhoneCost>> alike;
  for (const HostMachine& one : timed) alike[one.speed.processor].push_back(one.speed.phone);
  for (auto& [processor, costs] : alike)
    std::ranges::sort(costs, std::greater(), &PhoneCost::cores);
  std::vector<HostMachine> machines(timed.begin(), timed.end());
  for (HostMachine& one : machines) {
    const std::vector<PhoneCost>& costs = alike.at(one.speed.processor);
    one.speed.phone =
        std::ranges::max(one.speed.phone, costs[costs.size() / 10], {}, &PhoneCost::cores);
  }
  return machines;
}

std::vector<std::uint32_t> sharing_of(std::uint32_t hosts, std::span<const HostMachine> machines) {
  std::vector<std::uint32_t> sharing(hosts, 1);
  for (const HostMachine& machine : machines) {
    for (const std::uint32_t host : machine.hosts) sharing[host] = machine.hosts.size();
  }
  return sharing;
}

std::string limit_of(const Scenario& scenario, std::span<const HostMachine> machines, double fit) {
  if (fit == 0) return "the deadline leaves a phone too little time to decode on any host";
  double cores = 0;
  std::size_t hosts = 0;
  for (const HostMachine& machine : machines) {
    cores += machine.speed.cores;
    hosts += machine.hosts.size();
  }
  const auto microseconds = [](const HostMachine& machine) {
    return to_seconds(machine.speed.phone.cpu) * 1e6;
  };
  return fmt::format(
      "with {:.1f} cores, and up to {:.0f} µs a segment for each phone, its {} would be {:.0f}% "
      "full",
      cores, microseconds(std::ranges::max(machines, {}, microseconds)), counted(hosts, "host"),
      std::ceil(100.0 * scenario.phones() / fit));
}

}  // namespace

Dealing deal_phones(const Scenario& scenario, std::uint32_t hosts, std::uint32_t receivers_per_host,
                    std::span<const HostMachine> timed, double cores_of_a_tower) {
  const std::vector<HostMachine> machines = without_luck(timed);
  Cards cards(hosts);
  for (const HostMachine& machine : machines) {
    for (const std::uint32_t host : machine.hosts) cards[host] = 1;
  }
  Dealing dealing;
  for (std::uint32_t host = 0; host < hosts; ++host) {
    if (cards[host] == 0) dealing.left_out.push_back(host);
  }
  const std::uint32_t taking_part = hosts - dealing.left_out.size();
  if (machines.size() < taking_part) dealing.sharing = sharing_of(hosts, machines);

  const TreePlaces places(hosts, dealing.left_out);
  const std::vector<std::uint32_t> streams = streams_to_allow_for(taking_part);
  std::vector<double> room(hosts);
  double least_room = HUGE_VAL;
  for (const HostMachine& machine : machines) {
    const std::uint32_t sharing = machine.hosts.size();
    HostLoad load{.hosts = sharing,
                  .receivers = sharing * receivers_per_host,
                  .streams = machine.towers * std::min(taking_part, kFanOut),
                  .towers_cores = machine.towers * cores_of_a_tower,
                  .back_end_nodes = machine.back_end_nodes};
    for (const std::uint32_t host : machine.hosts) load.streams += streams[places.swapped(host)];
    const double each = phones_that_fit(scenario, machine.speed, load) / sharing;
    for (const std::uint32_t host : machine.hosts) room[host] = each;
    least_room = std::min(least_room, each);
  }

  const std::uint32_t phones = scenario.phones();
  double fit = std::min(std::reduce(room.begin(), room.end()), 1e9);
  if (fit > 0 && phones > kEvenlyDealtShare * least_room * taking_part) {
    cards = cards_in_proportion(phones, room);
  }
  if (cards != Cards(hosts, 1)) dealing.deal = std::make_shared<const Deal>(std::move(cards));

  const PhoneAssignment assignment{phones, hosts, receivers_per_host, dealing.deal};
  for (std::uint32_t host = 0; host < hosts; ++host) {
    const std::uint32_t seats = assignment.seats(host);
    if (seats > room[host]) fit = std::min(fit, room[host] * phones / seats);
  }
  dealing.phones_that_fit = fit;
  dealing.limit = limit_of(scenario, machines, fit);
  return dealing;
}

void leave_out(std::span<const std::uint32_t> hosts, std::vector<HostMachine>& machines) {
  for (HostMachine& machine : machines) {
    std::erase_if(machine.hosts,
                  [&](std::uint32_t host) { return std::ranges::binary_search(hosts, host); });
  }
  std::erase_if(machines, [](const HostMachine& machine) { return machine.hosts.empty(); });
}

}  // namespace layercast::inline control
