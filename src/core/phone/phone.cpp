#include "core/phone/phone.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "core/base/error.h"

namespace layercast::inline phone {
namespace {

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

void Phones::play_all(Range phones, std::span<Outcome> outcomes) {
  std::vector<std::uint32_t> some;
  for (std::uint64_t first = phones.begin; first < phones.end; first += kAttemptsAtOnce) {
    some.resize(std::min<std::uint64_t>(kAttemptsAtOnce, phones.end - first));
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
  while (handsets_.size() < std::min(attempts.size(), kMostInBatch)) {
    handsets_.push_back({{air_, index_}, XorProgram(kernel_), StripChecksum(kernel_)});
  }
  const std::uint32_t layers = index_.layering().layers;
  for (Attempt& attempt : attempts) {
    attempt.outcome.cause = Cause::kNone;
    if (attempt.outcome.layer > 0 && layers > 0) continue;
    // Any one header tells how many layers there are, and which of them are empty.
    const Handset& handset = switch_on(attempt);
    if (layers == 0 || !handset.radio.hears_any(index_.indexed_slots()))
      stop(handset, Cause::kLoss);
  }
  bool is_in_time = true;
  for (std::uint32_t layer = 1; layer <= layers; ++layer) {
    for (Attempt& attempt : attempts) {
      if (attempt.outcome.cause != Cause::kNone || attempt.outcome.layer >= layer) continue;
      if (is_in_time) {
        try_for(layer, attempt, accounts != nullptr ? &accounts->emplace_back() : nullptr);
      } else {
        attempt.outcome.cause = Cause::kMissed;
      }
      if (batch_ == kMostInBatch) is_in_time = finish_batch(layer, in_time);
    }
    if (batch_ > 0) is_in_time = finish_batch(layer, in_time);
  }
}

Phones::Handset& Phones::switch_on(Attempt& attempt) {
  Handset& handset = handsets_[batch_];
  handset.radio.listen(*attempt.reception);
  if (waits_) handset.radio.stop_at_first_missing();
  handset.attempt = &attempt;
  handset.needed_slot = attempt.needed_slot;
  return handset;
}

void Phones::stop(const Handset& handset, Cause cause) const {
  const bool ran_short = cause == Cause::kLoss || cause == Cause::kRank;
  handset.attempt->outcome.cause =
      ran_short && (waits_ || handset.radio.lacks_a_slot()) ? Cause::kFeed : cause;
}

void Phones::try_for(std::uint32_t layer, Attempt& attempt, LayerAccount* account) {
  Handset& handset = switch_on(attempt);
  const Cause cause = index_.layering().is_empty(layer)
                          ? Cause::kNone
                          : receive(handset, index_.layer(layer), account);
  if (account != nullptr) account->verified = cause == Cause::kNone;
  if (cause != Cause::kNone) return stop(handset, cause);
  ++batch_;
}

bool Phones::finish_batch(std::uint32_t layer, const InTime& in_time) {
  if (!running_.empty()) run_programs(index_.layer(layer));
  running_.clear();
  const bool is_late = in_time && !in_time(layer);
  for (const Handset& handset : std::span(handsets_).first(std::exchange(batch_, 0))) {
    Attempt& attempt = *handset.attempt;
    if (attempt.outcome.cause != Cause::kNone) continue;
    if (is_late) {
      attempt.outcome.cause = Cause::kMissed;
    } else {
      attempt.outcome.layer = layer;
      attempt.needed_slot = std::max(attempt.needed_slot, handset.needed_slot);
    }
  }
  return !is_late;
}

Cause Phones::receive(Handset& handset, LayerIndex& layer, LayerAccount* account) {
  Radio& radio = handset.radio;
  if (layer.sources.empty()) return Cause::kLoss;
  const bool is_xor = layer.rows.parameters().weight > 0;
  const bool waits = !takes_first_repairs(layer) && is_patient(radio, layer);
  if (waits && !(is_xor && layer.has_settled_sources)) return Cause::kFeed;
  if (account == nullptr && radio.count_heard(layer.slots) < layer.sources.size())
    return Cause::kLoss;
  return is_xor ? receive_xor_rows(handset, layer, waits, account)
                : decode_alone(handset, layer, account);
}

bool Phones::is_patient(const Radio& radio, const LayerIndex& layer) const {
  if (!waits_ || layer.is_settled) return false;
  if (radio.may_flip() || std::isinf(spare_per_lost_)) return radio.lacks_more_than(layer, 0);
  return radio.lacks_more_than(layer,
                               radio.count_heard(layer.repair_slots) / (1 + spare_per_lost_));
}

// Once the source packets have passed, each XOR row is a checkpoint. A phone uses the rows up to
// the first with which it can peel. Only at the layer's end, or in a hurry, does it turn to
// elimination and dense rows.
Cause Phones::receive_xor_rows(Handset& handset, LayerIndex& layer, bool waits,
                               LayerAccount* account) {
  Radio& radio = handset.radio;
  const std::span<const std::uint32_t> lost = radio.find_lost(layer);
  const auto slots = std::span(layer.repairs).last(layer.xor_order.size());
  const bool is_peeled =
      solver_.peel(layer.rows.xor_rows(), lost, layer.xor_order, layer.xor_places.size(),
                   [&](std::uint32_t i) { return radio.hears(slots[i]); });
  if (waits && !is_peeled) return Cause::kFeed;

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
  program.start(layer.source_places, running_.size());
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

// The phones take turns at each strip while it is in the cache. Each hashes its own while the next
// recovers its own.
void Phones::run_programs(const LayerIndex& layer) {
  std::size_t scratch = 0;
  std::uint32_t last_slot = 0;
  for (const Handset* handset : running_) {
    scratch = std::max(scratch, handset->program.scratch());
    last_slot = std::max(last_slot, handset->needed_slot);
  }
  const auto needed = std::span(layer.payloads).first(index_.place_of(last_slot) / kStripBytes);
  strips_.for_each(needed, layer.packet_bytes, scratch, [&](PacketOut base, std::size_t /*at*/) {
    running_.front()->program.run(base);
    for (std::size_t i = 1; i < running_.size(); ++i) {
      XorProgram& next = running_[i]->program;
      running_[i - 1]->hash.add(base, running_[i - 1]->program.blocks(), next.first_sums());
      next.finish(base);
    }
    running_.back()->hash.add(base, running_.back()->program.blocks());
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
  if (layer_checksum(bytes, layer.version, kernel_) != layer.content.checksum)
    return Cause::kFailed;
  if (account != nullptr) account->bytes = bytes.joined();
  return Cause::kNone;
}

// What is drawn in a layer's own rows is kept for the next phone. Lean phones draw every layer's
// anew, in the same memory.
RepairRows& Phones::rows_of(LayerIndex& layer) {
  if (scratch_ == Scratch::kAmple) return layer.rows;
  lean_rows_ = layer.rows;
  return lean_rows_;
}

}  // namespace layercast::inline phone
