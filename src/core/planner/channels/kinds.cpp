// The one list of the kinds of loss.
#include <algorithm>

#include "core/planner/channels/chain/chain_losses.h"
#include "core/planner/channels/seat/seat_losses.h"
#include "core/planner/channels/trace/trace_losses.h"

namespace layercast::inline planner {
namespace {

void for_each_kind(const auto& work) {
  [&]<typename... Kinds>(std::type_identity<Kinds>... kinds) { (work(kinds), ...); }(
      std::type_identity<ChainLosses>(), std::type_identity<SeatLosses>(),
      std::type_identity<TraceLosses>());
}

}  // namespace

PhoneChannel::PhoneChannel(const PhoneModel& phone, std::uint8_t mode)
    : phase(phone.phase), blur(phone.blur) {
  for_each_kind(
      [&]<typename Kind>(std::type_identity<Kind>) { Kind::describe(phone, mode, *this); });
}

// Where modes have traces of their own, they have no chain in common to lean.
PathMix PathMix::leaning(const PhoneModel& phone, double rarity,
                         std::span<const PlacedLayer> asked) {
  PathMix mix{
      .rarity = has_mode_traces(*phone.loss) ? 1 : rarity, .is_one_phone = true, .asked = asked};
  mix.phones.fill(phone);
  return mix;
}

void PathBatch::reset(std::size_t slots) {
  Lanes all;
  all.words.fill(~std::uint64_t{0});
  heard.assign(slots, all);
  weight.fill(1);
}

PathSampler::PathSampler(const UsedSlots& slots, const PathMix& mix, std::uint8_t mode)
    : slots_(slots.size()) {
  for_each_kind([&]<typename Kind>(std::type_identity<Kind>) {
    const auto is_struck = [&](const PhoneModel& phone) { return Kind::strikes(phone, mode); };
    if (std::ranges::any_of(mix.phones, is_struck))
      kinds_.push_back(std::make_unique<Kind>(slots, mix, mode));
  });
}

void PathSampler::draw(std::uint64_t key, std::uint64_t phones, double later_ms, PathBatch& batch) {
  batch.reset(slots_);
  BatchKeys keys{Random(Stream::kPlanSearch, {key}), phones, later_ms};
  for (const std::unique_ptr<LossKind>& kind : kinds_) kind->draw(keys, batch);
}

}  // namespace layercast::inline planner
