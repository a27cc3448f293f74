#include "core/coding/stored/long_header.h"

#include <gtest/gtest.h>

#include <cstring>

namespace layercast {
namespace {

LabelledHeader head_of(const CodeRows& rows, PacketRole role) {
  return {.label = {.version = 4, .payload_bytes = 10},
          .header = {.layering = {1}, .layer = 1, .rows = rows, .role = role},
          .stored_content = {41}};
}

TEST(LongHeader, IsRefusedIfItHasTheBitsOfTwoCodes) {
  constexpr std::uint8_t kBinary = 1 << 2;
  constexpr std::uint8_t kGroups = 1 << 3;
  constexpr std::uint8_t kRepeated = 1 << 4;
  for (const auto& [rows, bit] : {std::pair<CodeRows, std::uint8_t>{GroupedRows{2}, kBinary},
                                  {GroupedRows{2}, kRepeated},
                                  {RoundRows{2}, kBinary},
                                  {RoundRows{2}, kGroups},
                                  {DrawnRows{{2}}, kRepeated}}) {
    Bytes packet(kSlotHeadBytes + 10);
    write_long_header(head_of(rows, {}), packet);
    const auto survives = [&] {
      const std::uint64_t check = checksum(ByteView(packet).first(kCheckedLongHeaderBytes)).low;
      std::memcpy(&packet[kCheckedLongHeaderBytes], &check,
                  kSlotHeadBytes - kCheckedLongHeaderBytes);
      return parse_long_header(packet).has_value();
    };
    EXPECT_TRUE(survives());
    packet[1] |= bit;
    EXPECT_FALSE(survives());
  }
}

TEST(LongHeader, IsRefusedIfItNamesWhatCannotExist) {
  const auto survives = [](void (*change)(LabelledHeader&)) {
    LabelledHeader header = head_of(GroupedRows{2}, {PacketKind::kLocal, 256 + 253});
    change(header);
    Bytes packet(kSlotHeadBytes + 10);
    write_long_header(header, packet);
    return parse_long_header(packet).has_value();
  };
  EXPECT_TRUE(survives([](LabelledHeader&) {}));
  EXPECT_TRUE(survives([](LabelledHeader& h) { h.header.role = {PacketKind::kSource, 4}; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { h.header.role = {PacketKind::kSource, 5}; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { ++h.header.role.index; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { h.header.role.index += 256; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { h.header.rows = GroupedRows{1}; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { h.header.rows = GroupedRows{6}; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { h.label.version = 5; }));
  static constexpr auto kAsXorRow = [](LabelledHeader& h) {
    h.header.rows = RoundRows{2};
    h.header.role = {PacketKind::kXor, 3 * kMaxXorRounds - 1};
  };
  EXPECT_TRUE(survives(kAsXorRow));
  EXPECT_FALSE(survives([](LabelledHeader& h) { kAsXorRow(h), ++h.header.role.index; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { kAsXorRow(h), h.header.rows = RoundRows{0}; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { kAsXorRow(h), h.header.rows = RoundRows{6}; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { kAsXorRow(h), h.label.version = 2; }));
  static constexpr auto kAsShuffled = [](LabelledHeader& h) {
    h.header.rows = DrawnRows{{2}};
    h.header.role = {PacketKind::kXor, 0xffffff};
  };
  EXPECT_TRUE(survives(kAsShuffled));
  EXPECT_FALSE(survives([](LabelledHeader& h) { kAsShuffled(h), h.header.rows = DrawnRows{{0}}; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { kAsShuffled(h), h.header.rows = DrawnRows{{6}}; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { kAsXorRow(h), h.label.version = 5; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { kAsShuffled(h), h.label.version = 3; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { kAsShuffled(h), h.label.version = 5; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { h.header.layer = 0; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { h.header.layer = 2; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { h.label.mode = 16; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { h.label.payload_bytes = 0; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { h.header.layering.empty = 1; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { h.stored_content.bytes = 10'000; }));
  EXPECT_FALSE(survives([](LabelledHeader& h) { h.stored_content.bytes = 4'000'000'000; }));
}

}  // namespace
}  // namespace layercast
