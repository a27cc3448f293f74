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
    handsets_.push_back({{air_, index_}, XorProgram(kernel_), StripChecksum(kernel_)});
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
    for (Handset* handset : climbing_) {
      handset->attempt->outcome.cause = receive(*handset, index_.layer(layer), account);
    }
    if (!running_.empty()) run_programs(index_.layer(layer));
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
  if (layer.rows.parameters().weight > 0) return receive_xor_rows(handset, layer, account);
  const bool may_change = waits_ && !layer.is_settled && !takes_first_repairs(layer);
  if (may_change && !radio.find_lost(layer).empty()) return Cause::kFeed;
  return decode_alone(handset, layer, account);
}

// Once the source packets have passed, each XOR row is a checkpoint. A phone uses the rows up to
// the first with which it can peel. Only at the layer's end does it turn to elimination and dense
// rows.
Cause Phones::receive_xor_rows(Handset& handset, LayerIndex& layer, LayerAccount* account) {
  Radio& radio = handset.radio;
  const std::span<const std::uint32_t> lost = radio.find_lost(layer);
  if (waits_ && !layer.has_settled_sources && !lost.empty()) return Cause::kFeed;
  const auto slots = std::span(layer.repairs).last(layer.xor_order.size());
  const bool is_peeled =
      solver_.peel(layer.rows.xor_rows(), lost, layer.xor_order, layer.xor_places.size(),
                   [&](std::uint32_t i) { return radio.hears(slots[i]); });
  if (waits_ && !layer.is_settled && !is_peeled) return Cause::kFeed;

  const std::uint32_t checkpoint =
      lost.empty() ? radio.last_taken()
      : is_peeled  ? std::max(layer.last_copy_slot, slots[solver_.rows_taken() - 1])
                   : layer.last_slot;
  // A batch can share the strips only of packets that are the same for all its phones.
  const bool is_alone = account != nullptr || radio.has_flips() || layer.has_repeated_repairs;
  const Cause cause =
      is_alone ? decode_alone(handset, layer, account) : write_program(handset, layer, is_peeled);
  handset.needed_slot = checkpoint;
  return cause;
}

Cause Phones::write_program(Handset& handset, LayerIndex& layer, bool is_peeled) {
  Radio& radio = handset.radio;
  XorProgram& program = handset.program;
  if (!is_peeled) solver_.eliminate();
  program.start(layer.source_places);
  for (const auto [packet, slot] : radio.copies())
    program.sources()[packet] = index_.place_of(slot);
  program.add_xor_rows(solver_, layer.xor_places);
  if (solver_.shortfall() > 0) {
    const std::size_t dense = layer.dense_places.size();
    const auto heard = radio.find_repairs(layer, dense, dense);
    if (heard.size() < solver_.shortfall()) return cause_of_shortage(radio, layer);
    program.add_dense_rows(solver_, layer.rows, heard, layer.dense_places);
    if (program.work().rank < layer.sources.size()) return cause_of_shortage(radio, layer);
  }
  running_.push_back(&handset);
  return Cause::kNone;
}

// The phones take turns at each strip while it is in the cache, and hash it at once.
void Phones::run_programs(const LayerIndex& layer) {
  std::size_t scratch = 0;
  std::uint32_t last_slot = 0;
  for (const Handset* handset : running_) {
    scratch = std::max(scratch, handset->program.scratch());
    last_slot = std::max(last_slot, handset->needed_slot);
  }
  const auto needed = std::span(layer.payloads).first(index_.place_of(last_slot) / kStripBytes);
  strips_.for_each(needed, layer.packet_bytes, scratch,
                   [&](PacketOut base, std::size_t /*at*/, std::size_t lines) {
                     for (Handset* handset : running_) {
                       handset->program.run(base);
                       handset->hash.add(base, handset->program.sources(), lines);
                     }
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
  if (scratch_ == Scratch::kAmple) return layer.rows;
  lean_rows_ = layer.rows;
  return lean_rows_;
}

}  // namespace layercast::inline phone
