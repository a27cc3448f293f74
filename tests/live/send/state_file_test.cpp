#include "live/send/state_file.h"

#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace layercast {
namespace {

const SenderState kState{
    {1, 2, 3}, "{\n}\n", UsedSegment{41, ~std::uint64_t{0}, 1'800'000'000'000}};

TEST(SendersState, IsKeptForItsOwnerAlone) {
  const TemporaryDirectory directory;
  {
    const StateFile file(directory / "state");
    EXPECT_EQ(file.found(), std::nullopt);
    file.save(kState);
  }
  EXPECT_EQ(StateFile(directory / "state").found(), kState);
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(directory / "state").permissions(),
            perms::owner_read | perms::owner_write);
}

TEST(SendersState, HasOneSenderByAnyName) {
  const TemporaryDirectory directory;
  const StateFile file(directory / "state");
  EXPECT_THROW(StateFile(directory / "state"), MachineFailure);
  file.save(kState);
  std::filesystem::create_symlink(directory / "state", directory / "link");
  EXPECT_THROW(StateFile(directory / "link"), MachineFailure);
}

TEST(SendersState, IsNeverReadWrong) {
  const std::string text = sender_state_text(kState);
  for (std::size_t at = 0; at + 1 < text.size(); ++at) {
    std::string flipped = text;
    flipped[at] ^= 1;
    EXPECT_EQ(parse_sender_state(flipped), std::nullopt);
    EXPECT_EQ(parse_sender_state(text.substr(0, at)), std::nullopt);
  }
  const TemporaryDirectory directory;
  write_file(directory / "state", "");
  EXPECT_THROW(StateFile(directory / "state"), BadInput);
}

}  // namespace
}  // namespace layercast
