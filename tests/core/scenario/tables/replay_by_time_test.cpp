// A walk is made up in time, logged as some tool would, and must come back with its outages.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>

#include "core/base/error.h"
#include "core/base/random.h"
#include "core/channel/loss_trace.h"
#include "core/scenario/tables/table.h"

namespace layercast {
namespace {

using testing::HasSubstr;

struct ReadWalk {
  std::string refusal;
  RowCounts counts;
  double seconds = 0;
  double longest_outage_ms = 0;
  double mean_loss = 0;
};

ReadWalk read(const std::string& text, TraceOptions options) {
  std::vector<std::string> notes;
  try {
    options.even_rows = true;
    const TraceFile file = read_trace_table({text, "walk.csv", notes}, options);
    const LossTrace replay(file.lost);
    const double ms = file.intervals * options.interval_ms;
    return {"", file.counts, ms / 1000, ms * replay.longest_outage() / replay.packets(),
            replay.mean_loss()};
  } catch (const BadInput& error) {
    return {error.what()};
  }
}

const TraceOptions kNumbers{.column = "seq", .interval_ms = 20};
const TraceOptions kFlags{.format = TraceFormat::kOneIsLost, .column = "lost", .interval_ms = 20};
const TraceOptions kCounts{.format = TraceFormat::kCounts,
                           .interval_ms = 1000,
                           .counts = {{"sent", "sent"}, {"lost", "lost"}}};

TraceOptions with_skips(TraceOptions options) {
  options.skips = "time";
  return options;
}

TraceOptions where(TraceOptions options, const std::string& column, const std::string& value) {
  options.where[column] = value;
  return options;
}

// `line` gives no text for a row that was not written.
std::string table(const std::string& headings, int rows, const auto& line) {
  std::string text = headings + "\n";
  for (int row = 0; row < rows; ++row) {
    if (const std::string cells = line(row); !cells.empty()) text += cells + "\n";
  }
  return text;
}

TEST(ReplayByTime, ARowOfCountsLosesItsShareOfItsOwnTimeAtAnyRate) {
  for (const int rate : {20, 100, 300, 400, 1000}) {
    for (const int rows : {1, 5, 100, 300}) {
      if (rate > 400 && rows < 100) continue;
      const ReadWalk walk =
          read(table("sent,lost", 400,
                     [&](int row) {
                       return fmt::format("{},{}", row >= 50 && row < 50 + rows ? rate : 400,
                                          row == 50 + rows / 2 ? rate * 4 / 10 : 0);
                     }),
               kCounts);
      EXPECT_NEAR(walk.longest_outage_ms, 400, 10) << rate << " for " << rows << walk.refusal;
      EXPECT_NEAR(walk.seconds, 400, 1e-6);
      EXPECT_EQ(walk.counts.lost, rate * 4 / 10);
    }
  }
}

TEST(ReplayByTime, AnOutageKeepsItsLengthHoweverLateItsLossesAreCounted) {
  Random random(Stream::kLosses, {7});
  for (int trial = 0; trial < 200; ++trial) {
    const int begin = 2000 + static_cast<int>(100 * random.uniform());
    const int end = begin + 20 + static_cast<int>(600 * random.uniform());
    const auto highest = [&](int row) {
      return 100 * row > begin && 100 * row <= end ? begin : 100 * row;
    };
    const bool writes_silence = trial % 2 == 0;
    const ReadWalk walk =
        read(table("sent,lost", 60,
                   [&](int row) {
                     const int sent = highest(row + 1) - highest(row);
                     const bool counts_it = highest(row) <= begin && highest(row + 1) > end;
                     return sent > 0 || writes_silence
                                ? fmt::format("{},{}", sent, counts_it * (end - begin))
                                : "";
                   }),
             kCounts);
    EXPECT_NEAR(walk.longest_outage_ms, 10 * (end - begin), 1.1 * (end - begin))
        << begin << " to " << end << walk.refusal;
    EXPECT_EQ(walk.counts.lost, end - begin) << begin << " to " << end;
  }
}

TEST(ReplayByTime, ASilenceWhereTheRateChangesLastsItsRows) {
  for (const auto& rates : {std::pair(100, 500), {500, 100}}) {
    const ReadWalk walk = read(
        table("sent,lost", 100,
              [&](int row) {
                return fmt::format("{},0", row < 50 ? rates.first : row < 53 ? 0 : rates.second);
              }),
        kCounts);
    EXPECT_NEAR(walk.longest_outage_ms, 3000, 10) << walk.refusal;
  }
}

TEST(ReplayByTime, ScatteredCountsLoseAsMuchInTheShortestOutages) {
  TraceOptions mildest = kCounts;
  mildest.scatters_losses = true;
  const ReadWalk walk = read(table("sent,lost", 50, [](int) { return "100,10"; }), mildest);
  EXPECT_DOUBLE_EQ(walk.longest_outage_ms, 10);
  EXPECT_DOUBLE_EQ(walk.mean_loss, 0.1);
}

TEST(ReplayByTime, NumbersSayWhatIsLostHoweverUnevenlyVideoIsSent) {
  Random random(Stream::kLosses, {7});
  for (const double frames_a_second : {5, 30, 60}) {
    for (const int key_frame : {0, 60}) {
      std::string text = "time,seq\n";
      RowCounts truth;
      for (int frame = 0; frame < 900; ++frame) {
        const int packets =
            1 + static_cast<int>(8 * random.uniform()) + key_frame * (frame % 50 == 0);
        for (int packet = 0; packet < packets; ++packet, ++truth.sent) {
          const bool is_lost = frame % 899 > 0 && random.uniform() < 0.02;
          truth.lost += is_lost;
          if (!is_lost)
            text += fmt::format("{:.6f},{}\n", frame / frames_a_second + packet * 2e-4, truth.sent);
        }
      }
      for (TraceOptions options : {kNumbers, with_skips(kNumbers)}) {
        options.interval_ms = 900'000 / frames_a_second / truth.sent;
        const ReadWalk walk = read(text, options);
        EXPECT_EQ(walk.counts.lost, truth.lost) << frames_a_second << walk.refusal;
        EXPECT_EQ(walk.counts.sent, truth.sent);
        EXPECT_NEAR(walk.mean_loss, 0.02, 0.008);
      }
    }
  }
}

TEST(ReplayByTime, AnOutageOfNumberedPacketsLastsWhatTheClockSays) {
  for (const double slowness : {0.5, 2.0, 3.5}) {
    const ReadWalk walk = read(
        table("time,seq", 6000,
              [&](int row) {
                const double time = 0.02 * (row + (slowness - 1) * std::clamp(row - 2000, 0, 1000));
                return row >= 2400 && row < 2550 ? "" : fmt::format("{:.3f},{}", time, row);
              }),
        kNumbers);
    EXPECT_NEAR(walk.longest_outage_ms, 3000 * slowness, 20) << walk.refusal;
    EXPECT_EQ(walk.counts.lost, 150);
  }
}

TEST(ReplayByTime, AnOutageJustShortOfATurnKeepsItsLength) {
  for (const int length : {230, 250, 254, 506}) {
    const auto log = [&](const char* headings, const char* form) {
      return table(headings, 1500, [&](int row) {
        return row >= 700 && row < 700 + length
                   ? ""
                   : fmt::format(fmt::runtime(form), (5 + row) % 256, 20 * row);
      });
    };
    TraceOptions narrow = kNumbers;
    narrow.wrap_bits = 8;
    if (length % 256 > 240) {
      EXPECT_EQ(read(log("seq,time", "{0},{1}"), narrow).longest_outage_ms, 20 * length);
    }
    narrow.sent = 1500;
    EXPECT_EQ(read(log("seq", "{0}"), narrow).longest_outage_ms, 20 * length);
  }
}

TEST(ReplayByTime, ATimeIsReadOrRefusedButNeverPassedOver) {
  const auto log = [](const char* form) {
    return table("time;sent;lost", 400, [&](int row) {
      return row >= 130 && row < 160
                 ? ""
                 : fmt::format(fmt::runtime(form), 2 + row / 60, row % 60, row) + ";100;0";
    });
  };
  for (const char* form :
       {"2026.03.14_15.{0:02}.{1:02}", "[1773500{2:03}.250000]", "+{2}s",
        "14/Mar/2026:15:{0:02}:{1:02} +0100", "Mar 14, 2026 15:{0:02}:{1:02}.123456789 CET",
        "3/14/2026 3:{0:02}:{1:02} PM", "14.03.2026 15.{0:02}.{1:02}", "20260314T15{0:02}{1:02}Z",
        "2026-03-14_15-{0:02}-{1:02}-250", "0 days 00:{0:02}:{1:02}", "15時{0:02}分{1:02}秒",
        "2026-03-14T15:{0:02}:{1:02},5-05:00"}) {
    EXPECT_THAT(read(log(form), kCounts).refusal, HasSubstr("skips 30 rows")) << form;
    EXPECT_EQ(read(log(form), with_skips(kCounts)).longest_outage_ms, 30'000) << form;
  }
  EXPECT_THAT(read(log("lap {0} second {1}"), kCounts).refusal,
              HasSubstr(R"(line 2: column 1 ("time") has "lap 2 second 0", which cannot be read)"));
}

TEST(ReplayByTime, DigitsThatMayBeANumberOrATimeAreRefused) {
  const std::string text = table("time,sent,lost", 60, [](int row) {
    return fmt::format("{},100,0", row < 47 ? 300 + row : 399 + row);
  });
  EXPECT_THAT(read(text, with_skips(kCounts)).refusal, HasSubstr("a time without its colons"));
}

TEST(ReplayByTime, ASteadySendersMissingRowsShowUnderAnyTickAndJitter) {
  for (const double tick_ms : {0.001, 15.625, 100.0, 1000.0}) {
    for (const double jitter_ms : {0, 2, 30}) {
      for (const double share : {0.0, 0.008, 0.3}) {
        Random random(Stream::kLosses, {7});
        double time = 0;
        int missing = 0;
        const std::string text = table("time,lost", 6000, [&](int row) {
          time = std::max(time, 20 * row - jitter_ms * std::log(1 - random.uniform()));
          const bool is_missing = random.uniform() < share;
          missing += is_missing;
          return is_missing ? ""
                            : fmt::format("{:.6f},0", std::floor(time / tick_ms) * tick_ms / 1000);
        });
        SCOPED_TRACE(fmt::format("tick {}, jitter {}, share {}", tick_ms, jitter_ms, share));
        EXPECT_EQ(read(text, kFlags).refusal.empty(), missing == 0) << read(text, kFlags).refusal;
        EXPECT_NEAR(read(text, with_skips(kFlags)).counts.lost, missing, 10 + 0.02 * missing);
      }
    }
  }
}

TEST(ReplayByTime, SkipsCountsAFadeAndRefusesASenderThatSlowsDown) {
  for (const int tick_ms : {1, 1000}) {
    Random random(Stream::kLosses, {7});
    int missing = 0;
    const auto log = [&](const auto& is_missing) {
      return table("time,lost", 6000, [&](int row) {
        if (row / 1000 != 2 || !is_missing(row))
          return fmt::format("{},0", 20 * row / tick_ms * tick_ms);
        ++missing;
        return std::string();
      });
    };
    const ReadWalk fade =
        read(log([&](int) { return random.uniform() < 0.6; }), with_skips(kFlags));
    EXPECT_EQ(fade.counts.lost, missing) << fade.refusal;
    EXPECT_THAT(read(log([](int row) { return row % 2 == 1; }), with_skips(kFlags)).refusal,
                HasSubstr("interval_ms = 40."));
  }
}

TEST(ReplayByTime, AnOutageThatWhereLeavesOutCountsWhereverItLies) {
  for (const int begin : {0, 100, 270}) {
    for (const char* dead : {"100,100", "0,0", ",", "100,0"}) {
      const std::string text = table("time,tech,sent,lost", 300, [&](int row) {
        return row >= begin && row < begin + 30 ? fmt::format("{},NO SERVICE,{}", row, dead)
                                                : fmt::format("{},LTE,100,0", row);
      });
      const TraceOptions served = where(kCounts, "tech", "LTE");
      EXPECT_THAT(read(text, served).refusal, HasSubstr("skips 30 rows")) << begin << dead;
      EXPECT_EQ(read(text, with_skips(served)).longest_outage_ms, 30'000) << begin << dead;
    }
    const std::string untimed = table("cell,lost", 300, [&](int row) {
      return row >= begin && row < begin + 30 ? "-,1" : row % 9 == 0 ? "A,1" : "A,0";
    });
    const TraceOptions served = where(kFlags, "cell", "A");
    EXPECT_THAT(read(untimed, served).refusal, HasSubstr("30 rows in which nothing arrived"));
    EXPECT_EQ(read(untimed, where(served, "1", "!none")).counts.sent, 270);
  }
}

// The time in ms of a sender that takes 20 for a packet, but `slow` from packet 2000 to 2200.
int time_with_slow_spell(int packet, int slow) {
  return 20 * packet + (slow - 20) * std::clamp(packet - 2000, 0, 200);
}

TEST(ReplayByTime, WholeFlagsFollowTheirTimes) {
  for (const int slow : {40, 80, 400, 2000}) {
    const std::string text = table("time,seq,lost", 4000, [&](int row) {
      return fmt::format("{},{},{:d}", time_with_slow_spell(row, slow), row, row / 10 == 210);
    });
    TraceOptions numbered = kFlags, too_fast = where(kFlags, "time", "!none");
    numbered.skips = "seq";
    too_fast.interval_ms = 5;
    for (const TraceOptions& options : {where(kFlags, "time", "!none"), numbered, too_fast}) {
      const ReadWalk walk = read(text, options);
      EXPECT_NEAR(walk.longest_outage_ms, 10 * slow, 20) << slow << walk.refusal;
      EXPECT_EQ(walk.counts.sent, 4000);
      EXPECT_EQ(walk.counts.lost, 10);
    }
  }
}

TEST(ReplayByTime, ASlowSpellThatIsMadeUpForIsNoDelay) {
  for (const TraceOptions& options : {kNumbers, where(kFlags, "time", "!none")}) {
    const std::string text =
        table(options.column == "seq" ? "time,seq" : "time,lost", 8000, [&](int row) {
          const int ms = time_with_slow_spell(row, 40) - 10 * std::clamp(row - 2200, 0, 400);
          if (options.column == "lost") return fmt::format("{},{:d}", ms, row / 20 == 105);
          return row / 20 == 105 ? "" : fmt::format("{},{}", ms, row);
        });
    const ReadWalk walk = read(text, options);
    EXPECT_NEAR(walk.longest_outage_ms, 800, 20) << *options.column << walk.refusal;
  }
}

// An outage of 4 s, before which the delay grows by `more_ms` with each of `packets`.
std::string outage_after_delays(bool has_flags, int packets, int more_ms, const auto& sent_ms) {
  return table(has_flags ? "time,lost" : "time,seq", 8000, [&](int row) -> std::string {
    if (row >= 3000 && row < 3200) return has_flags ? ",1" : "";
    const int delay_ms = row < 3000 ? more_ms * std::max(row - 2999 + packets, 0) : 0;
    return fmt::format("{},{}", sent_ms(row) + delay_ms, has_flags ? 0 : row);
  });
}

TEST(ReplayByTime, ADelayThatGrowsBeforeAnOutageDoesNotShortenIt) {
  const auto sent_ms = [](int row) { return 20 * row; };
  for (const bool has_flags : {false, true}) {
    for (const auto& ramp : {std::pair(100, 4), {5, 90}, {300, 10}}) {
      const ReadWalk walk = read(outage_after_delays(has_flags, ramp.first, ramp.second, sent_ms),
                                 has_flags ? kFlags : kNumbers);
      const int late = std::max(ramp.first - 500 / ramp.second, 0);
      SCOPED_TRACE(fmt::format("{} packets, flags {} {}", ramp.first, has_flags, walk.refusal));
      EXPECT_NEAR(walk.longest_outage_ms, 4000 + 20 * late, 60);
      EXPECT_NEAR(walk.seconds, 160, 0.1);
    }
  }
}

TEST(ReplayByTime, ADelayDoesNotShortenTheOutageOfAnUnsteadySender) {
  const auto sent_ms = [](int row) { return 20 * row - 10 * std::max(row - 6500, 0); };
  const ReadWalk walk = read(outage_after_delays(false, 100, 4, sent_ms), kNumbers);
  EXPECT_NEAR(walk.longest_outage_ms, 4000, 100) << walk.refusal;
}

TEST(ReplayByTime, APauseAmongWholeFlagsCountsOnlyInAnOutage) {
  for (const int lost_from : {500, 995}) {
    const std::string text = table("time,lost", 2000, [&](int row) {
      return fmt::format("{},{:d}", 20 * row + (row >= 1000 ? 60'000 : 0),
                         row >= lost_from && row < lost_from + 10);
    });
    const ReadWalk walk = read(text, where(kFlags, "time", "!none"));
    EXPECT_NEAR(walk.longest_outage_ms, lost_from == 500 ? 200 : 60'200, 20) << walk.refusal;
    EXPECT_NEAR(walk.seconds, lost_from == 500 ? 40 : 100, 0.1);
  }
}

TEST(ReplayByTime, MissingNumbersLastAsLongAsTheirSilence) {
  for (const int missing : {1, 5, 50}) {
    const std::string text = table("time,seq", 3000, [&](int row) {
      return row < 1000 ? fmt::format("{},{}", 20 * row, row)
                        : fmt::format("{},{}", 20 * row + 10'000, row + missing);
    });
    for (TraceOptions options : {kNumbers, with_skips(kNumbers), where(kNumbers, "1", "!none")}) {
      for (const int tail : {0, 100}) {
        options.sent = 3000 + missing + tail;
        const ReadWalk walk = read(text, options);
        EXPECT_NEAR(walk.longest_outage_ms, 10'000, 20) << missing << walk.refusal;
        EXPECT_NEAR(walk.seconds, 70 + 0.02 * tail, 0.1);
        EXPECT_EQ(walk.counts.lost, missing + tail);
      }
    }
  }
}

TEST(ReplayByTime, ASenderThatStoppedTakesNothingFromALostTail) {
  const std::string text = table("time,seq", 3000, [](int row) {
    return fmt::format("{},{}", 20 * row + (row >= 1000 ? 2000 : 0), row);
  });
  TraceOptions options = with_skips(kNumbers);
  options.sent = 3000;
  EXPECT_NEAR(read(text, options).longest_outage_ms, 2000, 20);
  options.sent = 3300;
  EXPECT_NEAR(read(text, options).longest_outage_ms, 6000, 20);
}

TEST(ReplayByTime, ADeadReceiverIsNoOutageOfTheOneThatIsRead) {
  const TraceOptions near = where(kFlags, "phone", "near");
  const auto in_turn = [](int row) { return row % 2 == 0 ? "near,0" : "far,1"; };
  const auto in_blocks = [](int row) {
    return fmt::format("{},{}", 20 * (row % 500), row / 500 == 1 ? "near,0" : "far,1");
  };
  for (const std::string& text :
       {table("phone,lost", 1000, in_turn), table("time,phone,lost", 1500, in_blocks)}) {
    const ReadWalk walk = read(text, near);
    EXPECT_EQ(walk.counts.sent, 500) << walk.refusal;
    EXPECT_EQ(walk.counts.lost, 0);
  }
}

TEST(ReplayByTime, CountsThatAreMarkedAsDeadAreRefusedUntilTheyAreVouchedFor) {
  for (const auto& mark : {std::pair("100,-1,ok", "lost"), {"100,0,timeout", "status"}}) {
    const std::string text = table("sent,lost,status", 50,
                                   [&](int row) { return row / 3 == 7 ? mark.first : "100,2,ok"; });
    EXPECT_THAT(read(text, kCounts).refusal, HasSubstr("line 23")) << mark.first;
    EXPECT_EQ(read(text, where(kCounts, mark.second, "!none")).counts.sent, 5000);
  }
}

}  // namespace
}  // namespace layercast
