#include "cluster/tower/transmitter.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/base/error.h"
#include "core/coding/encoder.h"
#include "core/scenario/source.h"

namespace layercast::inline tower {
namespace {

using namespace std::chrono_literals;

// Between the decision to air a bundle and its leaving the process.
constexpr Duration kSendingTime = 10ms;
// A segment is encoded this long, and one segment, before it starts.
constexpr Duration kEncodingLead = 100ms;

// Throws an Error unless this tower can make the very packets that the plan stands for.
std::map<SlotNumber, std::string> encode_bundles(const FixedRun& run, const Plan& plan) {
  const Scenario& scenario = run.settings.scenario;
  if (plan.run != run.settings.id || plan.coding_version != kCodingVersion ||
      plan.packet_bytes != scenario.packet_bytes ||
      plan.allocation.schedule.size() != scenario.budget) {
    throw BadInput("the stored plan does not fit the run");
  }
  const std::vector<Bytes> layers = read_layers(scenario, plan.segment);
  if (contents_of(layers) != plan.contents) {
    throw BadInput("this tower's video differs from the one that was planned");
  }

  const EncodedSegment encoded(plan, layers);
  const SlotNumber base = run.schedule.first_slot_of(plan.segment);
  std::map<SlotNumber, std::string> bundles;
  for (SlotNumber slot = base; slot < base + scenario.budget;) {
    const Range slots = run.schedule.bundle_of(slot);
    Bundle bundle{slot};
    for (; slot < slots.end; ++slot) {
      bundle.packets.emplace_back(as_text(encoded.packet(slot - base)));
    }
    bundles[slots.begin] = serialize(FeedMessage{plan.run, std::move(bundle)});
  }
  return bundles;
}

}  // namespace

Transmitter::Transmitter(const NodeContext& context, const KnownRun& run, FeedServer& server,
                         PlanFinder find_plan, std::function<void()> encoded)
    : run_(run),
      server_(server),
      find_plan_(std::move(find_plan)),
      encoded_(std::move(encoded)),
      aired_(context.metrics.counter("tower_slots_aired_total", "Slots put on air")),
      late_(context.metrics.counter("tower_slots_late_total",
                                    "Slots kept off air because their time had passed")),
      unplanned_(context.metrics.counter("tower_slots_unplanned_total",
                                         "Slots kept off air for want of a plan")),
      wrong_sources_(context.metrics.counter("tower_segments_refused_total",
                                             "Segments whose video did not match their plan")),
      worker_(context.loop) {}

std::optional<Duration> Transmitter::advance() {
  if (!run_.fixed()) return std::nullopt;
  const std::optional<Duration> wait = run_.clock() ? air_due_bundles() : std::nullopt;
  encode_ahead();
  return wait;
}

bool Transmitter::primed() const {
  return !progress_.waiting.empty() ||
         (run_.fixed() && progress_.next_slot == run_.fixed()->schedule.end());
}

std::string Transmitter::obstacle() const {
  // A bundle waits for its last slot by the lower bound, and is late with its first by the upper.
  constexpr Duration kMostDoubt = kLatestAiring - kSendingTime - kBundlePeriod;
  if (!run_.clock() || run_.clock()->doubt(BootClock::now()) < kMostDoubt) return progress_.trouble;
  return fmt::format(
      "slots stay off air, because the round trip to the operator takes {:.0f} ms or more and "
      "leaves run time in doubt. Start `run` nearer the towers",
      to_seconds(kMostDoubt) * 1000);
}

std::optional<Duration> Transmitter::air_due_bundles() {
  const FeedSchedule& schedule = run_.fixed()->schedule;
  const RunClock& clock = *run_.clock();
  SlotNumber& next = progress_.next_slot;
  if (!std::exchange(progress_.started, true)) {
    next = schedule.next_slot(clock.at_least(BootClock::now()) - kLatestAiring);
    if (next < schedule.end()) next = schedule.bundle_of(next).begin;
  }

  while (next < schedule.end()) {
    const Range slots = schedule.bundle_of(next);
    const Instant now = BootClock::now();
    const Duration wait = schedule.start_of(slots.end - 1) - clock.at_least(now);
    if (wait > Duration::zero()) return wait;

    const bool planned = find_plan_(schedule.segment_of(next)) != nullptr;
    const auto bundle = progress_.waiting.find(next);
    if (clock.at_most(now) - schedule.start_of(next) > kLatestAiring - kSendingTime) {
      (planned ? late_ : unplanned_).Increment(static_cast<double>(slots.size()));
    } else if (planned && bundle != progress_.waiting.end()) {
      server_.publish(slots, std::move(bundle->second));
      aired_.Increment(static_cast<double>(slots.size()));
    } else {
      break;
    }
    next = slots.end;
  }
  return std::nullopt;
}

void Transmitter::encode_ahead() {
  Bundles& waiting = progress_.waiting;
  waiting.erase(waiting.begin(), waiting.lower_bound(progress_.next_slot));
  if (encoding_) return;

  const FeedSchedule& schedule = run_.fixed()->schedule;
  const std::uint32_t last =
      run_.clock()
          ? schedule.segment_at(run_.clock()->at_least(BootClock::now()) + kEncodingLead) + 1
          : 0;
  const std::uint32_t first =
      std::max(progress_.next_to_encode, schedule.segment_of(progress_.next_slot));
  // Plans arrive in order, so a segment without one before a segment with one will get none.
  for (std::uint32_t segment = first; segment <= last; ++segment) {
    if (const Plan* plan = find_plan_(segment)) return encode(*plan);
  }
}

void Transmitter::encode(const Plan& plan) {
  struct Result {
    Bundles bundles;
    std::string trouble;
  };
  const auto result = std::make_shared<Result>();
  const auto job = [this, fixed = run_.fixed(), plan, result] {
    try {
      result->bundles = encode_bundles(*fixed, plan);
    } catch (const Error& error) {
      spdlog::error("segment {} stays off air: {}", plan.segment, error.what());
      wrong_sources_.Increment();
      result->trouble = error.what();
    }
  };
  encoding_ = true;
  progress_.next_to_encode = plan.segment + 1;
  worker_.submit(job, [this, fixed = run_.fixed(), result] {
    encoding_ = false;
    if (fixed == run_.fixed()) {
      progress_.waiting.merge(result->bundles);
      progress_.trouble = result->trouble;
    }
    encoded_();
  });
}

}  // namespace layercast::inline tower
