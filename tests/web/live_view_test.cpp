#include "web/live_view.h"

#include <gmock/gmock.h>
#include <httplib.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "support/stored_run.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::StartsWith;

class LiveViewTest : public testing::Test {
 protected:
  httplib::Response get(const char* path, const httplib::Headers& headers = {}) const {
    const std::string url = view.url();
    httplib::Client client(url.substr(0, url.size() - 1));
    client.set_read_timeout(1min);
    const httplib::Result result = client.Get(path, headers);
    return result ? *result : httplib::Response();
  }
  nlohmann::json data() const { return nlohmann::json::parse(get("/data").body); }

  StoredRun run;
  LiveView view{run.directory().path()};
};

TEST_F(LiveViewTest, ServesThePageOnLoopbackBeforeAnyReport) {
  EXPECT_THAT(view.url(), StartsWith("http://127.0.0.1:"));
  EXPECT_THAT(get("/").body, HasSubstr("<title>Two hosts: on air</title>"));
  EXPECT_EQ(data()["segments_judged"], 0);
}

TEST_F(LiveViewTest, FollowsTheRunAsReportsArrive) {
  EXPECT_EQ(data()["timeline"].size(), 0U);
  run.store({run.batch(0, 0), run.batch(1, 0), run.batch(0, 1, kBaseOnly)});
  while (data()["segments_judged"] == 0) std::this_thread::sleep_for(50ms);

  const nlohmann::json now = data();
  EXPECT_EQ(now["timeline"].size(), 2U);
  EXPECT_EQ(now["timeline"][1]["layer_counts"], (nlohmann::json{0, 4, 0}));
  EXPECT_EQ(now["timeline"][1]["unreported"], 4);
}

TEST_F(LiveViewTest, NamesAHostThatLagsButNotOneThatIsJustBehind) {
  run.store({run.batch(0, 0), run.batch(1, 0), run.batch(0, 1)});
  EXPECT_EQ(data()["silent_hosts"].size(), 0U);
  run.store({run.batch(0, 2), run.batch(0, 3)});
  while (data()["segments_judged"] < 4) std::this_thread::sleep_for(50ms);
  EXPECT_EQ(data()["silent_hosts"].dump(), R"([{"name":"host-2","phones":4,"since_segment":1}])");
}

TEST_F(LiveViewTest, ShowsAFaultWithoutWaitingForTheNextJudgement) {
  EXPECT_EQ(data()["events"].size(), 0U);
  run.directory().write_log({.events = {{0.5, "host-1", "kill", 1}}});
  const nlohmann::json now = data();
  EXPECT_EQ(now["events"].size(), 1U);
  EXPECT_EQ(now["silent_hosts"].size(), 1U);
}

TEST_F(LiveViewTest, EndsOnTheReportThatItIsGiven) {
  view.finish({{"name", "Two hosts"}, {"live", false}, {"verdict", "broken"}});
  EXPECT_THAT(get("/").body, HasSubstr("<title>Two hosts: broken</title>"));
  EXPECT_EQ(data()["verdict"], "broken");
  EXPECT_EQ(get("/next").body, get("/data").body);
}

TEST_F(LiveViewTest, SaysThatAdviceIsToComeUntilItEnds) {
  view.await_advice({{"verdict", "broken"}, {"advice", nullptr}});
  EXPECT_EQ(data().dump(), R"({"advice":null,"advice_to_come":true,"verdict":"broken"})");
  view.finish({{"verdict", "broken"}, {"advice", "more"}});
  EXPECT_EQ(data().dump(), R"({"advice":"more","verdict":"broken"})");
}

TEST_F(LiveViewTest, ServesNothingElseAndNothingUnderAnotherName) {
  EXPECT_EQ(get("/run.json").status, 404);
  EXPECT_EQ(get("/data", {{"Host", "elsewhere.invalid"}}).status, 403);
}

TEST_F(LiveViewTest, SaysWhyWhenTheRunCannotBeRead) {
  write_file(run.directory().path() / "written-off.json", "{");
  EXPECT_EQ(get("/").status, 503);
  EXPECT_THAT(get("/").body, HasSubstr("written-off.json is damaged"));
}

}  // namespace
}  // namespace layercast
