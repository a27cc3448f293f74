#include "cluster/feed/child_progress.h"

#include <gtest/gtest.h>

#include "support/test_cluster.h"

namespace layercast {
namespace {

TEST(ChildProgress, OutlastsTheParentAndNoWrongBitMakesItSayMore) {
  const TemporaryDirectory root;
  const Path disk = root / "node";
  make_directory(disk);
  Loop loop;
  ChildProgress progress(loop, disk);
  progress.note(6, 1, 50);
  progress.note(7, 2, 4);
  progress.note(7, 2, 3);
  progress.note(7, 9, 5);
  ASSERT_TRUE(loop.run_until([&] { return ChildProgress(loop, disk).of(7, 9) == 5; }, kPatience));
  EXPECT_EQ(ChildProgress(loop, disk).of(7, 2), 4);
  EXPECT_EQ(ChildProgress(loop, disk).of(7, 1), 0);

  const std::string whole = read_file(disk / "children");
  for (std::size_t at = 0; at < whole.size(); ++at) {
    std::string damaged = whole;
    damaged[at] ^= 2;
    write_file(disk / "children", damaged);
    const ChildProgress found(loop, disk);
    EXPECT_EQ(found.of(7, 2), at < whole.size() / 2 ? 0 : 4) << at;
    EXPECT_EQ(found.of(7, 9), at < whole.size() / 2 ? 5 : 0) << at;
  }
}

}  // namespace
}  // namespace layercast
