// How the three members recover, as pure rules.
//
// Raft is safe only if no voter forgets, and a rewound disk looks like any other. So an etcd
// process starts on an empty directory under a new identity, and its end is final. What lasts is
// each member's ledger. An *incarnation* of a member runs from the end of one etcd to the end of
// the next, and gets its etcd in either of two ways:
//
//   opening --> waiting --+--> learning -------+--> voting   The other two vote: join as a learner.
//                         +--> bootstrapping --+             All three wait: start a *generation*.
//
// Between those and voting a member is *filling* if the generation opened before it had the older
// plans. Its etcd votes then, so the others may join it as they would a voter.
//
// A generation is a new etcd cluster, filled from all the ledgers. The first start is a bootstrap
// like any other. It needs all three to sign one configuration, which names their incarnations.
// Each signed while it waited, and after the other two had begun to, so at one moment no etcd ran:
// every older generation is over, and all that was confirmed in it is in the ledgers.
//
// A member that cannot run etcd, as on a full disk, signs all the same and *lends* its ledger: it
// fills the generation through another's etcd, confirms nothing, and starts over once they vote.
//
// A member confirms only records of an open generation, and its ledger knows the generation of
// each. So a confirmed value is in every later one. dispute.h rules where two ledgers differ.
//
// This assumes that a member hears another's states in order. They may be late or missing.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/layout/layout.h"

namespace layercast::inline store {

enum class Phase { kOpening, kWaiting, kBootstrapping, kLearning, kFilling, kVoting };

struct ClusterConfig {
  std::array<std::uint64_t, kStores> incarnations{};
  std::uint64_t generation = 0;
  // The members that fill the generation from their ledgers, in turn.
  std::vector<std::uint32_t> sources;

  bool operator==(const ClusterConfig&) const = default;
};

// A process that runs under a member's name. There may be several, as when a machine that was
// replaced comes back.
struct NameHolder {
  std::uint64_t process = 0;     // 0 for nobody.
  std::uint64_t generation = 0;  // 0 unless it has one.

  bool operator==(const NameHolder&) const = default;
};

// What a member tells the others.
struct MemberState {
  std::uint64_t incarnation = 0;  // A random id.
  Phase phase = Phase::kOpening;
  // The last from which its ledger has anything, before this incarnation. 0 for none.
  std::uint64_t ledger_generation = 0;
  // Above that.
  std::uint64_t next_generation = 0;
  // While it waits, the one that it signs, if any. Later, that of its generation.
  std::optional<ClusterConfig> config;
  // etcd's term, if this member follows its leader and finds it slow. Otherwise 0.
  std::uint64_t slow_term = 0;
  // Of the other members, as PEM text. A member with a generation has both.
  std::vector<std::string> certificates;
  // A random id, which outlasts its incarnations.
  std::uint64_t process = 0;
  // Whom it hears as each of the other members.
  std::array<NameHolder, kStores> heard{};
  // Whether its etcd has started, or it will run none.
  bool has_started = false;

  bool operator==(const MemberState&) const = default;
};

inline bool has_generation(const MemberState& member) { return member.phase > Phase::kWaiting; }

NameHolder holder_of(const MemberState& member);

// By index, as one member sees them, itself included. Empty for one that it cannot hear.
using Members = std::array<std::optional<MemberState>, kStores>;

bool hears_all(const Members& members);
bool are_both_others(Phase phase, const Members& members, std::uint32_t self);

// Whether a member leaves its name to another process. It does if the others hear one of a later
// generation than its own. Where neither has any, the first member that hears one of them decides.
// This only keeps the two from ousting each other: no record's safety rests on it.
bool stands_aside(const Members& members, std::uint32_t self);

// What a waiting member signs.
std::optional<ClusterConfig> config_to_sign(const Members& members);

// The configuration under which a waiting member bootstraps etcd.
std::optional<ClusterConfig> config_to_bootstrap(const Members& members, std::uint32_t self);

// Whether a member that bootstraps has nobody to wait for before it starts etcd. A new etcd asks
// the others whether it is new, and answers nobody until it knows. Those that start together each
// lose a second on each other, so they start in order. This only saves time.
bool has_turn_to_start(const Members& members, std::uint32_t self);

// The configuration of the generation that a waiting member asks to join as a learner.
std::optional<ClusterConfig> config_to_join(const Members& members, std::uint32_t self);

// Whether a member's generation can never commit again, or never open. It then copies its etcd and
// ends it, so that a new one can be bootstrapped. Doing so needlessly costs only time.
bool is_stranded(const Members& members, std::uint32_t self);

}  // namespace layercast::inline store
