#include "cluster/store/member/recovery.h"

#include <algorithm>

namespace layercast::inline store {

NameHolder holder_of(const MemberState& member) {
  return {member.process, has_generation(member) ? member.config->generation : 0};
}

bool hears_all(const Members& members) {
  return std::ranges::all_of(members, [](const auto& member) { return member.has_value(); });
}

bool are_both_others(Phase phase, const Members& members, std::uint32_t self) {
  return std::ranges::all_of(members, [&](const auto& member) {
    return &member == &members[self] || (member && member->phase == phase);
  });
}

bool stands_aside(const Members& members, std::uint32_t self) {
  const NameHolder me = holder_of(*members[self]);
  std::uint64_t first_heard = 0;
  for (std::uint32_t index = 0; index < kStores; ++index) {
    if (index == self || !members[index]) continue;
    const NameHolder& heard = members[index]->heard[self];
    if (heard.process != me.process && heard.generation > me.generation) return true;
    if (first_heard == 0) first_heard = heard.process;
  }
  return me.generation == 0 && first_heard != 0 && first_heard != me.process;
}

std::optional<ClusterConfig> config_to_sign(const Members& members) {
  ClusterConfig config;
  for (std::uint32_t index = 0; index < kStores; ++index) {
    const std::optional<MemberState>& member = members[index];
    if (!member || member->phase != Phase::kWaiting) return std::nullopt;
    config.incarnations[index] = member->incarnation;
    config.generation = std::max(config.generation, member->next_generation);
    config.sources.push_back(index);
  }
  const auto newness = [&](std::uint32_t index) { return members[index]->ledger_generation; };
  std::ranges::stable_sort(config.sources, std::greater(), newness);
  // A ledger with no generation has nothing to give. One source stays, to open the generation.
  while (config.sources.size() > 1 && newness(config.sources.back()) == 0)
    config.sources.pop_back();
  return config;
}

std::optional<ClusterConfig> config_to_bootstrap(const Members& members, std::uint32_t self) {
  const MemberState& me = *members[self];
  for (const std::optional<MemberState>& member : members) {
    // It has seen all three signatures, so we need not.
    if (member && has_generation(*member) && member->config->incarnations[self] == me.incarnation) {
      return member->config;
    }
  }
  const bool signed_by_all = std::ranges::all_of(
      members, [&](const auto& member) { return member && member->config == me.config; });
  return signed_by_all ? me.config : std::nullopt;
}

bool has_turn_to_start(const Members& members, std::uint32_t self) {
  const ClusterConfig& config = *members[self]->config;
  for (std::uint32_t index = 0; index < self; ++index) {
    const std::optional<MemberState>& other = members[index];
    if (other && other->incarnation == config.incarnations[index] && !other->has_started)
      return false;
  }
  return true;
}

std::optional<ClusterConfig> config_to_join(const Members& members, std::uint32_t self) {
  std::optional<ClusterConfig> config;
  for (std::uint32_t index = 0; index < kStores; ++index) {
    // One that we cannot hear may still vote, since etcd is a process of its own.
    if (index == self || !members[index]) continue;
    if (members[index]->phase < Phase::kFilling) return std::nullopt;
    config = members[index]->config;
  }
  return config;
}

bool is_stranded(const Members& members, std::uint32_t self) {
  // Without all three there could be no bootstrap, and the missing one may bring back a quorum.
  if (!hears_all(members)) return false;
  const MemberState& me = *members[self];
  std::uint32_t voters = 0;
  for (std::uint32_t index = 0; index < kStores; ++index) {
    const MemberState& member = *members[index];
    const bool original = member.incarnation == me.config->incarnations[index];
    if (!original && me.phase == Phase::kBootstrapping) return true;
    if (original || (member.phase >= Phase::kFilling && member.config == me.config)) ++voters;
  }
  return voters <= kStores / 2;
}

}  // namespace layercast::inline store
