#include "live/session.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "support/temporary_directory.h"

namespace layercast {
namespace {

const LiveSession kSession{"Hall",
                           "udp://239.1.1.1:5004",
                           {{1, 2, 3},
                            4,
                            {{"pit", 3, true}, {"goal", 2, false}},
                            ~std::uint64_t{0},
                            ~std::uint64_t{1},
                            false},
                           {600, 1000, AirWindows{100.0 / 3, 10}},
                           {950, 25},
                           1000,
                           {StreamContent::kFiles, StreamContent::kBytes}};

TEST(SessionFile, GivesTheSameAnnouncementAndAirTimes) {
  const LiveSession read = parse_session("\xef\xbb\xbf" + session_text(kSession), "s");
  EXPECT_EQ(read.url, kSession.url);
  EXPECT_EQ(read.announcement, kSession.announcement);
  EXPECT_EQ(read.contents, kSession.contents);
  EXPECT_EQ(read.timeline().deadline(0), kSession.timeline().deadline(0));
  EXPECT_EQ(read.timeline().block_slot_ms(411), kSession.timeline().block_slot_ms(411));
}

TEST(SessionFile, RefusesAnyValueThatIsOutOfPlace) {
  const nlohmann::json whole = nlohmann::json::parse(session_text(kSession));
  for (const char* key : {"public_key", "window", "streams", "budget", "segment_ms", "deadline_ms",
                          "spread_ms", "spread_edge", "air", "run", "seed", "signs_each_packet"}) {
    for (const char* value : {"-1", "1.5", "1e30", "null", "[]", "\"0f\""}) {
      nlohmann::json changed = whole;
      changed[key] = nlohmann::json::parse(value);
      EXPECT_THROW(parse_session(changed.dump(), "s"), BadInput) << key << " " << value;
    }
  }
  EXPECT_THROW(parse_session("budget = 3", "s"), BadInput);
  EXPECT_THROW(parse_session(R"({"layercast_session": 2})", "s"), BadInput);
}

TEST(SessionFile, ReplacesNoOtherFile) {
  const TemporaryDirectory directory;
  refuse_foreign_session_file(directory / "s");
  write_file(directory / "s", session_text(kSession));
  refuse_foreign_session_file(directory / "s");
  write_file(directory / "s", "budget = 3");
  EXPECT_THROW(refuse_foreign_session_file(directory / "s"), BadInput);
  EXPECT_THROW(refuse_foreign_session_file(directory.path()), BadInput);
}

}  // namespace
}  // namespace layercast
