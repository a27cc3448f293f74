#include "cluster/receiver/ring.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "cluster/receiver/timetable.h"
#include "core/base/error.h"

namespace layercast::inline receiver {

struct RingNotices {
  std::uint32_t format;
  RingShape shape;
  // A futex. It counts the times that there was news: of run time, a complete segment or guests.
  std::atomic<std::uint32_t> bell;
  // Once true, the two below are valid.
  std::atomic<bool> announced;
  std::atomic<Instant> origin;
  std::atomic<std::uint32_t> unsealed;
};

namespace {

// It covers the result tables too.
constexpr std::uint32_t kFormat = 6;

// When run time leaps by more than this, sleeping readers are woken to set their alarms anew.
constexpr Duration kOversleep = std::chrono::milliseconds(5);

// Which segment has a frame, and how much of it is there. One word, so the two always agree.
struct alignas(std::uint64_t) FrameProgress {
  std::uint32_t segment;
  std::uint32_t arrived;
};

static_assert(std::atomic<FrameProgress>::is_always_lock_free &&
                  std::atomic<Instant>::is_always_lock_free,
              "only lock-free atomics work between processes");

// Readers get a view that they could write through, but their mapping would not let them.
struct Frame {
  Frame(ByteView memory, const RingShape& shape, std::uint32_t segment)
      : Frame(const_cast<std::uint8_t*>(memory.data()) + shape.frame_offset(segment), shape) {}

  Frame(std::uint8_t* start, const RingShape& shape)
      : progress(*reinterpret_cast<std::atomic<FrameProgress>*>(start)),
        origin(*reinterpret_cast<std::atomic<Instant>*>(start + sizeof(FrameProgress))),
        states(reinterpret_cast<std::atomic<SlotState>*>(start + kCacheLine), shape.slots),
        packets(start + shape.packets_offset(), shape.slots * slot_stride(shape.packet_bytes)) {}

  std::atomic<FrameProgress>& progress;
  std::atomic<Instant>&
      origin;  // Of the block's clock. Zero until the frame's first block has one.
  std::span<std::atomic<SlotState>> states;
  ByteSpan packets;
};

const RingNotices& notices_in(ByteView memory) {
  const auto* notices = reinterpret_cast<const RingNotices*>(memory.data());
  if (memory.size() < sizeof(RingNotices) || notices->format != kFormat ||
      notices->shape.bytes() != memory.size()) {
    throw BadInput("the host's ring is in another format; install both programs from one build");
  }
  return *notices;
}

// A reader's mapping would not let it write there either.
Seating seating_in(ByteView memory, const RingShape& shape) {
  return {ByteSpan(const_cast<std::uint8_t*>(memory.data()) + shape.seating_offset(),
                   shape.seating.bytes()),
          shape.seating};
}

}  // namespace

RingShape RingShape::of(const Scenario& scenario, std::string_view settings,
                        const SeatingShape& seating) {
  const std::uint32_t live = first_block_after(scenario, scenario.deadline_of(0) - Duration(1));
  return {.frames = std::min(live + 1, scenario.segments),
          .slots = scenario.budget,
          .packet_bytes = scenario.packet_bytes,
          .settings_bytes = static_cast<std::uint32_t>(settings.size()),
          .seating = seating};
}

std::size_t RingShape::seating_offset() const {
  return round_up(sizeof(RingNotices) + settings_bytes, kCacheLine);
}

std::size_t RingShape::packets_offset() const { return kCacheLine + round_up(slots, kCacheLine); }

std::size_t RingShape::frame_bytes() const {
  return packets_offset() + slots * slot_stride(packet_bytes);
}

std::size_t RingShape::frame_offset(std::uint32_t segment) const {
  return round_up(seating_offset() + seating.bytes(), kCacheLine) +
         segment % frames * frame_bytes();
}

std::size_t RingShape::bytes() const { return frame_offset(0) + frames * frame_bytes(); }

RingWriter::RingWriter(ByteSpan memory, const RingShape& shape, std::string_view settings)
    : memory_(memory), shape_(shape), notices_(*new (memory.data()) RingNotices{kFormat, shape}) {
  ensure(memory.size() == shape.bytes() && settings.size() == shape.settings_bytes);
  std::ranges::copy(settings, memory.begin() + sizeof(RingNotices));
}

void RingWriter::announce(const Schedule& schedule) {
  const Instant before = notices_.origin.exchange(schedule.origin, std::memory_order_relaxed);
  // Release: the host has finished reading the result table rows that this lets receivers reuse.
  notices_.unsealed.store(schedule.unsealed, std::memory_order_release);
  const bool first = !notices_.announced.exchange(true, std::memory_order_release);
  if (first || before - schedule.origin > kOversleep) ring_bell();
}

void RingWriter::advance_clock(std::uint32_t segment, Instant origin) {
  const Frame frame(memory_, shape_, segment);
  const std::uint32_t holder = frame.progress.load(std::memory_order_relaxed).segment;
  const Instant before = frame.origin.load(std::memory_order_relaxed);
  if (holder > segment || (holder == segment && before != Instant() && before <= origin)) return;
  // The frame's last block is past its deadline by this clock too, so its readers may see it.
  frame.origin.store(origin, std::memory_order_relaxed);
  take_frame(segment);
}

bool RingWriter::take_frame(std::uint32_t segment) {
  const Frame frame(memory_, shape_, segment);
  const std::uint32_t holder = frame.progress.load(std::memory_order_relaxed).segment;
  if (holder < segment) {
    // As in a sequence lock: whoever reads any of the new bytes will see in lapped() that the frame
    // has changed hands. With none arrived, the new segment's readers do not look at the states.
    frame.progress.store({segment, 0}, std::memory_order_release);
    std::atomic_thread_fence(std::memory_order_release);
    for (auto& state : frame.states) state.store(SlotState::kMissing, std::memory_order_relaxed);
  }
  return holder <= segment;
}

void RingWriter::close(std::uint32_t segment) {
  if (!take_frame(segment)) return;
  const FrameProgress before =
      Frame(memory_, shape_, segment)
          .progress.exchange({segment, shape_.slots}, std::memory_order_release);
  if (before.arrived < shape_.slots) ring_bell();
}

bool RingWriter::write(std::uint32_t segment, std::uint32_t slot, ByteView packet) {
  ensure(slot < shape_.slots && packet.size() <= slot_bytes(shape_.packet_bytes));
  if (!take_frame(segment)) return false;
  const Frame frame(memory_, shape_, segment);
  FrameProgress progress = frame.progress.load(std::memory_order_relaxed);
  if (frame.states[slot].load(std::memory_order_relaxed) != SlotState::kMissing) return false;

  std::ranges::copy(packet, frame.packets.begin() + slot * slot_stride(shape_.packet_bytes));
  // Release: whoever sees the state sees the packet, and whoever sees the count sees the states.
  frame.states[slot].store(packet.empty() ? SlotState::kIdle : SlotState::kPacket,
                           std::memory_order_release);
  frame.progress.store({segment, ++progress.arrived}, std::memory_order_release);
  if (progress.arrived == shape_.slots) ring_bell();
  return true;
}

Seating RingWriter::seating() const { return seating_in(memory_, shape_); }

void RingWriter::ring_bell() {
  // Release: whoever sees the new count sees the news.
  notices_.bell.fetch_add(1, std::memory_order_release);
  syscall(SYS_futex, &notices_.bell, FUTEX_WAKE, INT_MAX);
}

RingReader::RingReader(ByteView memory)
    : memory_(memory),
      notices_(notices_in(memory)),
      shape_(notices_.shape),
      seating_(seating_in(memory, shape_)),
      states_(shape_.slots) {}

std::string_view RingReader::settings() const {
  return as_text(memory_.subspan(sizeof(RingNotices), shape_.settings_bytes));
}

std::optional<Schedule> RingReader::schedule() const {
  if (!notices_.announced.load(std::memory_order_acquire)) return std::nullopt;
  return Schedule{notices_.origin.load(std::memory_order_relaxed),
                  notices_.unsealed.load(std::memory_order_acquire)};
}

Duration RingReader::time_of(std::uint32_t segment, Instant now) const {
  const Frame frame(memory_, shape_, segment);
  const bool held = frame.progress.load(std::memory_order_acquire).segment == segment;
  const Instant own = held ? frame.origin.load(std::memory_order_relaxed) : Instant();
  const Instant origin = own != Instant() ? own : notices_.origin.load(std::memory_order_relaxed);
  return now - origin;
}

std::uint32_t RingReader::arrived(std::uint32_t segment) const {
  const FrameProgress progress =
      Frame(memory_, shape_, segment).progress.load(std::memory_order_acquire);
  return progress.segment == segment ? progress.arrived : 0;
}

bool RingReader::is_whole(std::uint32_t segment) const {
  return std::ranges::none_of(Frame(memory_, shape_, segment).states, [](const auto& state) {
    return state.load(std::memory_order_relaxed) == SlotState::kMissing;
  });
}

SegmentAir RingReader::air(RunId run, std::uint32_t segment) {
  const Frame frame(memory_, shape_, segment);
  if (arrived(segment) == 0) {
    std::ranges::fill(states_, SlotState::kMissing);
  } else {
    std::ranges::transform(frame.states, states_.begin(),
                           [](const auto& state) { return state.load(std::memory_order_acquire); });
  }
  return {run, segment, shape_.packet_bytes, states_, frame.packets};
}

bool RingReader::lapped(std::uint32_t segment) const {
  // Keeps the reading of packets before this load.
  std::atomic_thread_fence(std::memory_order_acquire);
  return Frame(memory_, shape_, segment).progress.load(std::memory_order_relaxed).segment > segment;
}

std::uint32_t RingReader::bell() const { return notices_.bell.load(std::memory_order_acquire); }

void RingReader::sleep(std::uint32_t bell, Duration longest) const {
  if (longest <= Duration::zero()) return;
  const auto seconds = std::chrono::floor<std::chrono::seconds>(longest);
  const timespec limit{seconds.count(), (longest - seconds).count()};
  syscall(SYS_futex, &notices_.bell, FUTEX_WAIT, bell, &limit);
}

}  // namespace layercast::inline receiver
