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

TEST(RunDirectory, ARunOfEachEarlierReleaseSurvivesItsUpgrade) {
  for (const char* name : {"0.2.0/written-off", "0.3.0/absences", "0.4.0/absences",
                           "0.5.0/absences", "0.6.0/absences"}) {
    SCOPED_TRACE(name);
    const TemporaryDirectory directory;
    const Path copy = directory.path() / "run";
    std::filesystem::copy(Path(LAYERCAST_EXAMPLES) / "../tests/compat" / name, copy);
    const std::string settings = read_file(copy / "run.json");
    RunDirectory before = RunDirectory::open(copy);
    const auto contents = [](const RunDirectory& run) {
      return std::tuple(run.log().events.size(), run.written_off(), run.verified_plans());
    };
    const auto had = contents(before);
    before.upgrade();
    EXPECT_NE(read_file(copy / "run.json"), settings);
    EXPECT_EQ(contents(RunDirectory::open(copy)), had);
  }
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

TEST(RunDirectory, AStartThatWasCutShortLeavesThePathFree) {
  const TemporaryDirectory directory;
  const Path path = RunDirectory::create(directory / "run", two_hosts()).path();
  rename(path / "run.json", path / "run.json.draft");
  EXPECT_FALSE(RunDirectory::holds_run(path));
  EXPECT_NO_THROW(RunDirectory::create(path, two_hosts()));

  remove(path / "run.json");
  EXPECT_THROW(RunDirectory::create(path, two_hosts()), BadInput);
}

TEST(RunDirectory, LeavesFilesAloneThatSQLiteWouldTakeForItsOwn) {
  for (const char* name : {"plans.db-wal", "outcomes.db-shm", "outcomes.db-journal"}) {
    const TemporaryDirectory directory;
    write_file(directory / name, "a user's");
    EXPECT_THROW(RunDirectory::create(directory.path(), two_hosts()), BadInput);
    EXPECT_EQ(read_file(directory / name), "a user's");
  }
}

TEST(RunDirectory, WriteOffsThatComeAtOnceAreAllKept) {
  StoredRun stored;
  const Path path = stored.directory().path();
  std::vector<std::future<void>> writers;
  for (std::uint32_t host = 0; host < 16; ++host) {
    writers.push_back(std::async(std::launch::async,
                                 [&path, host] { RunDirectory::open(path).write_off({host}); }));
  }
  for (std::future<void>& writer : writers) writer.get();
  EXPECT_EQ(stored.directory().written_off().size(), 16);
}

TEST(RunDirectory, WritesNothingOnceAnotherRunHasItsPath) {
  StoredRun stored;
  RunDirectory& first = stored.directory();
  remove_all(first.path());
  RunSettings settings = two_hosts();
  ++settings.id;
  const RunDirectory second = RunDirectory::create(first.path(), settings);

  EXPECT_THROW(first.write_log({.node_restarts = 1}), MachineFailure);
  EXPECT_THROW(first.page_file(), MachineFailure);
  EXPECT_EQ(second.log(), RunLog());
}

TEST(RunDirectory, DamagedPlansAreBadInputUntilTheyAreSalvaged) {
  const auto flip = [](std::string bytes) {
    return bytes.replace(bytes.rfind("LPLN") + 30, 1, "?");
  };
  const auto behead = [](std::string bytes) { return bytes.replace(0, 1, "?"); };
  const auto hide = [](std::string bytes) { return bytes.replace(4096 + 4, 1, "\1"); };
  for (const auto& damage : {+flip, +behead, +hide}) {
    const TemporaryDirectory directory;
    const StoredRun model;
    const std::vector plans{model.plan(0), model.plan(1), model.plan(2)};
    RunDirectory::create(directory / "run", two_hosts()).add_plans(plans);
    const Path file = directory / "run/plans.db";
    write_file(file, damage(read_file(file)));

    RunDirectory run = RunDirectory::open(directory / "run");
    EXPECT_THROW(for (const Plan& plan : plans) run.plan(plan.segment), BadInput);
    EXPECT_EQ(run.verified_plans(), std::nullopt);
    run.salvage_plans();
    EXPECT_GE(run.verified_plans().value().count(), 2);
    run.add_plans(plans);
    EXPECT_EQ(run.verified_plans(), RangeSet({0, 3}));
  }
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
