// MPEG-TS as other encoders write it. All of it must give the GOPs of the plain stream.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "live/made_up_video.h"
#include "live/media/transport_stream.h"
#include "live/send/cutter.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

void put(Bytes& bytes, ByteView more) { bytes.insert(bytes.end(), more.begin(), more.end()); }
void put(Bytes& bytes, std::uint64_t number, int count) {
  while (count-- > 0) bytes.push_back(number >> (8 * count));
}

Bytes section(std::uint8_t table, std::uint16_t number, const Bytes& body) {
  Bytes bytes{table};
  put(bytes, 0xb000 | (body.size() + 9), 2);
  put(bytes, std::uint64_t{number} << 24 | 0xc10000, 5);
  put(bytes, body);
  put(bytes, ts::crc_of(bytes), 4);
  return bytes;
}

// Each track is its type and the low byte of its PID.
Bytes pmt(const std::vector<std::pair<std::uint8_t, std::uint8_t>>& tracks, int program = 1) {
  Bytes body{0xe1, 0, 0xf0, 0};
  for (const auto& [type, pid] : tracks) put(body, Bytes{type, 0xe1, pid, 0xf0, 0});
  return section(ts::kPmtId, program, body);
}

Bytes bytes_of(const std::vector<Clip>& gops, bool of_pictures) {
  Bytes bytes;
  for (const Clip& gop : gops) {
    for (const MediaUnit& unit : gop.units) {
      if (unit.is_picture() == of_pictures) put(bytes, unit.bytes);
    }
  }
  return bytes;
}

// It writes no DTS, and no length of a picture.
class OtherMuxer : public testing::Test {
 protected:
  OtherMuxer() {
    for (const MediaTime start : {2s, 3s, 4s}) gops.push_back(made_up_clip({.start = start}));
    write_table(0, section(ts::kPatId, 1, {0, 1, 0xf0, 0, 0, 2, 0xf0, 1}));
    write_table(0x1000, pmt({{0x1b, 0}, {0x0f, 1}}));
  }

  void write_packets(std::uint16_t pid, ByteView payload) {
    for (bool is_first = true; !payload.empty(); is_first = false) {
      const std::size_t taken = std::min<std::size_t>(payload.size(), 182);
      put(stream, 0x470000 | (is_first ? 0x4000 : 0) | pid, 3);
      put(stream, 0x30 | (counters[pid]++ & 15), 1);
      put(stream, 183 - taken, 1);
      stream.push_back(is_first && flags_all ? ts::kIsRandomAccess : 0);
      stream.insert(stream.end(), 182 - taken, ts::kStuffing);
      put(stream, payload.first(taken));
      payload = payload.subspan(taken);
    }
  }

  void write_table(std::uint16_t pid, Bytes sections) {
    sections.insert(sections.begin(), 0);
    write_packets(pid, sections);
  }

  void write_pes(std::uint32_t track, std::optional<MediaTime> pts, ByteView payload) {
    Bytes pes{0, 0, 1, static_cast<std::uint8_t>(track == 0 ? 0xe0 : 0xc0)};
    put(pes, track == 0 ? 0 : payload.size() + 8, 2);
    put(pes, pts ? 0x808005 : 0x800000, 3);
    if (pts) put(pes, 0x21'0001'0001 | pts->count() >> 15 << 17 | (pts->count() & 0x7fff) << 1, 5);
    put(pes, payload);
    write_packets(0x100 + track, pes);
  }

  // `change` gets each picture's number.
  void write(const std::function<void(int, MediaUnit&)>& change = [](int, MediaUnit&) {}) {
    int picture = 0;
    for (const Clip& gop : gops) {
      for (MediaUnit unit : gop.units) {
        if (unit.is_picture()) change(picture++, unit);
        if (!unit.bytes.empty()) write_pes(unit.track, gop.start + unit.pts, unit.bytes);
      }
    }
  }

  std::vector<Clip> cut(std::size_t piece = 1000) {
    Cutter cutter("the input", 1s, complaints.complainer());
    std::vector<Clip> all;
    for (std::size_t at = 0; at < stream.size(); at += piece) {
      for (Clip& gop :
           cutter.push(ByteView(stream).subspan(at, std::min(piece, stream.size() - at))))
        all.push_back(std::move(gop));
    }
    for (Clip& gop : cutter.finish()) all.push_back(std::move(gop));
    return all;
  }

  std::vector<Clip> expect_all(std::size_t piece = 1000) {
    std::vector<Clip> got = cut(piece);
    EXPECT_TRUE(std::ranges::equal(got, gops, {}, &Clip::start, &Clip::start));
    EXPECT_TRUE(std::ranges::equal(got, gops, {}, &Clip::length, &Clip::length));
    EXPECT_TRUE(bytes_of(got, true) == bytes_of(gops, true));
    EXPECT_TRUE(bytes_of(got, false) == bytes_of(gops, false));
    EXPECT_EQ(complaints.text, "");
    return got;
  }

  std::vector<Clip> gops;
  Bytes stream;
  std::map<std::uint16_t, int> counters;
  bool flags_all = false;
  Complaints complaints;
};

TEST_F(OtherMuxer, FlagsNoKeyFrame) {
  write();
  expect_all();
}

TEST_F(OtherMuxer, FlagsEveryPicture) {
  flags_all = true;
  write();
  expect_all();
}

TEST_F(OtherMuxer, ReordersPicturesWithNoDts) {
  write([](int number, MediaUnit& unit) {
    if (!unit.is_key) unit.pts += kPicture * (number % 25 % 3 == 1 ? 2 : -1);
  });
  for (Clip& gop : expect_all()) {
    std::erase_if(gop.units, [](const MediaUnit& unit) { return !unit.is_picture(); });
    EXPECT_TRUE(std::ranges::is_sorted(gop.units, {}, &MediaUnit::dts));
    for (const MediaUnit& unit : gop.units) EXPECT_LE(unit.dts, unit.pts);
  }
}

TEST_F(OtherMuxer, GivesItsParameterSetsOnce) {
  write([](int number, MediaUnit& unit) {
    const auto sets = unit.bytes.begin() + std::ssize(kDelimiter);
    if (unit.is_key && number > 0) unit.bytes.erase(sets, sets + std::ssize(kParameterSets));
  });
  const std::vector<Clip> got = cut();
  ASSERT_EQ(got.size(), 3);
  for (const Clip& gop : got) {
    stream = transport_stream_of({gop});
    ASSERT_EQ(cut().size(), 1);
    const Bytes pictures = bytes_of({gop}, true);
    EXPECT_NE(as_text(pictures).find(as_text(kParameterSets)), std::string_view::npos);
  }
}

TEST_F(OtherMuxer, GaveItsParameterSetsBeforeTheStart) {
  write([](int, MediaUnit& unit) {
    const auto sets = unit.bytes.begin() + std::ssize(kDelimiter);
    if (unit.is_key) unit.bytes.erase(sets, sets + std::ssize(kParameterSets));
  });
  EXPECT_TRUE(cut().empty());
  EXPECT_THAT(complaints.text, HasSubstr("no parameter sets"));
}

TEST_F(OtherMuxer, CutsItsPacketsAnywhereAndTimesFewPictures) {
  std::map<std::size_t, MediaTime> starts;
  Bytes pictures;
  for (Clip& gop : gops) {
    std::erase_if(gop.units, [](const MediaUnit& unit) { return !unit.is_picture(); });
    for (const MediaUnit& unit : gop.units) {
      starts[pictures.size() + 1] = gop.start + unit.pts;
      put(pictures, unit.bytes);
    }
  }
  const Bytes tables = stream;
  for (std::size_t size = 90; size < 1500; size += 37) {
    SCOPED_TRACE(size);
    stream = tables;
    for (std::size_t at = 0; at < pictures.size(); at += size) {
      const auto first = starts.lower_bound(at);
      const bool begins_one = first != starts.end() && first->first < at + size;
      write_pes(0, begins_one ? std::optional(first->second) : std::nullopt,
                ByteView(pictures).subspan(at, std::min(size, pictures.size() - at)));
    }
    const std::vector<Clip> got = cut();
    EXPECT_TRUE(std::ranges::equal(got, gops, {}, &Clip::start, &Clip::start));
    EXPECT_TRUE(bytes_of(got, true) == pictures);
  }
}

TEST_F(OtherMuxer, GivesItsParameterSetsAPacketWithNoTime) {
  write([&](int, MediaUnit& unit) {
    if (!unit.is_key) return;
    const auto slice = unit.bytes.begin() + std::ssize(kDelimiter) + std::ssize(kParameterSets);
    write_pes(0, std::nullopt, Bytes(unit.bytes.begin(), slice));
    unit.bytes.erase(unit.bytes.begin(), slice);
  });
  expect_all();
}

TEST_F(OtherMuxer, ChangesItsTracksWithinAGop) {
  write([&](int number, MediaUnit&) {
    if (number == 30) write_table(0x1000, pmt({{0x81, 2}, {0x1b, 0}, {0x0f, 1}}));
    if (number == 60) write_table(0x1000, pmt({{0x1b, 0}, {0x0f, 1}}));
  });
  for (const Clip& gop : expect_all()) {
    for (const MediaUnit& unit : gop.units) EXPECT_NE(gop.tracks.at(unit.track).type, 0x81);
  }
}

TEST_F(OtherMuxer, PutsItsTableBehindAnotherAndHasRareSoundAndARadioProgram) {
  stream.resize(ts::kPacketBytes);
  write_table(0x1001, pmt({{0x0f, 7}}, 2));
  Bytes sections = section(0xc0, 1, {1, 2, 3});
  put(sections, pmt({{0x1b, 0}, {0x90, 1}}));
  write_table(0x1000, sections);
  write();
  expect_all();
}

TEST_F(OtherMuxer, HasTwoVideosOrATrackThatCannotGo) {
  write_table(0x1001, pmt({{0x1b, 7}}, 2));
  write_table(0x1000, pmt({{0x1b, 0}, {0x86, 9}}));
  cut();
  EXPECT_TRUE(complaints.has_lasting);
  EXPECT_THAT(complaints.text, testing::AllOf(HasSubstr("several programs"), HasSubstr("0x109")));
}

TEST_F(OtherMuxer, WrapsItsPackets) {
  write();
  const Bytes plain = stream;
  Bytes rtp(12, ts::kSyncByte);
  rtp[0] = 0x80;
  for (const auto& [before, after] : {std::pair{rtp, Bytes()}, {Bytes(4), {}}, {{}, Bytes(16)}}) {
    stream.clear();
    for (std::size_t at = 0; at < plain.size(); at += ts::kPacketBytes) {
      put(stream, before);
      put(stream, ByteView(plain).subspan(at, ts::kPacketBytes));
      put(stream, after);
    }
    expect_all(200);
  }
}

TEST_F(OtherMuxer, TimesFewPicturesAndLosesAPacket) {
  Bytes kept;
  for (int number = 0; number < 75; ++number) {
    const Bytes picture = made_up_picture(number % 25 == 0, random_bytes(500, number));
    const std::ptrdiff_t second = std::ssize(stream) + 188;
    const bool is_timed = number % 25 % 13 == 0;
    write_pes(0, is_timed ? std::optional(2s + kPicture * number) : std::nullopt, picture);
    if (number == 28) stream.erase(stream.begin() + second, stream.begin() + second + 188);
    if (number < 28 || number >= 38) put(kept, picture);
  }
  const std::vector<Clip> got = cut();
  ASSERT_EQ(got.size(), 3);
  EXPECT_TRUE(bytes_of(got, true) == kept);
  EXPECT_EQ(got[1].count().pictures, 15);
  EXPECT_EQ(complaints.left_out, (UnitCount{10, 0}));
}

TEST_F(OtherMuxer, LosesAKeyFrameAndWithItOnlyItsGop) {
  write([&](int number, MediaUnit& unit) {
    if (number != 25) return;
    unit.bytes.clear();
    counters[0x100] += 3;
  });
  const std::vector<Clip> got = cut(1 << 16);
  EXPECT_TRUE(bytes_of(got, true) == bytes_of({gops[0], gops[2]}, true));
  EXPECT_EQ(complaints.left_out, (UnitCount{24, 5}));
  EXPECT_FALSE(complaints.has_lasting);
}

// Pictures 30 and 31 have three packets each, and the sound that is between them is gone.
class OtherMuxerWithAHole : public OtherMuxer {
 protected:
  // Returns the pictures that come out.
  std::vector<MediaUnit> without_packet(std::ptrdiff_t lost) {
    std::erase_if(gops[1].units, [](const MediaUnit& unit) { return !unit.is_picture(); });
    for (const std::size_t index : {5, 6})
      gops[1].units[index].bytes = made_up_picture(false, random_bytes(400, index));
    write([&](int number, MediaUnit&) {
      if (number == 32)
        stream.erase(stream.end() - 188 * (6 - lost), stream.end() - 188 * (5 - lost));
    });
    return cut().at(1).units;
  }
};

TEST_F(OtherMuxerWithAHole, LosesTheEndOfAPicture) {
  const std::vector<MediaUnit> got = without_packet(2);
  gops[1].units.erase(gops[1].units.begin() + 5);
  EXPECT_EQ(got, gops[1].units);
  EXPECT_EQ(complaints.left_out, (UnitCount{1, 0}));
}

TEST_F(OtherMuxerWithAHole, KeepsAPictureThatEndedBeforeIt) {
  const std::vector<MediaUnit> got = without_packet(3);
  gops[1].units.erase(gops[1].units.begin() + 6);
  EXPECT_EQ(got, gops[1].units);
}

// Each unit is one packet, so none comes in part.
TEST_F(OtherMuxer, LosesAndLeapsAtRandomAndTheAccountBalances) {
  const Bytes tables = stream;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random(Stream::kLosses, {seed});
    stream = tables;
    complaints = {};
    UnitCount came;
    MediaTime start = 100s;
    for (int count = 0; count < 12; ++count) {
      if (random.below(5) == 0) start += 100ms * random.below(100) - 5s;
      const int pictures = random.below(3) == 0 ? 1 + static_cast<int>(random.below(50)) : 25;
      const Clip gop = made_up_clip({.start = start, .pictures = pictures, .most_bytes = 99});
      start += gop.length;
      for (const MediaUnit& unit : gop.units) {
        const bool is_lost = count > 0 && random.below(30) == 0;
        if (is_lost) ++counters[0x100 + unit.track];
        if (is_lost) continue;
        write_pes(unit.track, gop.start + unit.pts, unit.bytes);
        came += unit.count();
      }
    }
    UnitCount accounted;
    for (const Clip& gop : cut()) accounted += gop.count();
    EXPECT_EQ(accounted += complaints.left_out, came) << seed;
  }
}

TEST(StraySound, SilencesNoOther) {
  Clip first = made_up_clip({});
  first.units.push_back({1, 0xc0, 100s, 100s, true, {1}});
  const Clip second = made_up_clip({.start = 3s});
  EXPECT_EQ(only<MediaUnit>(Demuxer().push(transport_stream_of({first, second}))).size(), 61);
}

}  // namespace
}  // namespace layercast
