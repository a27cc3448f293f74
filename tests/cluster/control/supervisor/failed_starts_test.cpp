#include "cluster/control/supervisor/failed_starts.h"

#include <gtest/gtest.h>

#include "cluster/collector/progress_record.h"
#include "support/temporary_directory.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

class FailedStartsTest : public testing::Test {
 protected:
  void make_progress(Duration from_now) const {
    write_file(data / kProgressFile, "");
    last_write_time(data / kProgressFile, std::chrono::file_clock::now() + from_now);
  }

  void fail_for_a_second() {
    starts.note_try(Instant(1s));
    starts.note_failure(Instant(2s));
  }

  const TemporaryDirectory folder;
  const Path data = folder / ".";
  FailedStarts starts{data};
};

TEST_F(FailedStartsTest, CountTheWaitsBetweenThemButNoTimeAfterAKill) {
  make_progress(-1min);
  fail_for_a_second();
  starts.note_try(Instant(3s));
  starts.note_kill();
  starts.note_try(Instant(60s));
  EXPECT_EQ(starts.since(), Instant(1s));
  EXPECT_EQ(starts.length(), 2s);
}

TEST_F(FailedStartsTest, EndOnceTheNodeHasRunAndNotWhenItsDiskComesBack) {
  fail_for_a_second();
  make_progress(-1min);
  starts.note_try(Instant(3s));
  EXPECT_EQ(starts.length(), 2s);
  make_progress(1min);
  starts.note_failure(Instant(60s));
  starts.note_try(Instant(61s));
  EXPECT_EQ(starts.length(), 0s);
}

TEST_F(FailedStartsTest, AddUpOverRebootsUntilTheNodeHasRun) {
  make_progress(-1min);
  for (const Duration all : {1s, 2s}) {
    FailedStarts process(data);
    process.note_try(Instant(1s));
    process.note_failure(Instant(2s));
    process.leave_word();
    const std::string word = read_file(data / "failed-starts");
    write_file(data / "failed-starts", word.substr(0, word.rfind(' ')) + " 7\n");
    EXPECT_EQ(FailedStarts(data).before_reboot(), all);
    EXPECT_EQ(FailedStarts(data).length(), 0s);
  }
  make_progress(0s);
  EXPECT_EQ(FailedStarts(data).before_reboot(), 0s);
}

TEST_F(FailedStartsTest, AreLeftForTheNextProcessUntilThen) {
  make_progress(-1min);
  fail_for_a_second();
  starts.leave_word();
  EXPECT_EQ(FailedStarts(data).length(), 1s);
  make_progress(0s);
  EXPECT_EQ(FailedStarts(data).length(), 0s);
}

TEST_F(FailedStartsTest, CountALongWaitOnlyIfTheNextTryFailsToo) {
  make_progress(-1min);
  const Instant now = BootClock::now();
  starts.note_try(now - 11s);
  starts.note_failure(now - 10s);
  starts.leave_word();
  FailedStarts next(data);
  const Instant tried = BootClock::now();
  next.note_try(tried);
  EXPECT_LE(next.length(), 1s + (tried - now));
  next.note_failure(tried);
  EXPECT_EQ(next.length(), 11s + (tried - now));
}

TEST_F(FailedStartsTest, AreLeftInMemoryIfTheDirectoryRefusesThem) {
  make_progress(-1min);
  create_directory(data / "failed-starts");
  fail_for_a_second();
  starts.leave_word();
  EXPECT_EQ(FailedStarts(data).length(), 1s);
  make_progress(0s);
  EXPECT_EQ(FailedStarts(data).length(), 0s);
}

TEST_F(FailedStartsTest, CountACrashOnlyBeforeTheNodeHasRun) {
  make_progress(-1min);
  starts.note_try(BootClock::now() - 1s);
  const std::function<void()> crash = starts.last_words();
  EXPECT_EQ(FailedStarts(data).length(), 0s);
  crash();
  EXPECT_GE(FailedStarts(data).length(), 1s);
  make_progress(0s);
  crash();
  EXPECT_EQ(FailedStarts(data).length(), 0s);
}

TEST_F(FailedStartsTest, GoWithTheDiskOnceAStartHasHadIt) {
  fail_for_a_second();
  starts.leave_word();
  FailedStarts(data).move_word_to_disk();
  EXPECT_EQ(FailedStarts(data).length(), 1s);
  remove(data / "failed-starts");
  EXPECT_EQ(FailedStarts(data).length(), 0s);
}

}  // namespace
}  // namespace layercast
