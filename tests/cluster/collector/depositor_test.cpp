#include "cluster/collector/depositor.h"

#include "cluster/collector/fixtures.h"
#include "core/base/random.h"
#include "results/outcomes/gaps.h"
#include "support/stored_run.h"

namespace layercast {
namespace {

Batch lacking_slots(std::uint32_t segment) {
  Batch batch = batch_of(segment);
  batch.missing_slots = RangeSet({0, 1});
  return batch;
}

TEST(BadNews, IsWhatTheRadioDidNotDo) {
  EXPECT_FALSE(is_bad_news(batch_of(0)));
  EXPECT_TRUE(is_bad_news(lacking_slots(0)));
  EXPECT_TRUE(is_bad_news({.outcomes = {{0, Cause::kMissed}}}));
  EXPECT_TRUE(is_bad_news({.outcomes = {{0, Cause::kFailed}}}));
  EXPECT_FALSE(is_bad_news({.outcomes = {{0, Cause::kMissed, Absence::kPaused}}}));
}

TEST_F(Collectors, BadNewsThatOpenLinksDoNotAcknowledgeGoesToTheStoreAlone) {
  std::vector<std::unique_ptr<Link>> unanswered;
  TestNode first(cluster, name(0));
  TestNode second(cluster, name(1));
  const auto keep = [&](std::unique_ptr<Link> link) { unanswered.push_back(std::move(link)); };
  const std::array services{first.context.network.serve(kGiveService, keep),
                            second.context.network.serve(kGiveService, keep)};
  RunningReporter host(cluster, "host-1");
  host.reporter->begin(kRun, 0);
  EXPECT_TRUE(eventually([&] { return unanswered.size() == 2 && host.reporter->is_linked(); }));
  host.report({0, 2});
  host.reporter->report(lacking_slots(2));
  for (std::size_t index = 0; index < kStores; ++index) {
    const Path file = cluster.root / depot_name(index) / kReportsFile;
    EXPECT_TRUE(eventually([&] { return on_disk(file) == 1; }));
  }
  unanswered.clear();
}

// No collector runs, and no feed parent hears the host. Its disk then forgets all since some
// segment, as one does that hung and lost power, and the only depot in reach restarts too.
class LostDisks : public Collectors, public testing::WithParamInterface<std::uint64_t> {};

TEST_P(LostDisks, NoSegmentWithBadNewsPassesForDown) {
  constexpr std::uint32_t kSegments = 20;
  Random random(Stream::kSpareRelays, {4, GetParam()});
  const std::uint32_t hung_at = random.below(6);
  const std::uint32_t died_at = hung_at + 1 + random.below(6);
  const std::size_t in_reach = random.below(kStores);
  for (auto& depot : depots) depot.reset();
  start_depot(in_reach);

  const Path disk = spool_file().parent_path();
  const Path old_disk = cluster.root / "old-disk";
  RangeSet bad;
  {
    RunningReporter host(cluster, "host-1");
    host.reporter->begin(kRun, 0);
    host.report({0, hung_at});
    ASSERT_TRUE(eventually([&] {
      return on_disk(spool_file()) == hung_at + 1 && exists(disk / kProgressFile) &&
             read_file(disk / kProgressFile).find_first_not_of('\0') != std::string::npos;
    }));
    copy(disk, old_disk);
    for (std::uint32_t segment = hung_at; segment < died_at; ++segment) {
      if (segment + 1 == died_at || random.below(2) == 0) bad.add(Range::only(segment));
      host.reporter->report(bad.contains(segment) ? lacking_slots(segment) : batch_of(segment));
    }
    const Path deposits = cluster.root / depot_name(in_reach) / kReportsFile;
    ASSERT_TRUE(eventually([&] { return on_disk(deposits) == bad.count(); }));
  }
  for (auto& depot : depots) depot.reset();
  remove_all(disk);
  rename(old_disk, disk);

  for (std::size_t index = 0; index < kStores; ++index) start_depot(index);
  start_all();
  RunningReporter host(cluster, "host-1");
  host.reporter->begin(kRun, kSegments, 0, 1);
  const RunningMirror operators(cluster);
  ASSERT_TRUE(acknowledged(host));
  ASSERT_TRUE(eventually([&] { return operators.mirror.has_all(); }));

  const RunSettings settings = two_hosts(8, kSegments);
  const std::vector<Incarnation> records = records_in(operators.folder / "outcomes.db");
  const Gaps gaps = find_gaps(settings, operators.mirror.holdings(), records).front();
  EXPECT_TRUE(gaps.down.shared_with(bad).empty());
  EXPECT_TRUE(gaps.unreported.shared_with(bad).empty());
  EXPECT_TRUE(gaps.down.shared_with(RangeSet({0, died_at})).empty());
}

INSTANTIATE_TEST_SUITE_P(Drawn, LostDisks, testing::Range<std::uint64_t>(0, 6));

}  // namespace
}  // namespace layercast
