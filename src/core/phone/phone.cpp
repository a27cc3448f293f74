#include "core/phone/phone.h"

#include <algorithm>
#include <numeric>

#include "core/base/error.h"

namespace layercast::inline phone {
namespace {

constexpr std::size_t kMostAbreast = 8;
// Phones abreast miss a deadline together, so they must be a small share of their crowd.
constexpr std::size_t kCrowdPerPhoneAbreast = 100;
// Each may have to recover a whole segment.
constexpr std::size_t kMostBytesAbreast = std::size_t{32} << 20;

// A phone hashes this many kB in its turn.
constexpr std::size_t kBlocksPerTurn = 32;

LayerAccount describe(const Radio& radio, const LayerIndex& layer, const HeardLayer& heard,
                      const DecodeWork& work) {
  Radio::Tally tally;
  radio.count(layer.sources, tally);
  radio.count(layer.repairs, tally);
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

}  // namespace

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
  return play({&phone, 1}, in_time, nullptr).front();
}

std::span<const Outcome> Phones::play(std::span<const std::uint32_t> phones,
                                      const InTime& in_time) {
  return play(phones, in_time, nullptr);
}

std::uint32_t Phones::abreast(std::uint32_t crowd) const {
  if (!kernel_.has_small_cache) return 1;
  const std::size_t segment_bytes = std::size_t{scenario_.budget} * scenario_.packet_bytes;
  return std::clamp<std::size_t>(
      std::min(crowd / kCrowdPerPhoneAbreast, kMostBytesAbreast / segment_bytes), 1, kMostAbreast);
}

void Phones::play_all(Range phones, std::span<Outcome> outcomes) {
  const std::size_t most = abreast(scenario_.phones());
  std::vector<std::uint32_t> some;
  for (std::uint64_t first = phones.begin; first < phones.end; first += most) {
    some.resize(std::min(most, phones.end - first));
    std::iota(some.begin(), some.end(), first);
    std::ranges::copy(play(some), &outcomes[first]);
  }
}

PhoneAccount Phones::explain(std::uint32_t phone) {
  PhoneAccount account;
  account.outcome = play({&phone, 1}, {}, &account.layers).front();
  return account;
}

std::span<const Outcome> Phones::play(std::span<const std::uint32_t> phones, const InTime& in_time,
                                      std::vector<LayerAccount>* accounts) {
  switch_on(phones);
  for (std::uint32_t layer = 1; layer <= index_.layering().layers && !climbing_.empty(); ++layer) {
    climb_to(layer, in_time, accounts != nullptr ? &accounts->emplace_back() : nullptr);
  }

  outcomes_.clear();
  for (const Handset& handset : std::span(handsets_).first(phones.size())) {
    Outcome& outcome = outcomes_.emplace_back(handset.outcome);
    const bool ran_short = outcome.cause == Cause::kLoss || outcome.cause == Cause::kRank;
    if (ran_short && handset.radio.heard_any(index_.missing_slots())) outcome.cause = Cause::kFeed;
  }
  return outcomes_;
}

void Phones::switch_on(std::span<const std::uint32_t> phones) {
  while (handsets_.size() < phones.size()) handsets_.push_back({.radio{air_, index_}});
  climbing_.clear();
  for (const std::uint32_t phone : phones) {
    Handset& handset = handsets_[climbing_.size()];
    const LossModel& model = scenario_.groups[scenario_.group_of(phone)].loss;
    handset.radio.listen(Channel(model, timing_, placement(scenario_.seed, phone)), scenario_.seed,
                         phone);
    // Any one header tells how many layers there are, and which of them are empty.
    const bool heard_a_header = handset.radio.heard_any(index_.indexed_slots());
    handset.outcome = {.cause = heard_a_header ? Cause::kNone : Cause::kLoss};
    climbing_.push_back(&handset);
  }
  drop_stopped();
}

void Phones::climb_to(std::uint32_t layer, const InTime& in_time, LayerAccount* account) {
  if (!index_.layering().is_empty(layer)) receive(index_.layer(layer), account);
  if (!climbing_.empty() && in_time && !in_time(layer)) {
    for (Handset* handset : climbing_) handset->outcome.cause = Cause::kMissed;
    drop_stopped();
  }
  for (Handset* handset : climbing_) handset->outcome.layer = layer;
  if (account != nullptr) account->verified = !climbing_.empty();
}

void Phones::receive(LayerIndex& layer, LayerAccount* account) {
  for (Handset* handset : climbing_) handset->outcome.cause = decode(*handset, layer, account);
  drop_stopped();

  for (bool has_more = climbing_.size() > 1; has_more;) {
    for (Handset* handset : climbing_) has_more = handset->hash->advance(kBlocksPerTurn);
  }
  for (Handset* handset : climbing_) {
    if (handset->hash->finish() != layer.content.checksum) handset->outcome.cause = Cause::kFailed;
  }
  drop_stopped();
  if (account != nullptr && !climbing_.empty()) {
    account->bytes = climbing_.front()->hash->bytes().joined();
  }
}

Cause Phones::decode(Handset& handset, LayerIndex& layer, LayerAccount* account) {
  if (layer.sources.empty()) return Cause::kLoss;
  const HeardLayer heard = handset.radio.collect(layer);
  const bool has_enough = heard.repair_rows.size() >= heard.lost.size();
  if (!has_enough && account == nullptr) return Cause::kLoss;

  const DecodeWork work = decoder_.decode(rows_of(layer), heard, handset.recovered);
  if (account != nullptr) *account = describe(handset.radio, layer, heard, work);
  if (work.rank < heard.sources.size()) return has_enough ? Cause::kRank : Cause::kLoss;

  handset.hash.emplace(ScatteredBytes{heard.sources, air_.packet_bytes, layer.content.bytes},
                       kernel_);
  return Cause::kNone;
}

void Phones::drop_stopped() {
  std::erase_if(climbing_,
                [](const Handset* handset) { return handset->outcome.cause != Cause::kNone; });
}

// What is drawn in a layer's own rows is kept for the next phone. Lean phones draw every layer's
// anew, in the same memory.
RepairRows& Phones::rows_of(LayerIndex& layer) {
  if (scratch_ == Scratch::kAmple) return layer.rows;
  lean_rows_ = layer.rows;
  return lean_rows_;
}

}  // namespace layercast::inline phone
