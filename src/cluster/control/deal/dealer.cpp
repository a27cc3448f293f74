#include "cluster/control/deal/dealer.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <iterator>
#include <map>
#include <numeric>
#include <set>

#include "cluster/control/sizing/restarts.h"
#include "cluster/feed/uplink/tree.h"
#include "cluster/standins/rules.h"
#include "core/scenario/wording.h"

namespace layercast::inline control {
namespace {

using Cards = std::vector<std::uint32_t>;

// Below this share of the least room, the deal does not follow the noise of a measurement.
constexpr double kEvenlyDealtShare = 0.5;
// With stand-ins, a crowd that takes this share of its room may be all that two machines are given.
constexpr double kEvenlyDealtWithStandIns = 0.2;

// How full a machine may be while others can take what it has no time for: as full as if it had to
// leave room for the loss of a tenth.
constexpr double kFullestShare = 0.9 * StandInRules().fill;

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
// That fills those at the tenth most, so it is only for phones that cannot move.
std::vector<ClusterMachine> without_luck(std::span<const ClusterMachine> timed) {
  std::map<std::string, std::vector<PhoneCost>> alike;
  for (const ClusterMachine& one : timed)
    alike[one.speed.processor].push_back(one.speed.costs.phone);
  for (auto& [processor, costs] : alike)
    std::ranges::sort(costs, std::greater(), &PhoneCost::cores);
  std::vector<ClusterMachine> machines(timed.begin(), timed.end());
  for (ClusterMachine& one : machines) {
    const std::vector<PhoneCost>& costs = alike.at(one.speed.processor);
    one.speed.costs.phone =
        std::ranges::max(one.speed.costs.phone, costs[costs.size() / 10], {}, &PhoneCost::cores);
  }
  return machines;
}

// Where phones can move, a machine goes by its own timing, but for two kinds of luck that its probe
// would not mend. Its phones may have been cheap beside its yardstick, and then every reading is
// too high. Or it was timed so fast that its own seats fill it once its neighbours wake. See
// journal/bugs/Z1603-a-host-that-reads-too-fast-keeps-its-phones.md.
std::vector<ClusterMachine> without_lasting_luck(std::span<const ClusterMachine> timed) {
  constexpr double kMostAboveTheMedian = 1.25;
  struct Alike {
    std::vector<double> costs;
    std::vector<double> costs_by_yardstick;
  };
  const auto is_timed = [](const ClusterMachine& one) {
    return !one.hosts.empty() && one.speed.costs.phone.yardstick > Duration::zero();
  };
  const auto by_yardstick = [](const PhoneCost& cost) {
    return cost.cores / to_seconds(cost.yardstick);
  };
  const auto median = [](std::vector<double>& values) {
    const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
    std::ranges::nth_element(values, middle);
    return *middle;
  };
  std::map<std::string, Alike> kinds;
  for (const ClusterMachine& one : timed) {
    if (!is_timed(one)) continue;
    kinds[one.speed.processor].costs.push_back(one.speed.costs.phone.cores);
    kinds[one.speed.processor].costs_by_yardstick.push_back(by_yardstick(one.speed.costs.phone));
  }
  std::vector<ClusterMachine> machines(timed.begin(), timed.end());
  for (ClusterMachine& one : machines) {
    if (!is_timed(one)) continue;
    Alike& alike = kinds.at(one.speed.processor);
    PhoneCost& cost = one.speed.costs.phone;
    const double ratio = std::max(by_yardstick(cost), median(alike.costs_by_yardstick));
    const double cores =
        std::max(ratio * to_seconds(cost.yardstick), median(alike.costs) / kMostAboveTheMedian);
    cost = {from_seconds(to_seconds(cost.cpu) * cores / cost.cores), cores,
            from_seconds(cores / ratio)};
  }
  return machines;
}

std::vector<std::uint32_t> sharing_of(std::uint32_t hosts,
                                      std::span<const ClusterMachine> machines) {
  std::vector<std::uint32_t> sharing(hosts, 1);
  for (const ClusterMachine& machine : machines) {
    for (const std::uint32_t host : machine.hosts) sharing[host] = machine.hosts.size();
  }
  return sharing;
}

// Each host that is on none counts as a machine of its own.
std::vector<std::uint32_t> numbers_of(std::uint32_t hosts,
                                      std::span<const ClusterMachine> machines) {
  std::vector<std::uint32_t> numbers(hosts);
  std::iota(numbers.begin(), numbers.end(), 0);
  for (const ClusterMachine& machine : machines) {
    for (const std::uint32_t host : machine.hosts) numbers[host] = machine.hosts.front();
  }
  return numbers;
}

std::string limit_of(const Scenario& scenario, const MachineSpeed& speed, const Tenants& tenants) {
  std::string limit = fmt::format(
      "the phones need {:.2f} cores at up to {:.0f} µs a segment each, and {} receivers on this "
      "machine have {:.2f} to give",
      scenario.phones() * speed.costs.phone.cores, to_seconds(speed.costs.phone.cpu) * 1e6,
      tenants.receivers, load_on(speed.cores, scenario, speed.costs, tenants).for_phones);
  if (tenants.cores_for_restarts > 0) {
    limit += fmt::format(", beside {:g} for the nodes that the scenario restarts",
                         tenants.cores_for_restarts);
  }
  return limit;
}

std::string limit_of(const Scenario& scenario, std::span<const ClusterMachine> machines,
                     const std::vector<Tenants>& tenants, double fit) {
  if (machines[0].is_local) return limit_of(scenario, machines[0].speed, tenants[0]);
  double cores = 0;
  std::size_t hosts = 0;
  for (const ClusterMachine& machine : machines) {
    cores += machine.hosts.empty() ? 0 : machine.speed.cores;
    hosts += machine.hosts.size();
  }
  const auto microseconds = [](const ClusterMachine& machine) {
    return to_seconds(machine.speed.costs.phone.cpu) * 1e6;
  };
  return fmt::format(
      "with {:.1f} cores, and up to {:.0f} µs a segment for each phone, its {} would be {:.0f}% "
      "full",
      cores, microseconds(std::ranges::max(machines, {}, microseconds)), counted(hosts, "host"),
      std::ceil(100.0 * scenario.phones() / fit));
}

Node first_node_of(const ClusterMachine& machine) {
  const auto tower = std::ranges::find(machine.back_end, RoleKind::kTower, &Node::role);
  if (tower != machine.back_end.end()) return *tower;
  if (machine.hosts.empty()) return machine.back_end.front();
  return {.role = RoleKind::kHost, .index = machine.hosts.front()};
}

Shortage at(const ClusterMachine& machine, const Shortage& refusal) {
  return machine.is_local ? refusal : at_machine_of(first_node_of(machine), refusal);
}

std::vector<Duration> restarts_of_back_end(const ClusterMachine& machine,
                                           const Scenario& scenario) {
  return restarts_of(scenario, [&](std::string_view name) {
    return std::ranges::count(machine.back_end, name, &Node::name) > 0;
  });
}

double cores_for_restarts_on(const ClusterMachine& machine, const Scenario& scenario) {
  return restarts_of_back_end(machine, scenario).empty() ? 0
                                                         : cores_for_restarts(machine.speed.cores);
}

// For each machine, all but its phones and receivers.
std::vector<Tenants> nodes_on(std::span<const ClusterMachine> machines, const Scenario& scenario,
                              std::uint32_t hosts, const std::vector<std::uint32_t>& left_out) {
  const std::uint32_t taking_part = hosts - left_out.size();
  const TreePlaces places(hosts, left_out);
  const std::vector<std::uint32_t> streams = streams_to_allow_for(taking_part);
  std::vector<Tenants> all;
  for (const ClusterMachine& machine : machines) {
    Tenants& nodes = all.emplace_back(count_roles(machine.back_end));
    nodes.hosts = machine.hosts.size();
    nodes.streams = nodes.towers * std::min(taking_part, kFanOut);
    for (const std::uint32_t host : machine.hosts) nodes.streams += streams[places.swapped(host)];
    // Whoever sends it, each host gets one stream, whose price covers both ends.
    nodes.streams = std::min(nodes.streams, taking_part);
    if (machine.is_local) nodes.cores_for_restarts = cores_for_restarts_on(machine, scenario);
  }
  return all;
}

// Nothing holds a starting node to some of the cores, as a local run does. But it takes as many.
double share_beside_restarts(const ClusterMachine& machine, const Scenario& scenario) {
  return machine.is_local ? 1 : 1 - cores_for_restarts_on(machine, scenario) / machine.speed.cores;
}

// Other hosts can take a weak host's phones, but not the back end's work or a host's restart.
std::optional<Shortage> refuse_outright(const ClusterMachine& machine, const Scenario& scenario,
                                        const Tenants& nodes, const TreePlaces& places) {
  const auto& [cores, costs, processor] = machine.speed;
  if (!machine.back_end.empty()) {
    if (auto refusal = refuse_nodes(cores, scenario, costs, nodes)) return refusal;
  }
  std::set<std::string, std::less<>> hosts;
  for (const std::uint32_t host : machine.hosts)
    hosts.insert(Node{.role = RoleKind::kHost, .index = host}.name());
  const std::vector<Duration> restarts =
      restarts_of(scenario, [&](std::string_view name) { return hosts.contains(name); });
  if (restarts.empty()) return std::nullopt;
  std::vector<Duration> others = searches_of(scenario, machine.hosts, places);
  if (auto refusal =
          refuse_host_restarts(cores - nodes.cores_for_restarts, scenario, costs, restarts, others))
    return refusal;
  std::ranges::copy(restarts_of_back_end(machine, scenario), std::back_inserter(others));
  std::ranges::sort(others);
  return refuse_host_restarts(cores, scenario, costs, restarts, others);
}

struct Room {
  double for_each_host = 0;
  std::optional<Shortage> refusal;  // Why there is none.
};

// The nodes, with so many `seats` on each host.
Tenants with_crowd(Tenants tenants, const Scenario& scenario, std::uint32_t seats,
                   std::uint32_t receivers_per_host) {
  tenants.phones = std::min<std::uint64_t>(std::uint64_t{tenants.hosts} * seats, scenario.phones());
  tenants.receivers =
      std::min<std::uint64_t>(std::uint64_t{tenants.hosts} * receivers_per_host, tenants.phones);
  return tenants;
}

Room room_on(const ClusterMachine& machine, const Scenario& scenario, const Tenants& tenants) {
  if (tenants.phones == 0) return {};
  const auto& [cores, costs, processor] = machine.speed;
  if (const std::optional<Shortage> refusal = refuse_receivers(cores, scenario, costs, tenants))
    return {.refusal = at(machine, *refusal)};
  const double phones = share_beside_restarts(machine, scenario) *
                        load_on(cores, scenario, costs, tenants).for_phones / costs.phone.cores;
  return {std::min(phones, 1e9) / tenants.hosts};
}

Duration extra_head_start_on(const ClusterMachine& machine, const Scenario& scenario,
                             const Tenants& tenants) {
  const auto& [cores, costs, processor] = machine.speed;
  return extra_head_start_for(scenario, load_on(cores, scenario, costs, tenants),
                              cores_for(scenario, tenants.phones * costs.phone.cpu) /
                                  share_beside_restarts(machine, scenario));
}

bool has_hosts_apart(std::span<const ClusterMachine> machines) {
  return std::ranges::count_if(machines, [](const ClusterMachine& machine) {
           return !machine.hosts.empty() && !machine.is_guessed;
         }) > 1;
}

// Whether phones can leave a machine that is slower than it was timed.
bool can_mend(std::span<const ClusterMachine> machines, const StandInChoice& choice) {
  return choice.when != StandInUse::kNever && has_hosts_apart(machines);
}

HostRoom room_for_stand_ins(const ClusterMachine& machine, const Scenario& scenario,
                            const Tenants& tenants) {
  const auto& [cores, costs, processor] = machine.speed;
  HostRoom room = room_of_a_host(cores, scenario, costs,
                                 with_guest_receivers(tenants, cores - tenants.cores_for_restarts));
  room.phones *= share_beside_restarts(machine, scenario);
  return room;
}

// Lowers the crowd that fits to one that outlives the loss. The rooms are in place, if any.
void leave_spare_room(Dealing& dealing, std::span<const ClusterMachine> machines,
                      const StandInChoice& choice) {
  std::vector<double> of_machines;
  std::vector<double> of_hosts;
  for (const ClusterMachine& machine : machines) {
    if (dealing.rooms.empty() || machine.hosts.empty()) continue;
    const double each = dealing.rooms[machine.hosts.front()].phones;
    of_machines.push_back(each * machine.hosts.size());
    of_hosts.insert(of_hosts.end(), machine.hosts.size(), each);
  }
  // Hosts that all share one machine have no probe to distrust.
  const double offered =
      StandInRules().fill * (has_hosts_apart(machines) ? StandInRules().trust : 1);
  const Survivors left =
      survivors_of(choice.when == StandInUse::kAlways ? of_hosts : of_machines, choice, offered);
  if (left.phones < dealing.phones_that_fit) {
    static_cast<Shortage&>(dealing) = left;
    dealing.phones_that_fit = left.phones;
  }
  if (const double all = std::reduce(of_machines.begin(), of_machines.end());
      all > 0 && has_hosts_apart(machines)) {
    const double largest = std::ranges::max(of_machines);
    const double staying = std::min(all, left.phones / offered);
    dealing.sure_share = 1 - largest / 2 / std::max(staying, largest);
  }
}

// One busy neighbour can halve the whole of a machine with so few cores. With no stand-ins, its
// crowd must then still fit. See journal/bugs/Z2101-two-cores-halve-together.md.
void leave_room_to_halve(Dealing& dealing, std::span<const ClusterMachine> machines) {
  const auto can_halve = [](const ClusterMachine& one) {
    return !one.hosts.empty() && one.speed.cores <= 2;
  };
  if (std::ranges::any_of(machines, can_halve))
    dealing.sure_share = std::min(dealing.sure_share, 0.5);
}

}  // namespace

Dealing deal_phones(const Scenario& scenario, std::uint32_t hosts, std::uint32_t receivers_per_host,
                    std::span<const ClusterMachine> timed, const StandInChoice& choice) {
  const bool can_mend_timings = can_mend(timed, choice);
  const std::vector<ClusterMachine> machines =
      can_mend_timings ? without_lasting_luck(timed) : without_luck(timed);
  Cards cards(hosts);
  for (const ClusterMachine& machine : machines) {
    for (const std::uint32_t host : machine.hosts) cards[host] = 1;
  }
  Dealing dealing;
  for (std::uint32_t host = 0; host < hosts; ++host) {
    if (cards[host] == 0) dealing.left_out.push_back(host);
  }
  const std::uint32_t taking_part = hosts - dealing.left_out.size();
  if (Cards sharing = sharing_of(hosts, machines); sharing != Cards(hosts, 1))
    dealing.sharing = std::move(sharing);

  const std::uint32_t phones = scenario.phones();
  const TreePlaces places(hosts, dealing.left_out);
  const std::vector<Tenants> nodes = nodes_on(machines, scenario, hosts, dealing.left_out);
  std::optional<Shortage> refusal;
  const auto tenants_with = [&](std::size_t machine, std::uint32_t seats) {
    return with_crowd(nodes[machine], scenario, seats, receivers_per_host);
  };
  const auto room_with = [&](std::size_t machine, std::uint32_t seats) {
    const Room room = room_on(machines[machine], scenario, tenants_with(machine, seats));
    if (room.refusal) refusal = room.refusal;
    return room.for_each_host *
           (can_mend_timings ? kFullestShare / usable_share(machines[machine].speed.cores) : 1);
  };
  std::vector<double> room(hosts);
  double least_room = HUGE_VAL;
  for (std::size_t machine = 0; machine < machines.size(); ++machine) {
    const double each = room_with(machine, divide_up(phones, taking_part));
    for (const std::uint32_t host : machines[machine].hosts) {
      room[host] = each;
      least_room = std::min(least_room, each);
    }
  }

  double fit = std::min(std::reduce(room.begin(), room.end()), 1e9);
  const double evenly_dealt = can_mend_timings ? kEvenlyDealtWithStandIns : kEvenlyDealtShare;
  if (fit > 0 && phones > evenly_dealt * least_room * taking_part) {
    cards = cards_in_proportion(phones, room);
  }
  if (cards != Cards(hosts, 1)) dealing.deal = std::make_shared<const Deal>(std::move(cards));

  const PhoneAssignment assignment{phones, hosts, receivers_per_host, dealing.deal};
  if (can_mend_timings || choice.when == StandInUse::kAlways) dealing.rooms.resize(hosts);
  if (can_mend_timings && choice.when == StandInUse::kAuto)
    dealing.machines = numbers_of(hosts, machines);
  std::optional<Shortage> outright;
  for (std::size_t index = 0; index < machines.size(); ++index) {
    const ClusterMachine& machine = machines[index];
    std::uint32_t seats = 0;
    for (const std::uint32_t host : machine.hosts) seats = std::max(seats, assignment.seats(host));
    if (const double each = room_with(index, seats); seats > each)
      fit = std::min(fit, each * phones / seats);
    const Tenants& tenants = dealing.tenants.emplace_back(tenants_with(index, seats));
    dealing.extra_head_start =
        std::max(dealing.extra_head_start, extra_head_start_on(machine, scenario, tenants));
    if (!machine.hosts.empty())
      dealing.sure_share = std::min(dealing.sure_share, sure_share(machine.speed.cores));

    if (const auto own = refuse_outright(machine, scenario, nodes[index], places); own && !outright)
      outright = at(machine, *own);

    // Where no phone of its own could keep time, no guest could.
    for (const std::uint32_t host : machine.hosts) {
      if (dealing.rooms.empty() || (seats == 0 && room[host] == 0)) continue;
      dealing.rooms[host] = room_for_stand_ins(machine, scenario, tenants);
    }
  }
  if (outright) {
    refusal = outright;
    fit = 0;
  }
  dealing.phones_that_fit = fit;
  static_cast<Shortage&>(dealing) =
      fit == 0 && refusal
          ? *refusal
          : Shortage{limit_of(scenario, machines, dealing.tenants, fit),
                     machines[0].is_local ? Shortage().remedy : "more or faster hosts"};
  const double fit_without_a_loss = dealing.phones_that_fit;
  leave_spare_room(dealing, machines, choice);
  if (dealing.rooms.empty()) leave_room_to_halve(dealing, machines);

  // A backlog must drain also on the machines that are left.
  const double after_the_loss = fit_without_a_loss / std::max(dealing.phones_that_fit, 1U);
  for (std::size_t index = 0; can_mend_timings && index < machines.size(); ++index) {
    if (machines[index].hosts.empty()) continue;
    const double seats = after_the_loss * assignment.seats(machines[index].hosts.front());
    const Tenants tenants = tenants_with(index, std::min<double>(seats, phones));
    dealing.extra_head_start =
        std::max(dealing.extra_head_start, extra_head_start_on(machines[index], scenario, tenants));
  }
  return dealing;
}

std::uint32_t best_receivers_per_host(const Scenario& scenario, std::uint32_t hosts,
                                      std::uint32_t most, std::span<const ClusterMachine> timed,
                                      const StandInChoice& choice) {
  const auto fit = [&](std::uint32_t receivers) {
    return deal_phones(scenario, hosts, receivers, timed, choice).phones_that_fit;
  };
  if (fit(most) >= scenario.phones()) return most;
  std::uint32_t usual = 1;
  for (const ClusterMachine& machine : timed) {
    if (machine.hosts.empty()) continue;
    const double cores = machine.speed.cores;
    const double share = can_mend(timed, choice) ? kFullestShare : fitted_share(cores);
    usual = std::max<std::uint32_t>(
        usual, std::ceil(receivers_to_fill(cores, share) / machine.hosts.size()));
  }
  std::vector<std::uint32_t> fits;
  while (fits.size() < std::min(usual, most)) fits.push_back(fit(fits.size() + 1));
  constexpr double kClearlyLess = 0.8;
  const double enough = kClearlyLess * std::ranges::max(fits);
  if (enough == 0) return most;  // The refusal is then of what was asked for.
  while (fits.back() < enough) fits.pop_back();
  return fits.size();
}

void leave_out(std::span<const std::uint32_t> hosts, std::vector<ClusterMachine>& machines) {
  for (ClusterMachine& machine : machines) {
    std::erase_if(machine.hosts,
                  [&](std::uint32_t host) { return std::ranges::binary_search(hosts, host); });
  }
}

}  // namespace layercast::inline control
