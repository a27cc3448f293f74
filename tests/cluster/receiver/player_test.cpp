#include "cluster/receiver/player.h"

#include <gtest/gtest.h>

#include <array>
#include <optional>

#include "support/small_run.h"

namespace layercast {
namespace {

constexpr std::uint32_t kPhones = 300;

// Three layers in turn: a dense one, one in groups and one more dense, in two modes if it has any.
EncodedSegment interleaved(const SmallRun& run, std::uint32_t segment) {
  MadeUpSegment made({}, run.scenario.packet_bytes);
  const std::uint8_t fast = run.scenario.modes.empty() ? 0 : 1;
  if (fast != 0) made.plan.mode_bytes = {32, 64};
  made.add_layers({{200, 20}, {640, 20, {.groups = 2, .globals = 4}, fast}, {640, 20, {}, fast}});
  made.plan.segment = segment;
  for (std::uint32_t slot = 0; slot < SmallRun::kBudget; ++slot) {
    made.plan.allocation.schedule[slot] = 1 + slot % 3;
  }
  return made.encode();
}

// Two blocks come in bit by bit and in turn. Each look is at some phones only, and now and then the
// receiver is a new one.
void expect_the_outcomes_of_a_simulation(const SmallRun& run) {
  const RingShape shape = RingShape::of(run.scenario, {});
  AlignedBytes ring_memory(shape.bytes());
  AlignedBytes table_memory(ResultTable::bytes_for(run.settings));
  RingWriter writer(ring_memory, shape, {});
  writer.announce({BootClock::now()});
  RingReader ring(ring_memory);
  ResultTable table(table_memory, run.settings);
  const std::array blocks{interleaved(run, 0), interleaved(run, 1)};

  Random random(Stream::kPlayingOrder, {1});
  std::optional<Player> player;
  for (std::uint32_t slot = 0; slot < SmallRun::kBudget; ++slot) {
    if (slot % 25 == 0)
      player.emplace(run.settings, PhoneShare{run.settings.assignment()}, ring, table);
    for (const std::uint32_t segment : {0, 1}) {
      player->tune(segment, Patience::kWait);
      player->play(random.below(kPhones), random.below(kPhones));
      writer.write(segment, slot, blocks[segment].packet(slot));
    }
  }

  Phones phones(run.scenario);
  for (const std::uint32_t segment : {0, 1}) {
    int finished_early = 0;
    for (std::uint32_t phone = 0; phone < kPhones; ++phone) {
      finished_early += table.result(segment, phone).value_or(PhoneResult{}).outcome.layer == 3;
    }
    EXPECT_GT(finished_early, 10);

    player->tune(segment, Patience::kLastChance);
    player->play(7, kPhones);
    phones.tune(blocks[segment].air());
    for (std::uint32_t phone = 0; phone < kPhones; ++phone) {
      ASSERT_EQ(table.result(segment, phone)->outcome, phones.play(phone)) << phone;
    }
  }
}

class PlayerTest : public testing::Test {
 protected:
  PlayerTest() {
    run.scenario.spread_ms = 45'000;
    run.scenario.video.sizes = {{200, 640, 640}};
    run.scenario.groups[0].loss = {TimedBursts{{0.05, 0.4}, 3000}, 0.02};
  }

  SmallRun run{kPhones};
};

TEST_F(PlayerTest, OutcomesDoNotDependOnWhenItLookedEvenWithCorruption) {
  expect_the_outcomes_of_a_simulation(run);
}

TEST_F(PlayerTest, OutcomesDoNotDependOnWhenItLookedWithModes) {
  run.scenario.modes = {{"robust", 32}, {"fast", 64}};
  run.scenario.groups[0].loss.modes = {{}, {.extra = {0, 0.3}}};
  expect_the_outcomes_of_a_simulation(run);
}

}  // namespace
}  // namespace layercast
