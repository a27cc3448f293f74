#include "core/phone/phone.h"

#include <algorithm>
#include <numeric>

#include "core/base/error.h"

namespace layercast::inline phone {
namespace {

constexpr std::size_t kMostInBatch = 32;
// A batch's phones miss a deadline together, so they must be a small share of their crowd.
constexpr std::size_t kCrowdPerPhoneInBatch = 100;

// Where a layer is too large for the cache, a few phones take turns to hash this many kB of it.
constexpr std::size_t kBlocksPerTurn = 32;
constexpr std::size_t kMostTakingTurns = 8;
// Each of them may have to recover the whole layer.
constexpr std::size_t kMostBytesTakingTurns = std::size_t{32} << 20;

std::size_t phones_taking_turns(std::size_t layer_bytes) {
  // The repair packets need room too, and two threads may share a cache.
  if (layer_bytes <= level_2_cache_bytes() / 3) return 1;
  return std::clamp<std::size_t>(kMostBytesTakingTurns / layer_bytes, 1, kMostTakingTurns);
}

LayerAccount describe(const Radio& radio, const LayerIndex& layer, const HeardLayer& heard,
                      const DecodeWork& work) {
  const Radio::Tally tally = radio.tally(layer);
  return {
      .source_packets = tally.heard > 0 ? static_cast<std::uint32_t>(layer.sources.size()) : 0,
      .sent = tally.sent,
      .heard = tally.heard,
      .source_heard = static_cast<std::uint32_t>(layer.sources.size() - heard.lost.size()),
      .duplicates = tally.duplicates,
      .dependent = work.dependent,
      .corrupted = tally.corrupted,
      .rank = work.rank,
      .multiply_adds = work.multiply_adds,
  };
}

// Whether the global rows that a phone takes stay its choice, whatever it hears after them. Local
// rows always do: they come after the source packets that they replace, and are taken in order.
bool takes_first_global_rows(const LayerIndex& layer) {
  const RepairParameters& code = layer.rows.parameters();
  return code.groups == 1 && code.weight == 0 && code.density == RepairParameters::kDense &&
         !code.repeated;
}

std::uint32_t needed_slot(const Radio& radio, const LayerIndex& layer, const HeardLayer& heard,
                          const DecodeWork& work) {
  if (heard.repair_rows.empty()) return radio.last_taken();
  if (!takes_first_global_rows(layer)) return layer.last_slot;
  return layer.repairs[heard.repair_rows[heard.lost.size() + work.dependent - 1]];
}

Cause cause_of_shortage(const Radio& radio, const LayerIndex& layer) {
  const Radio::Tally tally = radio.tally(layer);
  return tally.heard - tally.duplicates < layer.sources.size() ? Cause::kLoss : Cause::kRank;
}

}  // namespace

Phones::Phones(const Scenario& scenario, const Kernel& kernel, Scratch scratch)
    : scenario_(scenario), kernel_(kernel), scratch_(scratch), decoder_(kernel, scratch) {}

void Phones::tune(const SegmentAir& air) {
  ensure(air.slots.size() == scenario_.budget &&
         air.packets.size() >= air.slots.size() * slot_stride(air.packet_bytes));
  air_ = air;
  index_.read(air);
  if (scratch_ == Scratch::kLean) index_.free_scratch();
}

void Phones::play(std::span<Attempt> attempts, Patience patience, const InTime& in_time) {
  play(attempts, patience, in_time, nullptr);
}

Outcome Phones::play(std::uint32_t phone, const InTime& in_time) {
  return play(std::span<const std::uint32_t>(&phone, 1), in_time).front();
}

std::span<const Outcome> Phones::play(std::span<const std::uint32_t> phones,
                                      const InTime& in_time) {
  const std::span<Attempt> attempts = draw_receptions(phones);
  play(attempts, Patience::kLastChance, in_time);
  outcomes_.resize(attempts.size());
  std::ranges::transform(attempts, outcomes_.begin(), &Attempt::outcome);
  return outcomes_;
}

std::uint32_t Phones::batch_size(std::uint32_t crowd) {
  return std::clamp<std::size_t>(crowd / kCrowdPerPhoneInBatch, 1, kMostInBatch);
}

void Phones::play_all(Range phones, std::span<Outcome> outcomes) {
  const std::size_t most = batch_size(scenario_.phones());
  std::vector<std::uint32_t> some;
  for (std::uint64_t first = phones.begin; first < phones.end; first += most) {
    some.resize(std::min(most, phones.end - first));
    std::iota(some.begin(), some.end(), first);
    std::ranges::copy(play(some), &outcomes[first]);
  }
}

PhoneAccount Phones::explain(std::uint32_t phone) {
  return explain(*draw_receptions({&phone, 1}).front().reception);
}

PhoneAccount Phones::explain(const Reception& reception) {
  PhoneAccount account;
  Attempt attempt{&reception};
  play({&attempt, 1}, Patience::kLastChance, {}, &account.layers);
  account.outcome = attempt.outcome;
  return account;
}

std::span<Attempt> Phones::draw_receptions(std::span<const std::uint32_t> phones) {
  if (!channel_) channel_.emplace(scenario_);
  channel_->tune(air_.segment, index_.slots_by_mode());
  receptions_.resize(std::max(receptions_.size(), phones.size()));
  attempts_.clear();
  for (const std::uint32_t phone : phones) {
    Reception& reception = receptions_[attempts_.size()];
    channel_->draw(phone, reception);
    attempts_.push_back({&reception});
  }
  return attempts_;
}

void Phones::play(std::span<Attempt> attempts, Patience patience, const InTime& in_time,
                  std::vector<LayerAccount>* accounts) {
  patience_ = patience;
  switch_on(attempts);
  const std::span<Handset> handsets = std::span(handsets_).first(attempts.size());
  for (std::uint32_t layer = 1; layer <= index_.layering().layers; ++layer) {
    climbing_.clear();
    for (Handset& handset : handsets) {
      const Outcome& outcome = handset.attempt->outcome;
      if (outcome.cause == Cause::kNone && outcome.layer < layer) climbing_.push_back(&handset);
    }
    if (climbing_.empty()) continue;
    climb_to(layer, in_time, accounts != nullptr ? &accounts->emplace_back() : nullptr);
  }
  for (const Handset& handset : handsets) {
    Cause& cause = handset.attempt->outcome.cause;
    const bool ran_short = cause == Cause::kLoss || cause == Cause::kRank;
    if (ran_short && handset.radio.lacks_a_slot()) cause = Cause::kFeed;
  }
}

void Phones::switch_on(std::span<Attempt> attempts) {
  while (handsets_.size() < attempts.size()) handsets_.push_back({.radio{air_, index_}});
  for (std::size_t i = 0; i < attempts.size(); ++i) {
    Radio& radio = handsets_[i].radio;
    radio.listen(*attempts[i].reception);
    if (patience_ == Patience::kWait) radio.stop_at_first_lacking();
    // Any one header tells how many layers there are, and which of them are empty.
    const bool knows_layers =
        attempts[i].outcome.layer > 0 || radio.hears_any(index_.indexed_slots());
    attempts[i].outcome.cause =
        knows_layers && index_.layering().layers > 0 ? Cause::kNone : Cause::kLoss;
    handsets_[i].attempt = &attempts[i];
    handsets_[i].needed_slot = attempts[i].needed_slot;
  }
}

void Phones::climb_to(std::uint32_t layer, const InTime& in_time, LayerAccount* account) {
  if (!index_.layering().is_empty(layer)) {
    const std::size_t most = phones_taking_turns(index_.layer(layer).content.bytes);
    for (std::span<Handset*> rest = climbing_; !rest.empty();) {
      const std::size_t count = std::min(most, rest.size());
      receive(rest.first(count), index_.layer(layer), account);
      rest = rest.subspan(count);
    }
    drop_stopped();
  }
  if (!climbing_.empty() && in_time && !in_time(layer)) {
    for (Handset* handset : climbing_) handset->attempt->outcome.cause = Cause::kMissed;
    drop_stopped();
  }
  for (Handset* handset : climbing_) {
    handset->attempt->outcome.layer = layer;
    handset->attempt->needed_slot = std::max(handset->attempt->needed_slot, handset->needed_slot);
  }
  if (account != nullptr) account->verified = !climbing_.empty();
}

void Phones::receive(std::span<Handset*> handsets, LayerIndex& layer, LayerAccount* account) {
  recovered_.resize(std::max(recovered_.size(), handsets.size()));
  hashing_.clear();
  for (Handset* handset : handsets) {
    Cause& cause = handset->attempt->outcome.cause;
    cause = decode(*handset, layer, recovered_[hashing_.size()], account);
    if (cause == Cause::kNone) hashing_.push_back(handset);
  }
  for (bool has_more = hashing_.size() > 1; has_more;) {
    for (Handset* handset : hashing_) has_more = handset->hash->advance(kBlocksPerTurn);
  }
  for (Handset* handset : hashing_) {
    if (layer_checksum(handset->hash->bytes().joined(), layer.packet_bytes, layer.version) !=
        layer.content.checksum) {
      handset->attempt->outcome.cause = Cause::kFailed;
    } else if (account != nullptr) {
      account->bytes = handset->hash->bytes().joined();
    }
  }
}

Cause Phones::decode(Handset& handset, LayerIndex& layer, PacketBuffer& recovered,
                     LayerAccount* account) {
  Radio& radio = handset.radio;
  if (layer.sources.empty()) return Cause::kLoss;
  if (account == nullptr && radio.count_heard(layer.slots) < layer.sources.size())
    return Cause::kLoss;
  const bool waits = patience_ == Patience::kWait && radio.lacks_a_slot();
  if (waits && !takes_first_global_rows(layer)) return Cause::kFeed;
  const HeardLayer heard = radio.collect(layer);
  if (account == nullptr && heard.repair_rows.size() < heard.lost.size()) {
    return cause_of_shortage(radio, layer);
  }

  const DecodeWork work = decoder_.decode(rows_of(layer), heard, recovered);
  if (account != nullptr) *account = describe(radio, layer, heard, work);
  if (work.rank < heard.sources.size()) return cause_of_shortage(radio, layer);

  handset.needed_slot = needed_slot(radio, layer, heard, work);
  handset.hash.emplace(ScatteredBytes{heard.sources, layer.packet_bytes, layer.content.bytes},
                       kernel_);
  return Cause::kNone;
}

void Phones::drop_stopped() {
  std::erase_if(climbing_, [](const Handset* handset) {
    return handset->attempt->outcome.cause != Cause::kNone;
  });
}

// What is drawn in a layer's own rows is kept for the next phone. Lean phones draw every layer's
// anew, in the same memory.
RepairRows& Phones::rows_of(LayerIndex& layer) {
  if (scratch_ == Scratch::kAmple) return layer.rows;
  lean_rows_ = layer.rows;
  return lean_rows_;
}

}  // namespace layercast::inline phone
