#include "web/page.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace layercast {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(Page, NoTextCanEndTheTitleOrTheData) {
  const std::string page =
      make_page("</title>&", "report", {{"name", "</script><b id=stray>"}, {"broken", "\xff"}});
  EXPECT_THAT(page, HasSubstr("<title>&lt;/title>&amp;</title>"));
  EXPECT_THAT(page, HasSubstr(R"(\u003c/script>\u003cb id=stray>)"));
  EXPECT_THAT(page, Not(HasSubstr("<b id=stray>")));
}

TEST(Page, HoldsTheChartingLibraryAndTheScriptsThatWereAskedFor) {
  const std::string page = make_page("", "report", {});
  EXPECT_THAT(page, HasSubstr("d3js.org v"));
  EXPECT_THAT(page, HasSubstr("function reportMain("));
  EXPECT_THAT(page, Not(HasSubstr("function sweepMain(")));
}

}  // namespace
}  // namespace layercast
