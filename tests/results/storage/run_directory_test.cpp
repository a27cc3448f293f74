#include "results/storage/run_directory.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <future>

#include "support/stored_run.h"

namespace layercast {
namespace {

TEST(RunDirectory, KeepsSettingsPlansLogAndWriteOffsForALaterReader) {
  StoredRun stored;
  stored.directory().write_log({{{1.5, "tower-1", "kill", 2}}, 1, 31.2, "avx2"});
  stored.directory().write_off({1});
  stored.directory().write_off({0});

  const RunDirectory run = RunDirectory::open(stored.directory().path());
  EXPECT_EQ(serialize(run.settings()), serialize(two_hosts()));
  EXPECT_EQ(run.plan(3), stored.plan(3));
  EXPECT_EQ(run.plan(4), std::nullopt);
  EXPECT_EQ(run.log().events.at(0).node, "tower-1");
  EXPECT_EQ(run.log().cpu_seconds, 31.2);
  EXPECT_THAT(run.written_off(), testing::ElementsAre(0, 1));
}

TEST(RunDirectory, ASegmentKeepsItsFirstPlan) {
  StoredRun stored;
  Plan second = stored.plan(0);
  ++second.seed;
  stored.directory().add_plans({&second, 1});
  EXPECT_EQ(stored.directory().plan(0), stored.plan(0));
}

TEST(RunDirectory, APlanOfAnotherRunIsRefused) {
  StoredRun stored;
  Plan stray = stored.plan(4);
  ++stray.run;
  stored.directory().add_plans({&stray, 1});
  EXPECT_THROW(stored.directory().plan(4), BadInput);
}

TEST(RunDirectory, OfManyThatRaceForOnePathExactlyOneGetsIt) {
  const TemporaryDirectory directory;
  std::vector<std::future<RunId>> racers;
  for (RunId id = 1; id <= 8; ++id) {
    racers.push_back(std::async(std::launch::async, [&directory, id]() -> RunId {
      RunSettings settings = two_hosts();
      settings.id = id;
      try {
        return RunDirectory::create(directory / "a/run", settings).settings().id;
      } catch (const BadInput&) {
        return 0;
      }
    }));
  }
  std::vector<RunId> winners;
  for (std::future<RunId>& racer : racers) {
    if (const RunId id = racer.get()) winners.push_back(id);
  }
  EXPECT_THAT(winners, testing::ElementsAre(RunDirectory::open(directory / "a/run").settings().id));
}

TEST(RunDirectory, RefusesWhatIsNoRunOrANewerOrDamagedOne) {
  StoredRun stored;
  const Path path = stored.directory().path();
  EXPECT_THROW(RunDirectory::open(path.parent_path()), BadInput);
  EXPECT_THROW(RunDirectory::refuse_if_taken(path / "run.json"), BadInput);

  for (const char* log : {R"({"format": 2})", R"({"format": 1, "events": 3})", "{"}) {
    write_file(path / "log.json", log);
    EXPECT_THROW(stored.directory().log(), BadInput) << log;
  }
}

}  // namespace
}  // namespace layercast
