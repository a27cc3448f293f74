// How the three members recover, as pure rules.
//
// Raft is safe only if no voter forgets, and a rewound disk looks like any other. So an etcd
// process starts on an empty directory under a new identity, and its end is final. A member's
// *life* lasts from the end of one etcd to the end of the next, and gets one by either of two ways:
//
//   saving --> waiting --+--> learning --+--> voting     The other two vote: join as a learner.
//                        +--> founding --+               All three wait: found a *generation*.
//
// A generation is a new etcd cluster, filled from the most advanced saved log. The first start is a
// founding like any other. It needs all three to sign one *charter*, which names their lives. Each
// signed while it waited, and after the other two had begun to, so at one moment no etcd ran: every
// older generation is over, and all that it committed is in the logs that the charter compared.
//
// This assumes that a member hears another's presences in order. They may be late or missing.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "cluster/layout/layout.h"
#include "cluster/store/etcd_files.h"

namespace layercast::inline store {

using Life = std::uint64_t;  // A random id.

enum class Phase { kSaving, kWaiting, kFounding, kLearning, kVoting };

struct Charter {
  std::array<Life, kStores> lives{};
  std::uint64_t generation = 0;
  // The member whose saved log fills the generation.
  std::uint32_t source = 0;

  bool operator==(const Charter&) const = default;
};

// What a member tells the others.
struct Presence {
  Life life = 0;
  Phase phase = Phase::kSaving;
  Position saved;
  // Above every generation that its disk knows.
  std::uint64_t next_generation = 0;
  // While it waits, the one that it signs, if any. Later, that of its generation.
  std::optional<Charter> charter;

  bool operator==(const Presence&) const = default;
};

inline bool has_generation(const Presence& member) { return member.phase > Phase::kWaiting; }

// By index, as one member sees them, itself included. Empty for one that it cannot hear.
using Members = std::array<std::optional<Presence>, kStores>;

bool hears_all(const Members& members);

// What a waiting member signs.
std::optional<Charter> charter_to_sign(const Members& members);

// The charter under which a waiting member starts etcd as a founder.
std::optional<Charter> charter_to_found(const Members& members, std::uint32_t self);

// The charter of the generation that a waiting member asks to join as a learner.
std::optional<Charter> charter_to_join(const Members& members, std::uint32_t self);

// Whether a member's generation can never commit again, or never open. It then ends its etcd, so
// that a new one can be founded. Doing so needlessly costs only time.
bool is_stranded(const Members& members, std::uint32_t self);

}  // namespace layercast::inline store
