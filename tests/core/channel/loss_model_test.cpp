#include "core/channel/loss_model.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

TEST(LossModel, WithoutBurstsKeepsTheMeanLossAndTheCorruption) {
  const LossModel plain = without_bursts({.process = GilbertElliott{0.002, 0.004, 0.05, 0.5},
                                          .corrupt = 1e-5,
                                          .cell_fades = SharedFades{0.5, 100}});
  EXPECT_NEAR(std::get<IndependentLoss>(plain.process).loss.worst, 0.6, 1e-12);
  EXPECT_FALSE(plain.cell_fades);
  EXPECT_EQ(plain.corrupt, 1e-5);
}

TEST(LossModel, WithoutBurstsKeepsEachModesMeanLoss) {
  const TraceReplay trace{{std::make_shared<LossTrace>(std::vector<std::uint8_t>{1, 1, 1, 0})}, 10};
  for (const ModeLoss& fast : {ModeLoss{{0.3, 0.9}}, ModeLoss{.trace = trace}}) {
    const LossModel model{.process = TimedBursts{{0.1, 0.2}, 50}, .modes = {{}, fast}};
    for (const std::size_t mode : {0, 1}) {
      const LossModel plain = in_mode(without_bursts(model), mode);
      EXPECT_TRUE(std::holds_alternative<IndependentLoss>(plain.process));
      EXPECT_NEAR(mean_loss(plain, 1), mean_loss(in_mode(model, mode), 1), 1e-12);
    }
  }
}

}  // namespace
}  // namespace layercast
