#include "core/scenario/packed_numbers.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace layercast {
namespace {

TEST(PackedNumbers, ComeBackExactly) {
  Random random(Stream::kPlanSearch, {1});
  std::vector<double> numbers{0, 1e-300, 5e-324};
  for (int i = 0; i < 1000; ++i)
    numbers.insert(numbers.end(), 1 + i % 3, 200 * random.uniform() - 100);
  EXPECT_EQ(unpack_numbers(pack_numbers(numbers), numbers.size()), numbers);
  EXPECT_EQ(pack_numbers(std::vector{15.25, 15.25, -3.0}), "15.25,,-3,");
}

TEST(PackedNumbers, AreRefusedIfDamagedOrTooMany) {
  for (const char* text :
       {"", ",", "1", "1,2", "1x,", "1,x,", "nan,", "1,inf,", "1,1e999,", "1,,,,"})
    EXPECT_EQ(unpack_numbers(text, 3), std::nullopt) << text;
}

}  // namespace
}  // namespace layercast
