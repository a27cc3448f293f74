// Decides which nodes a host is linked to. Its regular candidates always are, so that they are
// noticed when they return. For each that is of no use it tries spare relays until one is, and it
// turns to the towers only when no relay at all is of use. It touches no socket or clock.
//
// A host with no useful candidate is adrift. Handshakes are dear, so it searches in steps:
//
// 1. While it hears a relay nearer the towers, it leaves the search to that one, for kSpareTrial.
// 2. The reserve, the eight hosts after the first tier, dial the towers. The others dial two of
// them.
// 3. After kSilence more, it dials six relays at a time, and the towers.
//
// No relay can help while the towers themselves are down. The first tier knows that if their
// machines answer and they do not, and the word goes down the tree. A host that has it, and that
// hears some relay, tries just one spare at a time, in case the word is wrong.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/feed/uplink/candidate.h"
#include "core/base/random.h"

namespace layercast::inline feed {

class CandidateSet {
 public:
  CandidateSet(std::uint32_t host, std::uint32_t hosts, Instant now);

  // In order of preference. Only revise() adds and removes them.
  std::vector<Candidate>& all() { return candidates_; }
  const std::vector<Candidate>& all() const { return candidates_; }
  // Null if it is not one of them.
  Candidate* find(NodeId id);

  // Works out who is of use, from what was heard.
  void assess(Instant now);
  // Then drops the spares that have failed or are no longer needed, and picks new ones.
  void revise(Instant now);

  bool is_adrift() const { return useful_ == 0; }
  // What this host can offer its own children.
  Supply supply() const;
  // Whether all of that comes from a spare tower, its own or another host's.
  bool on_detour() const;
  bool are_towers_down() const { return towers_down_; }

 private:
  enum class Search { kNone, kSingle, kReserve, kWide };

  Search search(Instant now) const;
  bool finds_towers_down(Instant now) const;
  bool is_useful(const Candidate& candidate, Instant now) const;
  bool has_failed(const Candidate& spare, Instant now) const;
  bool leads_the_search(Instant now) const;
  std::size_t wanted(Instant now) const;
  void revise_relays(Instant now);
  void revise_towers(Instant now);
  bool should_try_towers(Instant now) const;
  std::optional<NodeId> pick_spare(Instant now);
  std::optional<NodeId> pick_among(Range hosts);
  void add(NodeId id, Instant now);

  std::uint32_t host_;
  std::uint32_t hosts_;
  Random random_;
  std::uint32_t picks_ = 0;
  Instant born_;
  std::vector<Candidate> candidates_;
  std::size_t regulars_;
  std::size_t useful_ = 0;
  // When that count last fell.
  Instant last_loss_;
  bool was_adrift_ = false;  // At the last revision.
  bool towers_down_ = false;
};

}  // namespace layercast::inline feed
