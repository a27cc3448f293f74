#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <cmath>
#include <set>

#include "core/base/portable_math.h"
#include "core/base/random.h"
#include "core/base/ranges.h"
#include "support/temporary_directory.h"

namespace layercast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Random, DiffersWithEveryKeyAndStream) {
  const std::set<std::uint64_t> firsts{
      Random(Stream::kLosses, {1, 2}).next(), Random(Stream::kLosses, {2, 1}).next(),
      Random(Stream::kLosses, {1, 2, 0}).next(), Random(Stream::kCorruption, {1, 2}).next()};
  EXPECT_EQ(firsts.size(), 4);
}

TEST(PortableMath, AgreesWithTheLibrary) {
  Random random(Stream::kLosses, {1});
  for (int trial = 0; trial < 10000; ++trial) {
    const double x = (random.uniform() - 0.5) * (trial % 2 == 0 ? 1200 : 2);
    const double y = std::exp(x);
    ASSERT_NEAR(portable_exp(x) / y, 1, 1e-15) << x;
    ASSERT_NEAR(portable_log(y) / std::log(y), 1, 1e-15) << y;
  }
  EXPECT_EQ(portable_exp(0), 1);
  EXPECT_EQ(portable_exp(-INFINITY), 0);
  EXPECT_EQ(portable_log(1), 0);
  EXPECT_EQ(portable_log(0), -INFINITY);
}

TEST(RangeSet, BehavesLikeASetOfNumbers) {
  Random random(Stream::kLosses, {2});
  RangeSet ranges;
  std::set<std::uint64_t> numbers;
  for (int step = 0; step < 2000; ++step) {
    const std::uint64_t begin = random.below(60);
    const Range range{begin, begin + random.below(9)};
    const bool adding = random.below(2) == 0;
    adding ? ranges.add(range) : ranges.remove(range);
    for (std::uint64_t number = range.begin; number < range.end; ++number) {
      adding ? void(numbers.insert(number)) : void(numbers.erase(number));
    }
    RangeSet rebuilt;
    for (const std::uint64_t number : numbers) rebuilt.add({number, number + 1});
    ASSERT_EQ(ranges, rebuilt);
    ASSERT_EQ(ranges.count(), numbers.size());
    for (std::uint64_t n = 0; n < 70; ++n) ASSERT_EQ(ranges.contains(n), numbers.contains(n));
  }
}

TEST(Files, AreReplacedWholeAndKeepTheirReaders) {
  const TemporaryDirectory directory;
  make_directory(directory / "a/b/");
  const Path file = directory / "a/b/key";
  write_file(file, "a longer first version");
  write_file(file, "second", Readers::kOwnerOnly);
  EXPECT_EQ(read_file(file), "second");
  EXPECT_EQ(static_cast<int>(std::filesystem::status(file).permissions()), S_IRUSR | S_IWUSR);
}

TEST(Files, NameTheCauseOfAFailure) {
  const TemporaryDirectory directory;
  EXPECT_THAT([&] { read_file(directory / "none"); },
              ThrowsMessage<BadInput>(HasSubstr("No such file")));
  EXPECT_THAT([&] { read_file("/dev/zero", 100); }, ThrowsMessage<BadInput>(HasSubstr("limit")));
  EXPECT_THROW(write_file(directory / "none/file", ""), MachineFailure);
}

}  // namespace
}  // namespace layercast
