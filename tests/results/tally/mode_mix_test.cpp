#include "results/tally/mode_mix.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

TEST(ModeMix, WeighsEachModesLossByItsSlots) {
  const LossModel model{.modes = {{.extra = {0, 0.2}}, {.extra = {0.2, 0.6}}}};
  ModeMix mix;
  mix.add({.layers = {{.packets = 10, .mode = 0}, {.packets = 30, .mode = 1}}});
  EXPECT_DOUBLE_EQ(mix.mean_loss(model, 0), 0.15);
  EXPECT_DOUBLE_EQ(mix.mean_loss(model, 1), 0.5);
}

}  // namespace
}  // namespace layercast
