#include "phone/phone.h"

#include "base/error.h"

namespace layercast {

Phones::Phones(const Scenario& scenario, const Kernel& kernel, Scratch scratch)
    : scenario_(scenario),
      timing_(scenario.timing()),
      kernel_(kernel),
      scratch_(scratch),
      decoder_(kernel, scratch) {}

void Phones::tune(const SegmentAir& air) {
  ensure(air.slots.size() == timing_.slots &&
         air.packets.size() >= air.slots.size() * slot_stride(air.packet_bytes));
  air_ = air;
  index_.read(air);
}

Outcome Phones::play(std::uint32_t phone, const InTime& in_time) {
  return play(phone, in_time, nullptr);
}

PhoneAccount Phones::explain(std::uint32_t phone) {
  PhoneAccount account;
  account.outcome = play(phone, {}, &account.layers);
  return account;
}

Outcome Phones::play(std::uint32_t phone, const InTime& in_time,
                     std::vector<LayerAccount>* accounts) {
  const LossModel& model = scenario_.groups[scenario_.group_of(phone)].loss;
  radio_.listen(Channel(model, timing_, placement(scenario_.seed, phone)), scenario_.seed, phone);

  // Any one header tells how many layers there are, and which of them are empty.
  const bool heard_a_header = radio_.heard_any(index_.indexed_slots());
  const Layering& layering = index_.layering();
  Outcome outcome{.cause = heard_a_header ? Cause::kNone : Cause::kLoss};
  while (outcome.cause == Cause::kNone && outcome.layer < layering.layers) {
    const std::uint32_t layer = outcome.layer + 1;
    LayerAccount* account = accounts != nullptr ? &accounts->emplace_back() : nullptr;
    if (!layering.is_empty(layer)) outcome.cause = receive(index_.layer(layer), account);
    if (outcome.cause == Cause::kNone && in_time && !in_time()) outcome.cause = Cause::kMissed;
    if (outcome.cause == Cause::kNone) outcome.layer = layer;
    if (account != nullptr) account->verified = outcome.cause == Cause::kNone;
  }

  const bool ran_short = outcome.cause == Cause::kLoss || outcome.cause == Cause::kRank;
  if (ran_short && radio_.heard_any(index_.missing_slots())) outcome.cause = Cause::kFeed;
  return outcome;
}

Cause Phones::receive(LayerIndex& layer, LayerAccount* account) {
  if (layer.sources.empty()) return Cause::kLoss;
  const HeardLayer heard = radio_.collect(layer);
  const bool has_enough = heard.repair_rows.size() >= heard.lost.size();
  if (!has_enough && account == nullptr) return Cause::kLoss;

  const DecodeWork work = decoder_.decode(rows_of(layer), heard);
  if (account != nullptr) *account = describe(layer, heard, work);
  if (work.rank < heard.sources.size()) return has_enough ? Cause::kRank : Cause::kLoss;

  const ScatteredBytes bytes{heard.sources, air_.packet_bytes, layer.content.bytes};
  if (checksum(bytes, kernel_) != layer.content.checksum) return Cause::kFailed;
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

LayerAccount Phones::describe(const LayerIndex& layer, const HeardLayer& heard,
                              const DecodeWork& work) const {
  Radio::Tally tally;
  radio_.count(layer.sources, tally);
  radio_.count(layer.repairs, tally);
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

}  // namespace layercast
