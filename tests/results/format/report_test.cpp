#include "results/format/report.h"

#include <gtest/gtest.h>

#include "core/base/error.h"
#include "results/format/envelope.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

Batch eventful_batch() {
  Batch batch{.run = ~RunId{0}, .host = 3, .incarnation = 77, .segment = 12};
  for (std::uint8_t layer = 0; layer <= kMaxLayers; ++layer) {
    for (const Cause cause : {Cause::kNone, Cause::kRank, Cause::kOffAir}) {
      for (const Absence absent : {Absence::kPresent, Absence::kPaused, Absence::kCutOff}) {
        batch.outcomes.push_back({layer, cause, absent});
      }
    }
  }
  batch.plans_heard = {1, ~PlanDigest{0}};
  batch.missing_slots.add({0, 3});
  batch.missing_slots.add({100, 2500});
  batch.excuse = Excuse::kCutWithRelays;
  batch.collectors = 0b110;
  batch.silent_collectors = 0b100;
  batch.silent_from = 0;
  batch.last_cut = {0b101, 3};
  batch.unconfirmed = {4, Instant(9s), 0b10};
  batch.lagged = batch.overdue = true;
  batch.collectors_heard = 0b011;
  batch.storing = 0b010;
  batch.heard_beside_towers = 0b100;
  batch.short_of_memory = true;
  batch.doubt = Doubt::kPauseOutOfTurn;
  batch.receiver_restarts = 2;
  batch.slowest_resume = 1;
  batch.unplayed_places.add({7, 9});
  batch.guests = {{3, RangeSet({1, 3}), {{2, Cause::kNone}, {0, Cause::kFailed}}, RangeSet({2, 3})},
                  {8, RangeSet({0, 1}), {{1, Cause::kMissed}}}};
  batch.retried = 64;
  batch.busy_for = 380ms;
  batch.cpu_time = 1234567ns;
  batch.decode_times.add(0ms, 3);
  batch.decode_times.add(900ms);
  batch.latencies.add(35ms, 4);
  batch.feed_delays.add(7ms, 2500);
  batch.acknowledgement_times.add(1min);
  batch.children.add({8, 16});
  return batch;
}

TEST(Report, ABatchComesBackAsItWasSealed) {
  for (const Batch& batch : {eventful_batch(), Batch{}}) {
    EXPECT_EQ(std::get<Batch>(unseal(seal(batch))), batch);
  }
}

TEST(Report, NoHostCanClaimToBeGone) {
  const Batch batch{.outcomes = {{0, Cause::kMissed, Absence::kGone}}};
  EXPECT_THROW(unseal(seal(batch)), BadInput);
}

TEST(Report, ATowersRecordComesBackAsItWasSealed) {
  SendRecord record{5,     kFirstTowerWriter + 1, 9,
                    40,    RangeSet({3, 2500}),   0b101,
                    0b100, RangeSet({1, 3}),      RangeSet({0, 1})};
  record.children.add({0, 8});
  record.roll = {0b011, RangeSet({3, kFirstTowerWriter + 1})};
  EXPECT_EQ(std::get<SendRecord>(unseal(seal(record))), record);
}

TEST(Report, AnIncarnationComesBackWithOrWithoutItsPredecessor) {
  Incarnation incarnation{.run = 5, .host = 1, .id = 9, .first_segment = 40};
  EXPECT_EQ(seal(incarnation).key, (ReportKey{5, 1, 9, kIncarnationRecord}));
  EXPECT_EQ(std::get<Incarnation>(unseal(seal(incarnation))), incarnation);

  incarnation.previous = {.id = 8, .next_segment = 0, .death = Death::kInDoubt, .fed = {2, 4}};
  incarnation.run_segments = 90;
  incarnation.leeway = 2;
  incarnation.serial = 77;
  incarnation.unsaved = {7, {1, 2}, 4, 0};
  incarnation.mark = {3, {4, 6}, ClockReading{Instant(9s), 8s, 2s, 0b10}};
  incarnation.mark->end = incarnation.previous;
  incarnation.mark->unanswered = {7, 0b101};
  incarnation.mark->holdup = {3, 1s, 2s, true, true};
  incarnation.mark->sealed_ahead = {2, 5};
  incarnation.mark->preview = {3,
                               {{1, Cause::kLoss}, {2, Cause::kNone}},
                               {{4, RangeSet({5, 6}), {{1, Cause::kRank}}}},
                               {77}};
  incarnation.mark->last_roll = Roll{0b110, RangeSet({1, 5})};
  EXPECT_EQ(std::get<Incarnation>(unseal(seal(incarnation))), incarnation);
}

TEST(Report, AnyChangedOrMissingByteIsRefused) {
  const Report whole = seal(eventful_batch());
  for (std::size_t at = 0; at < whole.bytes.size(); ++at) {
    Report changed = whole;
    changed.bytes[at] ^= 1;
    EXPECT_THROW(unseal(changed), BadInput);
    EXPECT_THROW(unseal({whole.key, whole.bytes.substr(0, at)}), BadInput);
  }
}

TEST(Report, BytesUnderAnotherKeyAreRefused) {
  Report report = seal(eventful_batch());
  ++report.key.segment;
  EXPECT_THROW(unseal(report), BadInput);
}

TEST(Report, AWellWrappedMessageWithAnImpossibleLayerIsRefused) {
  EXPECT_NO_THROW(unseal(wrap({}, "\x0a\x01\x70")));
  EXPECT_THROW(unseal(wrap({}, "\x0a\x01\x88")), BadInput);
}

}  // namespace
}  // namespace layercast
