#include "live/receive/player_output.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "live/made_up_video.h"
#include "os/memory_file.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

TEST(PlayersOutput, APlayerThatPausesLosesWholeSegmentsAndPlaysOn) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  const Descriptor reading(ends[0]);
  const Descriptor writing(ends[1]);
  Loop loop;
  Complaints complaints;
  PlayerOutput output(loop, writing, "the pipe", 1s, 1s, complaints.complainer());
  std::size_t taken = 0;
  const auto write = [&](std::uint32_t segment) {
    taken += output.write(made_up_clip({.start = 2s + 1s * segment, .most_bytes = 20'000}), false);
  };
  for (std::uint32_t segment = 0; segment < 40; ++segment) write(segment);
  EXPECT_THAT(complaints.text, testing::HasSubstr("does not read"));

  BytePort player(loop, reading, "the pipe");
  Demuxer demuxer;
  std::size_t units = 0;
  const auto has_read_all = [&] {
    while (const std::optional<ByteView> bytes = player.read())
      units += only<MediaUnit>(demuxer.push(*bytes)).size();
    return output.has_written_all();
  };
  ASSERT_TRUE(loop.run_until(has_read_all, 1min));
  write(40);
  ASSERT_TRUE(loop.run_until(has_read_all, 1min));
  EXPECT_EQ(units, 30 * taken);
  EXPECT_THAT(units / 30, testing::AllOf(testing::Ge(14), testing::Lt(20)));
  EXPECT_EQ(demuxer.holes() + demuxer.stray_bytes(), 0);
}

TEST(PlayersOutput, TakesAllThatCameBeforeALongDeadline) {
  const MemoryFile file;
  const Descriptor writing(open(file.path().c_str(), O_WRONLY | O_CLOEXEC));
  Loop loop;
  Complaints complaints;
  PlayerOutput output(loop, writing, "the file", 1min, 20min, complaints.complainer());
  Clip paced = made_up_clip({});
  paced.units.back().pts = paced.units.back().dts = 59s;
  for (int segment = 0; segment <= 20; ++segment) EXPECT_TRUE(output.write(paced, segment == 0));
}

TEST(PlayersOutput, LeadsAPlayerInAtThePaceOfThePictures) {
  const MemoryFile file;
  const Descriptor writing(open(file.path().c_str(), O_WRONLY | O_CLOEXEC));
  Loop loop;
  Complaints complaints;
  PlayerOutput output(loop, writing, "the file", 1h, 1h, complaints.complainer());
  Clip clip = made_up_clip({.pictures = 3, .has_sound = false});
  clip.units.back().pts = clip.units.back().dts = 30min;
  const auto pictures = [&] {
    return only<MediaUnit>(Demuxer().push(as_bytes(read_file(file.path())))).size();
  };
  output.write(clip, true);
  output.write(made_up_clip({.pictures = 5, .has_sound = false}), false);
  ASSERT_TRUE(loop.run_until([&] { return pictures() >= 2; }, 1min));
  EXPECT_EQ(pictures(), 2);
  output.hurry();
  ASSERT_TRUE(loop.run_until([&] { return output.has_written_all(); }, 1min));
  EXPECT_EQ(pictures(), 8);
}

}  // namespace
}  // namespace layercast
