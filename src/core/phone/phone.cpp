#include "core/phone/phone.h"

#include <algorithm>
#include <numeric>

#include "core/base/error.h"

namespace layercast::inline phone {
namespace {

constexpr std::size_t kMostInBatch = 64;
// A batch's phones miss a deadline together, so they must be a small share of their crowd.
constexpr std::size_t kCrowdPerPhoneInBatch = 100;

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

// Whether the repair packets that a phone takes stay its choice, whatever it hears after them.
bool takes_first_repairs(const LayerIndex& layer) {
  const RepairParameters& code = layer.rows.parameters();
  return code.is_dense() && !code.repeated;
}

std::uint32_t needed_slot(const Radio& radio, const LayerIndex& layer, const HeardLayer& heard,
                          const DecodeWork& work) {
  if (heard.lost.empty()) return radio.last_taken();
  if (!takes_first_repairs(layer)) return layer.last_slot;
  return layer.repairs[heard.repair_rows[heard.lost.size() + work.dependent - 1]];
}

Cause cause_of_shortage(const Radio& radio, const LayerIndex& layer) {
  const Radio::Tally tally = radio.tally(layer);
  return tally.heard - tally.duplicates < layer.sources.size() ? Cause::kLoss : Cause::kRank;
}

}  // namespace

Phones::Phones(const Scenario& scenario, const Kernel& kernel, Scratch scratch)
    : scenario_(scenario),
      kernel_(kernel),
      scratch_(scratch),
      decoder_(kernel, scratch),
      batch_(kernel, scratch),
      strips_(kernel) {}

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
  waits_ = patience == Patience::kWait && index_.first_missing() != index_.no_slot();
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
    if (ran_short && (waits_ || handset.radio.lacks_a_slot())) cause = Cause::kFeed;
  }
}

void Phones::switch_on(std::span<Attempt> attempts) {
  while (handsets_.size() < attempts.size()) {
    handsets_.push_back({{air_, index_}, StripChecksum(kernel_)});
  }
  for (std::size_t i = 0; i < attempts.size(); ++i) {
    Radio& radio = handsets_[i].radio;
    radio.listen(*attempts[i].reception);
    if (waits_) radio.stop_at_first_missing();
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
    running_.clear();
    if (scratch_ == Scratch::kLean) lean_rows_ = index_.layer(layer).rows;
    for (Handset* handset : climbing_) {
      handset->attempt->outcome.cause = receive(*handset, index_.layer(layer), account);
    }
    if (!running_.empty()) run_batch(index_.layer(layer));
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

Cause Phones::receive(Handset& handset, LayerIndex& layer, LayerAccount* account) {
  Radio& radio = handset.radio;
  if (layer.sources.empty()) return Cause::kLoss;
  if (account == nullptr && radio.count_heard(layer.slots) < layer.sources.size())
    return Cause::kLoss;
  if (layer.rows.parameters().has_rounds()) return receive_rounds(handset, layer, account);
  const bool may_change = waits_ && !layer.is_settled && !takes_first_repairs(layer);
  if (may_change && !radio.find_lost(layer).empty()) return Cause::kFeed;
  return decode(handset, layer, account);
}

// Once the source packets have passed, each XOR row is a checkpoint. A phone uses the rows up to
// the first with which it can peel. Only at the layer's end does it turn to elimination and dense
// rows.
Cause Phones::receive_rounds(Handset& handset, LayerIndex& layer, LayerAccount* account) {
  Radio& radio = handset.radio;
  const std::span<const std::uint32_t> lost = radio.find_lost(layer);
  if (waits_ && !layer.has_settled_sources && !lost.empty()) return Cause::kFeed;
  const auto slots = std::span(layer.repairs).last(layer.xor_order.size());
  const std::uint32_t limit = slots.empty() ? 0 : std::ranges::max(layer.xor_order) + 1;
  const bool is_peeled =
      solver_.peel(layer.rounds, lost, layer.xor_order, limit,
                   [&](std::uint32_t i) { return radio.hears(slots[i]); });
  if (waits_ && !layer.is_settled && !is_peeled) return Cause::kFeed;

  const std::uint32_t checkpoint =
      lost.empty() ? radio.last_taken()
      : is_peeled  ? std::max(layer.last_copy_slot, slots[solver_.rows_taken() - 1])
                   : layer.last_slot;
  const Cause cause = decode(handset, layer, account);
  handset.needed_slot = checkpoint;
  return cause;
}

// A batch can share the strips only of packets that are the same for all its phones.
Cause Phones::decode(Handset& handset, LayerIndex& layer, LayerAccount* account) {
  const bool is_alone = layer.rows.parameters().weight == 0 || account != nullptr ||
                        handset.radio.has_flips() || layer.has_copies || layer.has_repeated_repairs;
  return is_alone ? decode_alone(handset, layer, account) : join_batch(handset, layer);
}

Cause Phones::join_batch(Handset& handset, LayerIndex& layer) {
  if (running_.empty())
    batch_.start(rows_of(layer), layer.source_payloads, layer.repair_payloads, layer.packet_bytes);
  Radio& radio = handset.radio;
  const std::span<const std::uint32_t> lost = radio.find_lost(layer);
  const auto heard = [&](std::uint32_t first, std::uint32_t end) {
    return radio.find_rows(layer, first, end);
  };
  if (batch_.add(lost, heard).rank < layer.sources.size()) return cause_of_shortage(radio, layer);
  handset.needed_slot = lost.empty() ? radio.last_taken() : layer.last_slot;
  running_.push_back(&handset);
  return Cause::kNone;
}

// Each phone hashes a strip as soon as it has recovered it.
void Phones::run_batch(const LayerIndex& layer) {
  batch_.run([&](std::size_t phone, const Strip& strip, std::span<const Place> sources) {
    running_[phone]->hash.add(strip.base, sources, strip.lines);
  });
  for (Handset* handset : running_) {
    if (handset->hash.finish() != layer.content.checksum)
      handset->attempt->outcome.cause = Cause::kFailed;
  }
}

Cause Phones::decode_alone(Handset& handset, LayerIndex& layer, LayerAccount* account) {
  Radio& radio = handset.radio;
  const HeardLayer heard = radio.collect(layer);
  if (account == nullptr && heard.repair_rows.size() < heard.lost.size()) {
    return cause_of_shortage(radio, layer);
  }
  const DecodeWork work = decoder_.decode(rows_of(layer), heard, recovered_);
  if (account != nullptr) *account = describe(radio, layer, heard, work);
  if (work.rank < heard.sources.size()) return cause_of_shortage(radio, layer);

  handset.needed_slot = needed_slot(radio, layer, heard, work);
  const ScatteredBytes bytes{heard.sources, layer.packet_bytes, layer.content.bytes};
  if (layer_checksum(bytes, layer.version, kernel_, strips_) != layer.content.checksum)
    return Cause::kFailed;
  if (account != nullptr) account->bytes = bytes.joined();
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
  return scratch_ == Scratch::kAmple ? layer.rows : lean_rows_;
}

}  // namespace layercast::inline phone
