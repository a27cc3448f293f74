// Video is made up frame by frame, counted in rows, and must come back with its outage.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "core/channel/loss_trace.h"
#include "core/scenario/tables/table.h"

namespace layercast {
namespace {

struct ReadCounts {
  double longest_outage_ms, mean_loss;
};

ReadCounts read(const std::vector<RowCounts>& rows, double interval_ms = 1000,
                std::optional<double> slowest_rate = {}) {
  std::string text = "sent,lost\n";
  for (const auto& [sent, lost] : rows) text += fmt::format("{},{}\n", sent, lost);
  std::vector<std::string> notes;
  const TraceFile file =
      read_trace_table({text, "walk.csv", notes}, {.format = TraceFormat::kCounts,
                                                   .interval_ms = interval_ms,
                                                   .slowest_rate = slowest_rate,
                                                   .even_rows = !slowest_rate});
  const LossTrace replay(file.lost);
  return {file.intervals * interval_ms * replay.longest_outage() / replay.packets(),
          replay.mean_loss()};
}

// A frame goes every 20 ms. The outage begins just after the first frame of row 20.
ReadCounts read_video(int row_ms, int outage_ms, const auto& packets_at,
                      std::optional<double> slowest_rate) {
  std::vector<RowCounts> rows(40);
  for (int ms = 0; ms < 40 * row_ms; ms += 20) {
    const int packets = packets_at(ms);
    rows[ms / row_ms].sent += packets;
    if (ms > 20 * row_ms && ms <= 20 * row_ms + outage_ms) rows[ms / row_ms].lost += packets;
  }
  return read(rows, row_ms, slowest_rate);
}

TEST(SlowPace, KeyFramesShortenNoOutage) {
  for (const int row_ms : {500, 1000, 2000, 5000}) {
    for (const int key_ms : {1000, 2000, 10'000}) {
      for (const int key_frame : {0, 30, 100, 600}) {
        // Counts cannot show a key frame that every row has.
        const auto slowest_rate =
            key_ms <= row_ms && key_frame > 0 ? std::optional(150.0) : std::nullopt;
        for (const int outage_ms : {100, 400, 900}) {
          const ReadCounts walk = read_video(
              row_ms, outage_ms, [&](int ms) { return 3 + key_frame * (ms % key_ms == 0); },
              slowest_rate);
          EXPECT_NEAR(walk.longest_outage_ms, outage_ms, 10)
              << key_frame << " every " << key_ms << " in rows of " << row_ms;
        }
      }
    }
  }
}

TEST(SlowPace, LongerPollsAmongShortOnesShortenNoOutage) {
  for (const int every : {2, 4, 20}) {
    for (const int seconds : {2, 3, 5}) {
      std::vector<RowCounts> rows(60, {100, 0});
      for (int row = 0; row < 60; row += every) rows[row].sent *= seconds;
      rows[20].lost = 40;
      EXPECT_GE(read(rows, 1000.0 * (every - 1 + seconds) / every).longest_outage_ms, 400)
          << seconds << " s in every " << every;
    }
  }
}

TEST(SlowPace, RoundedCountsOfASteadySenderAreNotStretched) {
  std::vector<RowCounts> rows(60);
  for (int row = 0; row < 60; ++row) rows[row] = {199 + row % 3, row == 32 ? 80 : 0};
  EXPECT_DOUBLE_EQ(read(rows).longest_outage_ms, 400);
}

TEST(SlowPace, LossThatEveryRowHasIsNotStretched) {
  std::vector<RowCounts> rows(60);
  for (int row = 0; row < 60; ++row) rows[row] = {190 + 10 * (row % 3), 19 + row % 3};
  EXPECT_DOUBLE_EQ(read(rows).mean_loss, 0.1);
}

TEST(SlowPace, TheSlowestRateHoldsThroughALongStretchOfSlowerPolls) {
  for (const int lost : {40, 150, 200}) {
    std::vector<RowCounts> rows(250, {100, 0});
    for (int row = 100; row < 150; ++row) rows[row].sent = 200;
    rows[125].lost = lost;
    EXPECT_NEAR(read(rows, 1200, 100).longest_outage_ms, 10 * lost, 10);
  }
}

}  // namespace
}  // namespace layercast
