#include "results/tally/mode_mix.h"

#include <gtest/gtest.h>

#include "core/channel/radio/propagation.h"

namespace layercast {
namespace {

TEST(ModeMix, WeighsEachModesLossByItsSlots) {
  const LossModel model{.modes = {{.extra = {0, 0.2}}, {.extra = {0.2, 0.6}}}};
  ModeMix mix;
  mix.add({.layers = {{.packets = 10, .mode = 0}, {.packets = 30, .mode = 1}}});
  EXPECT_DOUBLE_EQ(mix.mean_loss(model, 0), 0.15);
  EXPECT_DOUBLE_EQ(mix.mean_loss(model, 1), 0.5);
}

TEST(ModeMix, CountsWhatASeatsSinrLosesInEachMode) {
  LossModel model;
  model.radio = RadioLink{std::make_shared<const SeatMap>(SeatMap{.sinr_db = {10}}),
                          std::make_shared<const Propagation>(std::nullopt, SlowDrift()),
                          {0, 20}};
  ModeMix mix;
  mix.add({.layers = {{.packets = 10, .mode = 0}, {.packets = 30, .mode = 1}}});
  EXPECT_NEAR(mix.mean_loss(model, 0), 0.75, 1e-6);
}

}  // namespace
}  // namespace layercast
