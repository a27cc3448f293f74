#include <gmock/gmock.h>

#include "core/base/error.h"
#include "core/scenario/tables/table.h"

namespace layercast {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<LayerSizes> read(const std::string& text, const std::vector<std::string>& names = {}) {
  std::vector<std::string> notes;
  return read_sizes_table({text, "sizes.csv", notes}, names, 1000);
}

const std::vector<LayerSizes> kSizes{{900, 40}, {1100, 0}};

TEST(SizesTable, ReadsTheSameHoweverItWasSaved) {
  for (const char* text : {
           "segment,layer1,layer2\n0,900,40\n1,1100,0\n",
           "900,40\n1100,0",
           "0,900,40\n1,1100,0",
           "9.00e+02 4.0e+01\n1.1e+03 0.000000",
           "1 900  40\r2 1100 0\r",
           "\ufeff900,40\r\n1100,0\r\n",
           "Größen, Spieltag 3;;\n;;\nSegment;Layer 1;Layer 2\n1;900;40\n\n2;1100,00;0\n;;\n",
           "# encoded at 2000 kbps\n\"layer1\",\"layer2\"\n\"900\",\" 40 \"\n\"1100.0\",\"0\"\n",
           "Layer 2\tSegment\tlayer_1\n40\t7\t900\n0\t8\t1100\n",
           ",layer1,layer2\n0,900,40\n1,1100,0\n",
           "segment,layer1,layer2\n-,bytes,bytes\n0,900,40\n1,1100,0\n",
       }) {
    EXPECT_EQ(read(text), kSizes) << text;
  }
}

TEST(SizesTable, OtherHeadingsAreRefusedUntilTheLayersAreNamed) {
  const std::vector<std::pair<std::string, std::vector<std::string>>> tables{
      {"segment,base_360p,layer1_720p\n0,900,40\n1,1100,0\n", {"base_360p", "layer1_720p"}},
      {"segment,base,layer1\n0,900,40\n1,1100,0\n", {"base", "layer1"}},
      {"layer0,layer1\n900,40\n1100,0\n", {"layer0", "layer1"}},
      {"layer1,layer3\n900,40\n1100,0\n", {"1", "2"}},
      {"segment,fps,EL1,BL\n0,30,40,900\n1,30,0,1100\n", {"BL", "EL1"}},
      {",0,1\n0,900,40\n1,1100,0\n", {"2", "3"}},
      {"segment,layer1,layer2,note\n0,900,40,\"cut,\nthen a goal\"\n1,1100,0,\n", {"2", "3"}},
      {"file,base,top,PSNR\nintro,900,40,38.5\ngoal,1100,0,39.1\n", {"base", "top"}},
      {"l1_bytes,l1_kbps,l2_bytes\n900,7.2,40\n1100,8.8,0\n", {"l1_bytes", "l2_bytes"}},
  };
  for (const auto& table : tables) {
    EXPECT_THAT([&] { read(table.first); }, ThrowsMessage<BadInput>(HasSubstr("columns = [")));
    EXPECT_EQ(read(table.first, table.second), kSizes) << table.first;
  }
}

TEST(SizesTable, RowsOfFramesOrFilesAreRefusedWithOrWithoutHeadings) {
  // {0} is a frame's time in decoding order, {1} its size, and {2} whether it is a key frame.
  for (const auto& [heading, pattern] : {std::pair("pts,size,flags", "{0},{1},K__"),
                                         {"", "{0},{1}"},
                                         {"key_frame,pkt_size", "{2},{1}"},
                                         {"", "{2},{1}"},
                                         {"", "30,{1}"},
                                         {"file,size", "clip{0}-L{2}.svc,{1}"}}) {
    std::string text = heading + "\n"s;
    for (int frame = 0; frame < 100; ++frame) {
      text += fmt::format(fmt::runtime(pattern + "\n"s), 512 * (frame ^ frame % 4 / 2),
                          frame * 37 % 11 + 4000, int{frame % 30 == 0});
    }
    EXPECT_THAT([&] { read(text); }, ThrowsMessage<BadInput>(HasSubstr("one row a segment")));
  }
}

TEST(SizesTable, ANoteNamesTheColumnsLeftOut) {
  std::vector<std::string> notes;
  read_sizes_table({"segment,audio,layer1\n0,7,900\n", "sizes.csv", notes}, {"layer1"}, 1000);
  EXPECT_THAT(notes, testing::Contains(HasSubstr(R"(column 2 ("audio"), "7" in 1 row)")));
}

TEST(SizesTable, OtherUnitsAreRefusedEvenInNamedColumns) {
  for (const std::string top :
       {"Layer sizes in kB\nlayer1", "# unit: KiB\nlayer1", "Sizes (bits)\nlayer1", "Layer 1 (kB)",
        "layer1\nkbit", "base_bits", "layer2 cumulative", "# kbps", "# unit = kbps",
        "# Layer rates, kbit/s", "# layer1_kbps", "Layer rates - kbps\nbase", "baseBitrate",
        "baseRate", "base_pkts", "baseKB", "baseMBytes", "l1bits"}) {
    EXPECT_THAT([&] { read(top + "\n40\n", {"1"}); },
                ThrowsMessage<BadInput>(HasSubstr("another unit")))
        << top;
  }
}

TEST(SizesTable, TimesTotalsAndTheNumbersOfColumnsAreNoLayers) {
  for (const char* text :
       {"0,900,40\n1000,1100,0\n", "Zeit,Basis\n10,9\n12,7\n14,8\n16,9\n18,7\n",
        "0,1,2\n900,40,7\n", "segment,total\n0,940\n", "name,layer1\nintro,900\nTotal,900\n",
        "layer1,layer2 cumulative\n900,940\n", "layer1,layer2\nbytes,kbit\n900,40\n",
        "segment,layer1\n#N/A,900\n1,900\n"})
    EXPECT_THROW(read(text), BadInput) << text;
}

TEST(SizesTable, WordsThatOnlyResembleAnotherUnitAreFine) {
  for (const std::string top :
       {"baseBytes", "blockBytes", "# x264_2000kbps.mp4, 10-bit\nbase", "base\nB"})
    EXPECT_EQ(read(top + "\n40000\n", {"1"}), std::vector<LayerSizes>{{40000}}) << top;
}

TEST(SizesTable, HeadingsAreTakenNeitherForATitleNorForASegment) {
  for (const char* text :
       {"# base top fps\n900 40 25\n1100 0 25\n", "Base layer  Top layer\n900 40\n1100 0\n",
        "Run\nбаза,верх\n900,40\n1100,0\n", "0,1\n900,40\n1100,0\n", "900,40,940\n1100,0,1100\n"}) {
    EXPECT_THAT([&] { read(text); }, ThrowsMessage<BadInput>(HasSubstr("columns = ["))) << text;
    EXPECT_EQ(read(text, {by_number("1"), by_number("2")}), kSizes) << text;
  }
  EXPECT_EQ(read("Run\nsegment,360,720\n0,900,40\n1,1100,0\n", {"360", "720"}), kSizes);
  EXPECT_EQ(read("segment,1,2\n0,900,40\n1,1100,0\n", {"1", "2"}), kSizes);
  EXPECT_EQ(read("layer1,layer2\n900.000,40.000\n1100.000,0.000\n"), kSizes);
  EXPECT_THAT(
      [&] {
        read("a,b\n900,40\n", {"b", "2"});
      },
      ThrowsMessage<BadInput>(HasSubstr("read twice")));
}

TEST(SizesTable, WhatCouldBeMisreadIsRefusedWithItsLine) {
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"", "sizes.csv: has no row of numbers"},
      {"layer1,layer2\n", "no row of numbers"},
      {"900,40\n1100\n", "line 2: column 2"},
      {"900;40\n\n1.100;0\n", "line 3: column 1 must have no thousands separator: \"1.100\""},
      {"900;88.000\n", "line 1: column 2"},
      {"900,\"1,100\"\n", "line 1: column 2"},
      {"900,4O,7\n", "line 1: column 2 is no whole number"},
      {"layer1,layer2\n#REF!,900\n1,900\n", "line 2: column 1"},
      {"NaN,40\n900,40\n", "line 1: column 1"},
      {",40\n900,40\n", "line 1: column 1"},
      {"layer1\n120,858\n", "line 2: has 2 cells"},
      {"900,-4\n", "line 1: column 2"},
      {"900,40\nn/a,40\n", "line 2: column 1"},
      {"segment,layer1\n0,900\nTotal,900\n", "line 3: column 1"},
      {"900,40\n800,50\n700,60\n2400,150\n", "line 4: sums up"},
      {"segment,layer1\n0,900\n2,900\n", "line 3: is not the next segment"},
      {"layer1,layer2\n40,225,77,396\n", "line 2: has 4 cells for 2 columns"},
      {"a,b\n900,\"40\n1100,0\n", "line 2: has a stray quote"},
      {"\377\3769\0"s, "UTF-16"},
  };
  for (const auto& mistake : mistakes) {
    EXPECT_THAT([&] { read(mistake.first); }, ThrowsMessage<BadInput>(HasSubstr(mistake.second)));
  }
}

TEST(SizesTable, AUnitMayStandBeforeANumberOrInAColumnOfItsOwn) {
  for (const std::string top : {"kb1", "kbytes1", "L1 (K)", "L1 (b/s)", "l1_datarate", "npkts1",
                                "base x1000", "base (x 1,000)", "base_Ko", "base_kBs"}) {
    EXPECT_THAT([&] { read("\"" + top + "\"\n40\n", {"1"}); },
                ThrowsMessage<BadInput>(HasSubstr("another unit")))
        << top;
  }
  for (const std::string top : {"1000x1000", "base 1000 x 1000", "base_4K", "moderate", "bytes1",
                                "base_10bit", "base_mbtree"})
    EXPECT_EQ(read(top + "\n40000\n", {top}), std::vector<LayerSizes>{{40000}}) << top;
  EXPECT_THAT([] { read("base,unit\n40,kB\n", {"base"}); },
              ThrowsMessage<BadInput>(HasSubstr("gives kB")));
  EXPECT_EQ(read("bytes,rate,unit\n400,3,kbps\n", {"bytes"}), std::vector<LayerSizes>{{400}});
}

TEST(SizesTable, ThousandsAndBandwidthsAreNoBytes) {
  for (const std::string top : {"bandwidth1", "L1 throughput", "L1 K", "base_k", "L1 (1000s)",
                                "L1 ('000)", "L1 (thousands)", "# Sizes in thousands\nbase"}) {
    EXPECT_THAT([&] { read(top + "\n40\n", {"1"}); },
                ThrowsMessage<BadInput>(HasSubstr("another unit")))
        << top;
  }
  for (const std::string top :
       {"low_bandwidth", "base_1000k", "base (1000)", "peak", "# For thousands of phones\nbase"})
    EXPECT_EQ(read(top + "\n40000\n", {"1"}), std::vector<LayerSizes>{{40000}}) << top;
}

TEST(SizesTable, AColumnOfUnitsMayBeThatOfABitrate) {
  const auto beside = [](const char* heading, const char* row) {
    return read(fmt::format("base,top,{},unit\n{}\n", heading, row), {"base", "top"});
  };
  EXPECT_EQ(beside("bitrate", "37500,87500,1000,kbps"), (std::vector<LayerSizes>{{37500, 87500}}));
  EXPECT_THROW(beside("bitrate", "300,700,1000,kbps"), BadInput);
  EXPECT_THROW(beside("bitrate", "300,700,8,kB"), BadInput);
  EXPECT_THROW(beside("audio_bitrate", "3000,7000,64,kbps"), BadInput);
  EXPECT_THROW(beside("frame_rate", "300,700,25,kbps"), BadInput);
}

TEST(SizesTable, BitratesMayHeadTheLayers) {
  const std::string text = "300000,700000\n900,40\n1100,0\n";
  EXPECT_THAT([&] { read(text); }, ThrowsMessage<BadInput>(HasSubstr("line 1: may be headings")));
  EXPECT_EQ(read(text, {"300000", "700000"}), kSizes);
  EXPECT_EQ(read("300000,700000\n30000,70000\n").size(), 2);
  EXPECT_EQ(read("300001,700000\n900,40\n").size(), 2);
  EXPECT_EQ(read("30000,70000\n29123,71456\n").size(), 2);
}

TEST(SizesTable, AFewRowsOfTimesNeedNotStartAtZero) {
  for (const char* text : {"1000,900\n2000,1100\n3000,700\n", "10,900\n11,900\n12,900\n",
                           "1001,900\n2003,1100\n3999,700\n5002,800\n"})
    EXPECT_THAT([&] { read(text); }, ThrowsMessage<BadInput>(HasSubstr("columns = ["))) << text;
  EXPECT_EQ(read("1000,50\n2000,100\n3000,150\n").size(), 3);
  EXPECT_EQ(read("900,50\n1000,70\n1300,60\n").size(), 3);
}

TEST(SizesTable, HeightsOfPicturesMayHeadSmallLayers) {
  const std::string text = "360,720\n900,40\n1100,0\n";
  EXPECT_THAT([&] { read(text); }, ThrowsMessage<BadInput>(HasSubstr("line 1: may be headings")));
  EXPECT_EQ(read(text, {"360", "720"}), kSizes);
  EXPECT_EQ(read("360,720\n360,720\n").size(), 2);
  EXPECT_EQ(read("361,720\n900,40\n").size(), 2);
}

TEST(SizesTable, ABrokenNumberOfASegmentIsRefusedWithItsLineAlsoInTheFirstRow) {
  for (const std::string cell : {"", "NaN", "n/a", "#DIV/0!", "zero", "-"}) {
    for (const std::string rest : {"1,3900,7700\n", "1,3900,7700\n2,4400,8100\n"}) {
      EXPECT_THAT([&] { read(fmt::format("segment,layer1,layer2\n{},4100,8300\n{}", cell, rest)); },
                  ThrowsMessage<BadInput>(HasSubstr(R"(line 2: column 1 ("segment") is no whole)")))
          << cell;
    }
  }
  EXPECT_EQ(read("segment,a,b\nintro,900,40\ngoal,1100,0\n", {"a", "b"}), kSizes);
}

TEST(SizesTable, TimesMustBeASegmentApart) {
  const auto every = [](double step) {
    std::string text = "pts_time,bytes\n";
    for (int row = 0; row < 100; ++row)
      text += fmt::format("{:.3f},{}\n", step * row, 4000 + row * 37 % 11);
    return read(text, {"bytes"});
  };
  EXPECT_EQ(every(1.001).size(), 100);
  EXPECT_EQ(every(1000).size(), 100);
  for (const double step : {0.04, 1 / 60.0, 2.0, 6.0})
    EXPECT_THAT([&] { every(step); }, ThrowsMessage<BadInput>(HasSubstr("`segment_ms` is 1000")));
}

TEST(SizesTable, TinySizesUnderAnyWordsMustSayBytes) {
  for (const auto& [top, size] : {std::pair("BASEKBPERSEGMENT", 2500U),
                                  {"# Final 2024 kB each\nlayer1", 37},
                                  {"Umfang Tsd", 37}}) {
    const std::string text = fmt::format("{}\n{}\n", top, size);
    EXPECT_THAT([&] { read(text, {"1"}); }, ThrowsMessage<BadInput>(HasSubstr("kbit/s"))) << top;
    EXPECT_EQ(read("# in bytes\n" + text, {"1"}), std::vector<LayerSizes>{{size}}) << top;
  }
}

}  // namespace
}  // namespace layercast
