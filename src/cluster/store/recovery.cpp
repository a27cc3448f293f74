#include "cluster/store/recovery.h"

#include <algorithm>

namespace layercast::inline store {

bool hears_all(const Members& members) {
  return std::ranges::all_of(members, [](const auto& member) { return member.has_value(); });
}

std::optional<Charter> charter_to_sign(const Members& members) {
  Charter charter;
  for (std::uint32_t index = 0; index < kStores; ++index) {
    const std::optional<Presence>& member = members[index];
    if (!member || member->phase != Phase::kWaiting) return std::nullopt;
    charter.lives[index] = member->life;
    charter.generation = std::max(charter.generation, member->next_generation);
    if (member->saved > members[charter.source]->saved) charter.source = index;
  }
  return charter;
}

std::optional<Charter> charter_to_found(const Members& members, std::uint32_t self) {
  const Presence& me = *members[self];
  for (const std::optional<Presence>& member : members) {
    // It has seen all three signatures, so we need not.
    if (member && has_generation(*member) && member->charter->lives[self] == me.life) {
      return member->charter;
    }
  }
  const bool signed_by_all = std::ranges::all_of(
      members, [&](const auto& member) { return member && member->charter == me.charter; });
  return signed_by_all ? me.charter : std::nullopt;
}

std::optional<Charter> charter_to_join(const Members& members, std::uint32_t self) {
  std::optional<Charter> charter;
  for (std::uint32_t index = 0; index < kStores; ++index) {
    // One that we cannot hear may still vote, since etcd is a process of its own.
    if (index == self || !members[index]) continue;
    if (members[index]->phase != Phase::kVoting) return std::nullopt;
    charter = members[index]->charter;
  }
  return charter;
}

bool is_stranded(const Members& members, std::uint32_t self) {
  // Without all three there could be no founding, and the missing one may bring back a quorum.
  if (!hears_all(members)) return false;
  const Presence& me = *members[self];
  std::uint32_t voters = 0;
  for (std::uint32_t index = 0; index < kStores; ++index) {
    const Presence& member = *members[index];
    const bool founder = member.life == me.charter->lives[index];
    if (!founder && me.phase == Phase::kFounding) return true;
    if (founder || (member.phase == Phase::kVoting && member.charter == me.charter)) ++voters;
  }
  return voters <= kStores / 2;
}

}  // namespace layercast::inline store
