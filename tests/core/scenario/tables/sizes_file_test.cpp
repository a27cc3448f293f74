#include "core/scenario/tables/sizes_file.h"

#include <gmock/gmock.h>

#include "core/base/error.h"

namespace layercast {
namespace {

using namespace std::string_literals;

std::vector<LayerSizes> read(const std::string& text) {
  std::vector<std::string> notes;
  return read_sizes_table({text, "sizes.csv"}, {}, notes);
}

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
           "EL1,BL\n40,900\n0,1100\n",
           "t,S0,S1\n0,900,40\n2,1100,0\n",
           ",0,1\n0,900,40\n1,1100,0\n",
           "segment,base,layer1\n0,900,40\n1,1100,0\n",
           "time_s,layer1,layer2,note\n0,900,40,\n2,1100,0,\n",
           "segment,layer1,layer2,note\n0,900,40,\"cut,\nthen a goal\"\n1,1100,0,\n",
           "time_ms,BL,EL1,totalBytes\n0,900,40,940\n1000,1100,0,1100\n",
           "time,layer1,layer2\ns,bytes,bytes\n0,900,40\n2,1100,0\n",
           "file,base,top,PSNR\nintro,900,40,38.5\ngoal,1100,0,39.1\n",
           "layer1_bytes,layer1_kbps,layer2_bytes,layer2_kbps\n900,7.2,40,0.3\n1100,8.8,0,0\n",
       }) {
    EXPECT_EQ(read(text), expected) << text;
  }
}

TEST(SizesFile, FramesWithTheirTimestampsAreNoTwoLayers) {
  std::string frames;
  for (int frame = 0; frame < 100; ++frame) {
    frames += std::to_string(512 * (frame ^ frame % 4 / 2)) + "," +
              std::to_string(frame * 37 % 11 + 100) + "\n";
  }
  EXPECT_THAT([&] { read(frames); },
              testing::ThrowsMessage<BadInput>(testing::HasSubstr("as times do")));
}

TEST(SizesFile, ANoteNamesTheColumnsReadAndThoseLeftOut) {
  std::vector<std::string> notes;
  read_sizes_table({"segment,audio,layer1\n0,7,900\n", "sizes.csv"}, {}, notes);
  EXPECT_THAT(notes, testing::ElementsAre(testing::HasSubstr(
                         R"(from column 3 ("layer1"), and not column 2 ("audio"))")));
}

TEST(SizesFile, WhatCouldBeMisreadIsRefusedWithItsLine) {
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"", "sizes.csv: is empty"},
      {"layer1,layer2\n", "no row of numbers"},
      {"900,40\n1100\n", "line 2: column 2"},
      {"900;40\n\n1.100;0\n",
       "line 3: column 1 must be a whole number without thousands separators, not \"1.100\""},
      {"900;88.000\n", "line 1: column 2"},
      {"900,\"1,100\"\n", "line 1: column 2"},
      {"900,4O,7\n", "line 1: column 2"},
      {"segment,a\n#N/A,900\n1,900\n", "line 2: column 1"},
      {"900,-4\n", "line 1: column 2"},
      {"900,40\nn/a,40\n", "line 2: column 1"},
      {"name,layer1\nintro,900\nTotal,900\n", "line 3: sums up"},
      {"segment,a\n0,900\n2,900\n", "line 3: has segment 2 where 1 is due"},
      {"layer1,layer3\n900,900\n", "none for layer 2"},
      {"segment,Layer 1 (kB),Layer 2 (kB)\n0,40,80\n", "Layer 1 (kB)"},
      {"Layer 1 (KiB)\n40\n", "Layer 1 (KiB)"},
      {"layer1,layer2\nbytes,kbit\n900,40\n", "layer2 kbit"},
      {"layer1,layer2 cumulative\n900,940\n", "layer2 cumulative"},
      {"base_bits,top_bits\n900,40\n", "are not a layer's bytes"},
      {"segment,total\n0,940\n", "are not a layer's bytes"},
      {"base,top\n40,225,77,396\n", "line 2: has 4 cells, but the table has 2 columns"},
      {"0,900,40\n1000,1100,0\n", "column 1 keep rising"},
      {"Zeit,Basis\n10,9\n12,7\n14,8\n16,9\n18,7\n", "(\"Zeit\") keep rising"},
      {"0,1,2\n900,40,7\n", "line 1: numbers the columns"},
      {"a,b\n900,\"40\n1100,0\n", "opened on line 2 is never closed"},
      {"\377\3769\0"s, "UTF-16"},
  };
  for (const auto& mistake : mistakes) {
    EXPECT_THAT([&] { read(mistake.first); },
                testing::ThrowsMessage<BadInput>(testing::HasSubstr(mistake.second)));
  }
}

}  // namespace
}  // namespace layercast
