#include <SQLiteCpp/SQLiteCpp.h>
#include <gmock/gmock.h>

#include "results/outcomes/outcome_reader.h"
#include "results/storage/damaged_files.h"
#include "support/stored_run.h"

namespace layercast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

// The second host lacked a slot of segment 1, so what that means rests on the tower's record.
class LostReports : public testing::Test {
 protected:
  LostReports() {
    for (Batch& batch : run.flawless_batches()) {
      if (batch.host == 1 && batch.segment == 1) batch.missing_slots = RangeSet({0, 1});
      reports.push_back(seal(batch));
    }
    for (std::uint32_t segment = 0; segment < 4; ++segment) {
      reports.push_back(seal(SendRecord{kRun, kFirstTowerWriter, 1, segment, RangeSet({0, 10})}));
    }
    run.store(reports);
  }

  void change(const std::string& sql) {
    SQLite::Database(run.directory().outcomes_file(), SQLite::OPEN_READWRITE).exec(sql);
  }

  // Which hosts have outcomes in segment 1.
  std::vector<bool> reported() {
    OutcomeReader reader(run.directory());
    const SegmentOutcomes outcomes = reader.read(1);
    damage = reader.damage();
    return {outcomes.at({0, 0}).has_value(), outcomes.at({1, 0}).has_value()};
  }

  static constexpr RunId kRun = 42;
  const std::string of_tower =
      " WHERE segment = 1 AND writer IN (SELECT number FROM writers WHERE host > 1)";
  StoredRun run;
  std::vector<Report> reports;
  Damage damage;
};

TEST_F(LostReports, ADamagedRecordOfATowerLeavesUnreportedWhatRestsOnIt) {
  EXPECT_THAT(reported(), ElementsAre(true, true));
  change("UPDATE reports SET bytes = zeroblob(20)" + of_tower);
  EXPECT_THAT(reported(), ElementsAre(true, false));
  EXPECT_EQ(damage.refused_reports, 1);

  run.store(reports, "collector-1");
  EXPECT_THAT(reported(), ElementsAre(true, true));
}

TEST_F(LostReports, SoDoesOneThatIsListedAndGone) {
  change("DELETE FROM reports" + of_tower);
  EXPECT_THAT(reported(), ElementsAre(true, false));
  EXPECT_THAT(damage.unreadable_stores, Not(IsEmpty()));
}

TEST_F(LostReports, SoDoesAReadingOfTheClock) {
  change("DELETE FROM reports; DELETE FROM writers");
  const Instant decoded(std::chrono::hours(1));
  reports.clear();
  for (Batch& batch : run.flawless_batches()) {
    if (batch.host == 1) batch.unconfirmed = {.boot = 5, .decoded_by = decoded};
    reports.push_back(seal(batch));
  }
  for (const std::uint32_t number : {0, 1}) {
    const Incarnation::Mark mark{.reading = ClockReading{decoded}, .boot = 4 + number};
    reports.push_back(seal(Incarnation{.run = kRun, .host = 1, .mark = mark, .number = number}));
  }
  run.store(reports);
  EXPECT_GT(OutcomeReader(run.directory()).read(1).at({1, 0}).value().layer, 0);

  change("DELETE FROM reports WHERE segment = " + std::to_string(kFirstReading + 1));
  EXPECT_THAT(reported(), ElementsAre(true, false));
}

TEST_F(LostReports, ASalvageThatWasCutShortDoesNotHideTheDamage) {
  change("UPDATE writers SET segments = x'ff' WHERE host > 1");
  change("DELETE FROM reports" + of_tower);
  EXPECT_THAT(reported(), ElementsAre(true, false));

  set_aside(run.directory().outcomes_file());
  run.store(std::vector<Report>{});
  EXPECT_THAT(reported(), ElementsAre(true, false));

  run.store(reports, "collector-1");
  EXPECT_THAT(reported(), ElementsAre(true, true));
}

TEST_F(LostReports, AnotherIncarnationsBatchDoesNotStandInForALostOne) {
  Batch overlapping = run.batch(0, 1, kNoLayer);
  overlapping.incarnation = 2;
  Report torn = seal(overlapping);
  torn.bytes.pop_back();
  run.store(std::vector{torn});
  EXPECT_FALSE(reported().at(0));
}

}  // namespace
}  // namespace layercast
