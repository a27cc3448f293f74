#include <SQLiteCpp/SQLiteCpp.h>

#include "cluster/collector/fixtures.h"

namespace layercast {
namespace {

// While it lives, whoever writes to the database waits.
class HangingDisk {
 public:
  explicit HangingDisk(const Path& file) : database_(file, SQLite::OPEN_READWRITE, 30'000) {
    database_.exec("BEGIN IMMEDIATE");
  }

 private:
  SQLite::Database database_;
};

TEST_F(Collectors, ReportsInMemoryPassOlderOnesBehindADiskThatHangs) {
  constexpr std::uint32_t kOlder = 300;  // More than one delivery takes.
  RunningReporter host(cluster, "host-1");
  host.reporter->begin(kRun, 0);
  host.report({0, kOlder});
  ASSERT_TRUE(eventually([&] { return on_disk(spool_file()) == kOlder + 1; }));
  const auto has_arrived = [&](std::uint32_t segment) {
    return on_disk(file_of(0)) > 0 && !ReportStore(file_of(0), ReportStore::Access::kReadOnly)
                                           .of_segment(kRun, segment)
                                           .empty();
  };
  {
    const HangingDisk hanging(spool_file());
    host.report({kOlder, kOlder + 1});
    ASSERT_TRUE(eventually([&] { return host.reporter->is_bypassing(); }));
    start(0);
    ASSERT_TRUE(eventually([&] { return has_arrived(kOlder); }));
    host.report({kOlder + 1, kOlder + 2});
    ASSERT_TRUE(eventually([&] { return has_arrived(kOlder + 1); }));
    EXPECT_LT(on_disk(spool_file()), kOlder + 2);
  }
  EXPECT_TRUE(eventually([&] { return on_disk(file_of(0)) == kOlder + 3; }));
}

TEST_F(Collectors, AHostsRecordMovesOnWhileItsDiskHangs) {
  RunningReporter host(cluster, "host-1");
  host.reporter->begin(kRun, 0);
  ASSERT_TRUE(
      eventually([&] { return on_disk(spool_file()) == 1 && !host.reporter->is_bypassing(); }));
  const HangingDisk hanging(spool_file());
  host.report({0, 5});
  ASSERT_TRUE(eventually([&] { return host.reporter->is_bypassing(); }));
  EXPECT_EQ(host.reporter->next_segment(kRun), 5);
}

}  // namespace
}  // namespace layercast
