#include "core/phone/crowd_channel.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "core/base/files.h"
#include "core/scenario/run_settings.h"

namespace layercast {
namespace {

constexpr std::uint32_t kSlots = 400;
using Slots = CrowdChannel::Slots;

// Two groups of 100 phones.
Scenario crowd_with(const LossModel& loss) {
  return {
      .budget = kSlots,
      .spread_ms = 750,
      .groups = {{.phones = 100, .loss = loss}, {.first_phone = 100, .phones = 100, .loss = loss}}};
}

Reception draw(const Scenario& scenario, std::uint32_t phone, std::uint32_t segment,
               std::span<const Slots> slots_by_mode = {}) {
  CrowdChannel channel(scenario);
  channel.tune(segment, slots_by_mode);
  Reception reception;
  channel.draw(phone, reception);
  return reception;
}

Slots slots_in(Range range) {
  Slots slots(words_for(kSlots));
  set_slots(slots, range.begin, range.end);
  return slots;
}

double share_lost(const Reception& reception, Range slots = {0, kSlots}) {
  double lost = 0;
  for (std::uint32_t slot = slots.begin; slot < slots.end; ++slot) lost += !reception.hears(slot);
  return lost / static_cast<double>(slots.size());
}

TraceReplay steady_trace(std::uint8_t lost) {
  return {{std::make_shared<LossTrace>(std::vector{lost})}, 10};
}

TEST(CrowdChannel, AGroupSharesItsOwnFadesAndAllGroupsThoseOfTheCell) {
  const Scenario by_group = crowd_with({.group_fades = SharedFades{0.4, 50}});
  EXPECT_EQ(draw(by_group, 0, 3).heard, draw(by_group, 99, 3).heard);
  EXPECT_NE(draw(by_group, 0, 3).heard, draw(by_group, 100, 3).heard);
  const Scenario by_cell = crowd_with({.cell_fades = SharedFades{0.4, 50}});
  EXPECT_EQ(draw(by_cell, 0, 3).heard, draw(by_cell, 100, 3).heard);
  EXPECT_NE(draw(by_cell, 0, 3).heard, draw(by_cell, 0, 4).heard);
}

TEST(CrowdChannel, TheMeanLossIsThatOfAllPartsTogether) {
  const LossModel model{.process = TimedBursts{{0.1, 0.3}, 30},
                        .group_fades = SharedFades{0.1, 40},
                        .cell_fades = SharedFades{0.1, 40},
                        .extra = {0.05, 0.25}};
  const Scenario scenario = crowd_with(model);
  const double place = placement(scenario.seed, 5);
  const double expected = 1 - (0.9 - 0.2 * place) * 0.9 * 0.9 * (0.95 - 0.2 * place);
  EXPECT_NEAR(mean_loss(model, place), expected, 1e-12);

  CrowdChannel channel(scenario);
  Reception reception;
  double lost = 0;
  for (std::uint32_t segment = 0; segment < 4000; ++segment) {
    channel.tune(segment);
    channel.draw(5, reception);
    lost += share_lost(reception);
  }
  EXPECT_NEAR(lost / 4000, expected, 0.008);
  EXPECT_EQ(reception.heard, draw(scenario, 5, 3999).heard);
}

TEST(CrowdChannel, AnEventStrikesItsGroupsForItsTimeAndChangesNothingElse) {
  const Scenario calm = crowd_with({TimedBursts{{0.2, 0.2}, 50}});
  const Timeline timeline = calm.timeline();
  for (const LossModel& blackout :
       {LossModel{IndependentLoss{{1, 1}}}, LossModel{.group_fades = SharedFades{1, 10}}}) {
    Scenario scenario = calm;
    scenario.events = {{.at_s = 2.5, .for_s = 1, .groups = {1}, .loss = blackout}};
    for (std::uint32_t segment = 0; segment < 5; ++segment) {
      EXPECT_EQ(draw(scenario, 0, segment).heard, draw(calm, 0, segment).heard);
      const Reception struck = draw(scenario, 150, segment);
      const Reception spared = draw(calm, 150, segment);
      for (std::uint32_t slot = 0; slot < kSlots; ++slot) {
        const double time = to_seconds(timeline.start_of_slot(timeline.run_slot({segment, slot})));
        ASSERT_EQ(struck.hears(slot), spared.hears(slot) && (time < 2.5 || time >= 3.5));
      }
    }
  }
}

TEST(CrowdChannel, CorruptionStrikesOnlyHeardSlotsOnceEachAndChangesNoLoss) {
  const Scenario clean = crowd_with({IndependentLoss{{0.5, 0.5}}});
  Scenario noisy = crowd_with({IndependentLoss{{0.5, 0.5}}, 0.1});
  noisy.events = {{.for_s = 100, .groups = {0, 1}, .loss = {.corrupt = 0.5}}};
  double flips = 0;
  for (std::uint32_t phone = 0; phone < 200; ++phone) {
    const Reception reception = draw(noisy, phone, 0);
    ASSERT_EQ(reception.heard, draw(clean, phone, 0).heard);
    for (const BitFlip& flip : reception.flips) ASSERT_TRUE(reception.hears(flip.slot));
    ASSERT_EQ(std::ranges::adjacent_find(reception.flips, std::greater_equal(), &BitFlip::slot),
              reception.flips.end());
    flips += static_cast<double>(reception.flips.size());
  }
  EXPECT_NEAR(flips, 200 * kSlots * 0.5 * 0.55, 550);
  EXPECT_EQ(draw(crowd_with({.corrupt = 1}), 0, 0).flips.size(), kSlots);
  EXPECT_TRUE(draw(crowd_with({.corrupt = 1e-30}), 0, 0).flips.empty());
}

TEST(CrowdChannel, EachModeAddsItsLossByThePhonesPlace) {
  const Scenario scenario = crowd_with({.modes = {{}, {.extra = {0.2, 0.8}}}});
  const std::vector modes{slots_in({0, 100}), slots_in({100, 300})};
  for (const std::uint32_t phone : {1, 2, 3}) {
    double lost = 0;
    for (std::uint32_t segment = 0; segment < 100; ++segment) {
      const Reception reception = draw(scenario, phone, segment, modes);
      ASSERT_EQ(share_lost(reception, {0, 100}) + share_lost(reception, {300, 400}), 0);
      lost += share_lost(reception, {100, 300});
    }
    EXPECT_NEAR(lost / 100, 0.2 + 0.6 * placement(scenario.seed, phone), 0.016);
  }
}

TEST(CrowdChannel, AModesTraceStandsInForTheGroupsOwnProcess) {
  const Scenario scenario =
      crowd_with({.process = steady_trace(1), .modes = {{}, {.trace = steady_trace(0)}}});
  const Reception reception =
      draw(scenario, 0, 0, std::vector{slots_in({0, 70}), slots_in({70, 200})});
  EXPECT_EQ(reception.heard, slots_in({70, kSlots}));
}

TEST(CrowdChannel, LearningMoreSlotsModesChangesNoKnownSlotAndAddsNoHeardOne) {
  std::vector<std::uint8_t> lost(97);
  std::fill_n(lost.begin(), 40, 1);
  const Scenario scenario =
      crowd_with({.process = TimedBursts{{0.2, 0.2}, 50},
                  .modes = {{.extra = {0.3, 0.3}},
                            {.trace = TraceReplay{{std::make_shared<LossTrace>(lost)}, 3}},
                            {.extra = {0.5, 0.9}}}});
  const auto modes_before = [](std::uint32_t end) {
    std::vector modes(3, slots_in({}));
    for (std::uint32_t slot = 0; slot < end; ++slot) set_slots(modes[slot % 3], slot, slot + 1);
    return modes;
  };
  for (std::uint32_t phone = 0; phone < 20; ++phone) {
    const Reception early = draw(scenario, phone, 1, modes_before(150));
    const Reception late = draw(scenario, phone, 1, modes_before(kSlots));
    for (std::uint32_t slot = 0; slot < kSlots; ++slot) {
      ASSERT_TRUE(slot < 150 ? early.hears(slot) == late.hears(slot)
                             : early.hears(slot) >= late.hears(slot));
    }
  }
}

TEST(CrowdChannel, AnEventTakesTheSlotAtItsStartAndNotTheOneAtItsEnd) {
  Scenario scenario = crowd_with({});
  scenario.segment_ms = 200;
  scenario.spread_ms = 0;
  const auto slots_struck = [&](int at, int length) {  // In tenths of a second.
    CrowdChannel channel(scenario);
    std::uint64_t slots = 0;
    for (std::uint32_t segment = 0; segment < 40; ++segment) {
      channel.tune(segment, {});
      slots += channel.slots_struck({at / 10.0, length / 10.0, {0}}, 0).size();
    }
    return slots;
  };
  for (int at = 0; at < 40; ++at) {
    for (int length = 1; length < 12; ++length) {
      ASSERT_EQ(slots_struck(at, length), length * kSlots / 2) << at << " " << length;
    }
  }
  scenario.unrounded_events = true;
  EXPECT_EQ(slots_struck(16, 8), 4 * kSlots + 1);
}

// Never change these digests: `explain` would no longer replay the runs that users have stored.
TEST(CrowdChannel, PhonesOfAStoredRunMeetTheFadingThatTheyDid) {
  const Scenario scenario =
      parse_run_settings(read_file(LAYERCAST_EXAMPLES "/../tests/compat/fading-settings.json"))
          .scenario;
  constexpr std::uint64_t kEven = 0x5555'5555'5555'5555;
  const std::array slots_by_mode{Slots(2, kEven), Slots(2, ~kEven)};
  std::vector<std::uint64_t> digests(scenario.groups.size());
  for (std::uint32_t phone = 0; phone < scenario.phones(); ++phone) {
    std::uint64_t& digest = digests[scenario.group_of(phone)];
    for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
      for (const std::uint64_t word : draw(scenario, phone, segment, slots_by_mode).heard)
        digest = Random(Stream::kLosses, {digest, word}).next();
    }
  }
  EXPECT_EQ(digests, (std::vector<std::uint64_t>{11558669703299943296U, 13954382218167820327U,
                                                 11415381267684751950U}));
}

}  // namespace
}  // namespace layercast
