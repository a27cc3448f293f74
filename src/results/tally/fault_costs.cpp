#include "results/tally/fault_costs.h"

#include <algorithm>

#include "results/format/host_name.h"
#include "results/format/lead.h"
#include "results/tally/event_costs.h"

namespace layercast::inline results {
namespace {

// A batch is sealed after its deadline, and a death is logged only once it has been noticed.
constexpr Duration kSealingAndNotice = std::chrono::seconds(2);
// A fault itself, its partners that are named, and one to show that there are more.
constexpr std::size_t kFaultsKept = kPartnersNamed + 2;

}  // namespace

Duration end_of(const NodeEvent& fault) {
  const bool never_came_back = fault.what == "unreachable" && fault.for_s == 0;
  return never_came_back ? Duration::max() : from_seconds(fault.at_s + fault.for_s);
}

std::uint64_t FaultCost::all_missed() const {
  std::uint64_t all = 0;
  for (const auto& [group, misses] : missed) all += misses.all();
  return all;
}

FaultCosts::FaultCosts(const RunSettings& settings, const Bands& bands,
                       std::span<const NodeEvent> log, const std::set<std::uint32_t>& written_off,
                       Extent extent, std::uint32_t aired, int format)
    : scenario_(settings.scenario),
      bands_(bands),
      log_(log),
      written_off_(written_off),
      extent_(extent),
      aired_(aired),
      sets_doubt_apart_(format > kFormatOf07),
      episodes_(settings.hosts),
      lacks_slots_(settings.hosts) {
  for (std::size_t number = 0; number < log.size(); ++number) {
    by_node_[log[number].node].push_back(number);
  }
}

void FaultCosts::add(const SegmentOutcomes& outcomes, const SentLayers& sent, bool was_cut_short,
                     bool is_unfinished) {
  segment_ = outcomes.segment;
  of_the_air_.reset();
  for (std::uint32_t host = 0; host < outcomes.hosts.size(); ++host) {
    const HostOutcomes& its = outcomes.hosts[host];
    lacks_slots_[host] = !its.missing_slots.empty();
    if (!its.children.empty()) children_[host] = its.children;
  }
  for (std::uint32_t host = 0; host < outcomes.hosts.size(); ++host) {
    const HostOutcomes& its = outcomes.hosts[host];
    if (its.is_known_unharmed) continue;
    const std::span seats = its.seats;
    for (std::size_t seat = 0; seat < seats.size(); ++seat) {
      const Outcome outcome = seats[seat];
      if (is_unharmed(outcome) || !its.is_reported(seat)) continue;
      const Band& band = bands_.of_seat(host, seat);
      const std::optional<Harm> harm =
          harm_in(outcome, its.crashed_seats.contains(seat), band, sent);
      if (!harm) continue;
      FaultCost& cost = charge(*harm, host, seat);
      if (outcome.absent != Absence::kPresent) {
        ++cost.absences[static_cast<std::size_t>(outcome.absent)];
        continue;
      }
      const auto cause = static_cast<std::size_t>(outcome.cause);
      ++cost.causes[cause];
      if (outcome.layer < band.needs) ++cost.missed[band.group].causes[cause];
    }
    if (its.is_wholly_reported() || is_unfinished) continue;
    if (was_cut_short && !written_off_.contains(host) && blame(kUnreported, host).empty()) continue;
    for (std::size_t seat = 0; seat < bands_.of_host(host).size(); ++seat) {
      if (its.is_reported(seat)) continue;
      FaultCost& cost = charge(kUnreported, host, seat);
      const Band& band = bands_.of_seat(host, seat);
      ++cost.unreported;
      if (band.needs > 0 && written_off_.contains(host)) ++cost.missed[band.group].written_off;
    }
  }
}

std::optional<FaultCosts::Harm> FaultCosts::harm_in(Outcome outcome, bool has_crashed,
                                                    const Band& band,
                                                    const SentLayers& sent) const {
  switch (outcome.absent) {
    case Absence::kDown:
    case Absence::kGone:
      return kDown;
    case Absence::kPaused:
      return kPaused;
    case Absence::kCutOff:
      return kCutOff;
    case Absence::kPresent:
      break;
  }
  if (sent.is_ceiling(scenario_.groups[band.group], outcome.layer)) return std::nullopt;
  if (outcome.cause == Cause::kInDoubt && sets_doubt_apart_) return kInDoubt;
  if (outcome.cause != Cause::kFailed) return outcome.cause == Cause::kOffAir ? kOffAir : kLate;
  // A channel that corrupts packets fails verification by itself.
  return !has_crashed && corrupts(scenario_, band.group, segment_) ? std::nullopt
                                                                   : std::optional(kFailed);
}

FaultCost& FaultCosts::charge(Harm harm, std::uint32_t host, std::size_t seat) {
  Episode& episode = episodes_[host][harm];
  if (episode.end <= segment_) {
    auto& [faults, account] = *accounts_.try_emplace(blame(harm, host)).first;
    account.cost.faults.assign(
        faults.begin(), faults.begin() + std::min(std::ssize(faults), std::ptrdiff_t{kFaultsKept}));
    account.cost.hosts.add(Range::only(host));
    account.cost.segments.add(Range::only(segment_));
    account.harmed[host].resize(bands_.of_host(host).size());
    episode = {segment_ + 1, &faults, &account, &account.harmed[host]};
  }
  (*episode.harmed)[seat] = true;
  return episode.account->cost;
}

FaultNumbers FaultCosts::blame(Harm harm, std::uint32_t host) {
  const auto going_on = [&](const Episode& episode) {
    return episode.account != nullptr && episode.end >= segment_;
  };
  const Episode& before = episodes_[host][harm];
  const Duration from = scenario_.start_of(segment_);
  const auto of_the_host = [&](Duration slack) {
    FaultNumbers faults = faults_of(host_name(host), from, scenario_.deadline_of(segment_) + slack);
    std::erase_if(faults, [&](std::size_t fault) { return !can_do(log_[fault], harm); });
    return faults;
  };

  // A host that was late already needs no fault to be late.
  if (harm == kLate && going_on(before) && before.faults->empty()) return {};
  FaultNumbers faults = of_the_host({});
  if (faults.empty() && (harm == kOffAir || harm == kLate || harm == kInDoubt)) {
    if (!of_the_air_) of_the_air_ = of_the_air();
    faults = *of_the_air_;
  }
  if (!faults.empty()) return faults;
  if (going_on(before)) faults = *before.faults;
  // What never went on air is no part of the same harm.
  if (harm == kUnreported) {
    std::erase_if(faults, [&](std::size_t fault) { return !can_do(log_[fault], harm); });
  }
  if (!faults.empty()) return faults;
  if (harm != kLate) faults = of_the_host(kSealingAndNotice);
  if (!faults.empty() || (harm != kLate && harm != kInDoubt)) return faults;

  // A host that recovers from any harm may lack slots a little longer.
  const auto other = std::ranges::find_if(episodes_[host], going_on);
  if (other != episodes_[host].end()) return *other->faults;
  return lacks_slots_[host] ? of_relays_above(host) : FaultNumbers{};
}

bool FaultCosts::holds_up_reports(const NodeEvent& fault) const {
  if (extent_ == Extent::kSoFar) return true;
  const bool ended_early = aired_ < scenario_.segments;
  return end_of(fault) > (ended_early && segment_ < aired_
                              ? scenario_.start_of(aired_)
                              : scenario_.deadline_of(scenario_.segments - 1));
}

bool FaultCosts::can_do(const NodeEvent& fault, Harm harm) const {
  if (harm == kOffAir) return false;
  if (harm == kLate || harm == kInDoubt || fault.what == "unreachable") return true;
  if (harm == kUnreported && holds_up_reports(fault)) return true;
  if (fault.what == "pause") return harm == kPaused;
  if (fault.what == "cut") return harm == kCutOff;
  if (fault.what == "died") return harm == kDown || harm == kFailed || harm == kUnreported;
  return harm == kDown;
}

FaultNumbers FaultCosts::faults_of(const std::string& node, Duration from, Duration to) const {
  const auto found = by_node_.find(node);
  if (found == by_node_.end()) return {};
  FaultNumbers faults = found->second;
  std::erase_if(faults, [&](std::size_t fault) {
    return from_seconds(log_[fault].at_s) > to || end_of(log_[fault]) < from;
  });
  return faults;
}

FaultNumbers FaultCosts::of_any_two(std::span<const std::string> nodes, Duration from,
                                    Duration to) const {
  FaultNumbers faults;
  std::uint32_t struck = 0;
  for (const std::string& node : nodes) {
    const FaultNumbers its = faults_of(node, from, to);
    faults.insert(faults.end(), its.begin(), its.end());
    if (!its.empty()) ++struck;
  }
  std::ranges::sort(faults);
  return struck >= 2 ? faults : FaultNumbers{};
}

FaultNumbers FaultCosts::of_the_air() const {
  static const std::array<std::string, 2> tower_names{"tower-1", "tower-2"};
  static const std::array<std::string, 3> store_names{"store-1", "store-2", "store-3"};
  const Duration start = scenario_.start_of(segment_);
  const FaultNumbers towers = of_any_two(tower_names, start, scenario_.times().block_end(segment_));
  // To cost a plan, the store must be out for about all the time in which that could be committed.
  const Duration midway = start - scenario_.start_of(scenario_.plan_ahead) / 2;
  return towers.empty() ? of_any_two(store_names, midway, midway) : towers;
}

// The trail leads on through relays that lacked slots themselves.
FaultNumbers FaultCosts::of_relays_above(std::uint32_t host) const {
  const Duration from = scenario_.start_of(segment_) - kLead;
  const Duration to = scenario_.times().block_end(segment_);
  std::set<std::size_t> faults;
  std::vector starved{host};
  for (std::size_t next = 0; next < starved.size(); ++next) {
    for (const auto& [relay, children] : children_) {
      if (!children.contains(starved[next])) continue;
      for (const std::size_t fault : faults_of(host_name(relay), from, to)) faults.insert(fault);
      if (lacks_slots_[relay] && std::ranges::count(starved, relay) == 0) starved.push_back(relay);
    }
  }
  return {faults.begin(), faults.end()};
}

std::optional<FaultCost> FaultCosts::sum(std::span<const Account* const> accounts) {
  if (accounts.empty()) return std::nullopt;
  FaultCost sum;
  std::set<std::size_t> faults;
  std::map<std::uint32_t, std::vector<bool>> harmed;
  for (const Account* account : accounts) {
    const FaultCost& cost = account->cost;
    faults.insert(cost.faults.begin(), cost.faults.end());
    sum.hosts.add(cost.hosts);
    sum.segments.add(cost.segments);
    add_each(sum.absences, cost.absences);
    add_each(sum.causes, cost.causes);
    for (const auto& [group, misses] : cost.missed) {
      add_each(sum.missed[group].causes, misses.causes);
      sum.missed[group].written_off += misses.written_off;
    }
    sum.unreported += cost.unreported;
    for (const auto& [host, seats] : account->harmed) {
      harmed[host].resize(seats.size());
      std::transform(seats.begin(), seats.end(), harmed[host].begin(), harmed[host].begin(),
                     std::logical_or{});
    }
  }
  sum.faults.assign(faults.begin(), faults.end());
  sum.faults.resize(std::min(faults.size(), kFaultsKept));
  for (const auto& [host, seats] : harmed) sum.phones += std::ranges::count(seats, true);
  return sum;
}

std::vector<std::optional<FaultCost>> FaultCosts::costs() const {
  std::vector<std::vector<const Account*>> accounts(log_.size());
  for (const auto& [faults, account] : accounts_) {
    for (const std::size_t fault : faults) accounts[fault].push_back(&account);
  }
  // Faults of one node and time have the same accounts.
  std::map<std::vector<const Account*>, std::size_t> first_with;
  std::vector<std::optional<FaultCost>> costs(log_.size());
  for (std::size_t fault = 0; fault < costs.size(); ++fault) {
    const auto [first, is_new] = first_with.try_emplace(std::move(accounts[fault]), fault);
    costs[fault] = is_new ? sum(first->first) : costs[first->second];
  }
  return costs;
}

std::optional<FaultCost> FaultCosts::unexplained() const {
  const auto found = accounts_.find({});
  return found == accounts_.end() ? std::nullopt : sum(std::array{&found->second});
}

}  // namespace layercast::inline results
