#include "core/scenario/tables/sizes_file.h"

#include <gmock/gmock.h>

#include "core/base/error.h"

namespace layercast {
namespace {

using namespace std::string_literals;

TEST(SizesFile, ReadsTheSameHoweverItWasSaved) {
  const std::vector<LayerSizes> expected{{900, 40}, {1100, 0}};
  for (const char* text : {
           "segment,layer1,layer2\n0,900,40\n1,1100,0\n",
           "900,40\n1100,0",
           "0,900,40\n1,1100,0",
           "9.00e+02 4.0e+01\n1.1e+03 0.000000",
           "1 900  40\r2 1100 0\r",
           "\ufeff900,40\r\n1100,0\r\n",
           "Größen, Spieltag 3;;\n;;\nNr.;Basis;Schärfe\n1;900;40\n\n2;1100,00;0\n;;\n",
           "# from the encoder\n\"base\",\"top, sharp\"\n\"900\",\" 40 \"\n\"1100.0\",\"0\"\n",
           "Layer 2\tnote\tSegment\tLayer 1\ttotal\n40\tgoal\t7\t900\t940\n0\t\t8\t1100\t1100\n",
           ",L0,L1\n0,900,40\n1,1100,0\n",
       }) {
    EXPECT_EQ(parse_sizes(text, "sizes.csv").rows, expected) << text;
  }
}

TEST(SizesFile, WhatCouldBeMisreadIsRefusedWithItsLine) {
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"", "sizes.csv: is empty"},
      {"layer1,layer2\n", "no row of numbers"},
      {"900,40\n1100\n", "line 2: has 1 value, but the first row of numbers has 2"},
      {"900;40\n\n1.100;0\n",
       "line 3: column 1 must be a whole number without thousands separators, not \"1.100\""},
      {"900;88.000\n", "line 1: column 2"},
      {"900,\"1,100\"\n", "line 1: column 2"},
      {"900,4O,7\n", "line 1: column 2"},
      {"segment,a\n#N/A,900\n1,900\n", "line 2: column 1"},
      {"900,-4\n", "line 1: column 2"},
      {"900,40\ntotal,40\n", "line 2: column 1"},
      {"segment,a\n0,900\n2,900\n", "line 3: has segment 2 where 1 is due"},
      {"layer1,layer3\n900,900\n", "none as layer 2"},
      {"\377\3769\0"s, "save it as CSV in UTF-8"},
  };
  for (const auto& mistake : mistakes) {
    EXPECT_THAT([&] { parse_sizes(mistake.first, "sizes.csv"); },
                testing::ThrowsMessage<BadInput>(testing::HasSubstr(mistake.second)));
  }
}

}  // namespace
}  // namespace layercast
