#include "cluster/receiver/ring.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "cluster/receiver/shared_memory.h"
#include "core/base/error.h"
#include "support/small_run.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using Access = Mapping::Access;

constexpr RingShape kShape{.frames = 3, .slots = 4, .packet_bytes = 100, .settings_bytes = 5};
constexpr std::size_t kPacketBytes = slot_bytes(kShape.packet_bytes);

Bytes packet_of(std::uint32_t segment, std::uint32_t slot) {
  Bytes packet(kPacketBytes, segment * kShape.slots + slot);
  return packet;
}

Bytes packet_in(const SegmentAir& air, std::uint32_t slot) {
  const ByteView packet = air.packets.subspan(slot * slot_stride(air.packet_bytes), kPacketBytes);
  return {packet.begin(), packet.end()};
}

class Ring : public testing::Test {
 protected:
  void fill(std::uint32_t segment) {
    for (std::uint32_t slot = 0; slot < kShape.slots; ++slot) {
      writer.write(segment, slot, packet_of(segment, slot));
    }
  }

  Descriptor memory = make_shared_memory("test", kShape.bytes());
  Mapping writable{memory, Access::kReadWrite};
  RingWriter writer{writable.bytes(), kShape, "hello"};
  Mapping readable{memory, Access::kReadOnly};
  RingReader reader{readable.bytes()};
};

TEST_F(Ring, SlotsComeInAnyOrderAndAreReadWhereTheyLie) {
  EXPECT_EQ(reader.settings(), "hello");
  EXPECT_TRUE(writer.write(7, 2, packet_of(7, 2)));
  EXPECT_TRUE(writer.write(7, 0, {}));

  const SegmentAir air = reader.air(1, 7);
  writer.write(7, 1, packet_of(7, 1));
  EXPECT_THAT(
      std::vector(air.slots.begin(), air.slots.end()),
      ElementsAre(SlotState::kIdle, SlotState::kMissing, SlotState::kPacket, SlotState::kMissing));
  EXPECT_EQ(packet_in(air, 2), packet_of(7, 2));
  EXPECT_EQ(reinterpret_cast<std::uintptr_t>(air.packets.data()) % kCacheLine, 0);
  EXPECT_EQ(reader.arrived(7), 3);
}

TEST_F(Ring, ASlotIsWrittenOnce) {
  fill(0);
  EXPECT_FALSE(writer.write(0, 1, packet_of(9, 9)));
  EXPECT_EQ(packet_in(reader.air(1, 0), 1), packet_of(0, 1));
  EXPECT_EQ(reader.arrived(0), kShape.slots);
}

TEST_F(Ring, ALaterSegmentTakesTheFrameAndShowsNothingOfTheEarlier) {
  fill(1);
  const SegmentAir before = reader.air(1, 4);
  EXPECT_THAT(std::vector(before.slots.begin(), before.slots.end()), Each(SlotState::kMissing));
  EXPECT_FALSE(reader.lapped(1));

  writer.write(4, 3, packet_of(4, 3));
  EXPECT_TRUE(reader.lapped(1));
  EXPECT_EQ(reader.arrived(1), 0);
  EXPECT_EQ(std::ranges::count(reader.air(1, 4).slots, SlotState::kMissing), 3);
  EXPECT_FALSE(writer.write(1, 0, packet_of(1, 0)));
}

TEST_F(Ring, TheBellRingsOnceASegmentAndIsNeverSleptThrough) {
  const std::uint32_t bell = reader.bell();
  fill(0);
  EXPECT_EQ(reader.bell(), bell + 1);
  const Instant limit = BootClock::now() + 1h;
  reader.sleep(bell, 1h);
  EXPECT_LT(BootClock::now(), limit);
}

TEST_F(Ring, ABlocksClockNeverGoesBackAndIsThereForAReaderThatComesLater) {
  const auto hours_of = [&](std::uint32_t segment) {
    return RingReader(readable.bytes()).time_of(segment, BootClock::now()) / 1h;
  };
  const Instant now = BootClock::now();
  writer.advance_clock(0, now - 5h);
  writer.advance_clock(0, now - 2h);
  writer.announce({now - 2h});
  EXPECT_EQ(hours_of(0), 5);
  EXPECT_EQ(hours_of(1), 2);
  EXPECT_EQ(hours_of(kShape.frames), 2);
  writer.advance_clock(0, now - 6h);
  EXPECT_EQ(hours_of(0), 6);
  writer.advance_clock(kShape.frames, now - 3h);
  EXPECT_EQ(hours_of(kShape.frames), 3);
}

TEST_F(Ring, NobodyElseCanWriteOrShrinkIt) {
  forbid_new_writers(memory);
  const Mapping later(memory, Access::kReadOnly);
  EXPECT_THROW(Mapping(memory, Access::kReadWrite), MachineFailure);
  EXPECT_NE(mprotect(later.bytes().data(), 1, PROT_WRITE), 0);
  EXPECT_NE(ftruncate(memory.get(), 0), 0);
  fill(0);
  EXPECT_EQ(RingReader(later.bytes()).arrived(0), kShape.slots);
}

TEST_F(Ring, AnotherFormatIsRefused) {
  ++writable.bytes()[0];
  EXPECT_THROW(RingReader{readable.bytes()}, BadInput);
}

// Both ends use one mapping, since ThreadSanitizer knows memory by its address.
TEST_F(Ring, ASlotThatIsSeenIsWhole) {
  constexpr std::uint32_t kSegments = 3000;
  std::atomic<std::uint32_t> finished = 0;
  std::jthread writing([&] {
    for (std::uint32_t segment = 0; segment < kSegments; ++segment) {
      if (segment >= kShape.frames) finished.wait(segment - kShape.frames);
      fill(segment);
    }
  });
  RingReader close_reader(writable.bytes());
  for (std::uint32_t segment = 0; segment < kSegments;) {
    const std::uint32_t bell = close_reader.bell();
    const std::uint32_t arrived = close_reader.arrived(segment);
    const SegmentAir air = close_reader.air(1, segment);
    EXPECT_GE(std::ranges::count(air.slots, SlotState::kPacket), arrived);
    for (std::uint32_t slot = 0; slot < kShape.slots; ++slot) {
      if (air.slots[slot] != SlotState::kPacket) continue;
      EXPECT_EQ(packet_in(air, slot), packet_of(segment, slot));
    }
    if (arrived < kShape.slots) {
      close_reader.sleep(bell, 1h);
    } else {
      finished = ++segment;
      finished.notify_one();
    }
  }
}

TEST_F(Ring, AReaderThatIsNotLappedHasReadTheTruthFromAWriterThatNeverWaits) {
  std::atomic<std::uint32_t> newest = 0;
  fill(0);
  const std::jthread writing([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      fill(newest + 1);
      ++newest;
    }
  });
  for (int trusted = 0; trusted < 20'000 || newest < 1000;) {
    const std::uint32_t segment = newest;
    const Bytes packet = packet_in(reader.air(1, segment), 0);
    if (reader.lapped(segment)) continue;
    ASSERT_EQ(packet, packet_of(segment, 0));
    ++trusted;
  }
}

TEST(SharedMemory, MoreThanTheMachineHasIsRefusedByName) {
  EXPECT_THAT([] { make_shared_memory("test", std::size_t{1} << 50); },
              testing::ThrowsMessage<MachineFailure>(testing::HasSubstr("less memory available")));
}

}  // namespace
}  // namespace layercast
