#include "cluster/tower/transmitter.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/collector/progress_record.h"
#include "cluster/feed/timing.h"
#include "core/base/error.h"
#include "core/coding/encoder.h"
#include "core/scenario/source.h"

namespace layercast::inline tower {
namespace {

// Of the slots that were sent, the operator is told of so many ranges.
constexpr std::size_t kRangesTold = 64;
constexpr Duration kPauseAfterSetback = std::chrono::seconds(1);

// The upper bound, which the hosts' blocks follow too. Hosts begin no block in more doubt than a
// quarter of the lead, so one slow answer about the time cannot make a tower send far too early.
Duration sending_time(const KnownRun& run, Instant now) {
  const RunClock& clock = *run.clock();
  return std::min(clock.at_most(now), clock.at_least(now) + run.fixed()->schedule.lead() / 4);
}

// Throws an Error unless this tower can make the very packets that the plan stands for.
std::map<SlotNumber, std::string> encode_bundles(const FixedRun& run, const Plan& plan) {
  const Scenario& scenario = run.settings.scenario;
  if (!run.settings.fits(plan)) throw BadInput("the stored plan does not fit the run");
  const std::vector<Bytes> layers = read_layers(scenario, plan.segment);
  if (contents_of(plan, layers) != plan.contents) {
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
                         Handlers handlers)
    : run_(run),
      server_(server),
      handlers_(std::move(handlers)),
      aired_(
          context.metrics.counter("tower_slots_aired_total", "Slots sent before their air time")),
      late_(context.metrics.counter("tower_slots_late_total",
                                    "Slots kept off air because their time had passed")),
      unplanned_(context.metrics.counter("tower_slots_unplanned_total",
                                         "Slots kept off air for want of a plan")),
      wrong_sources_(context.metrics.counter("tower_segments_refused_total",
                                             "Segments whose video did not match their plan")),
      predecessor_(read_progress(context.data_directory / kProgressFile)),
      worker_(context.loop) {}

std::optional<Duration> Transmitter::advance() {
  if (!run_.fixed()) return std::nullopt;
  const std::optional<Duration> wait = run_.clock() ? send_due_bundles() : std::nullopt;
  encode_ahead();
  return wait;
}

std::uint64_t Transmitter::slots_settled() const {
  std::uint64_t slots = progress_.next_slot;
  for (const Range range : progress_.settled.ranges()) slots += range.size();
  return slots;
}

Airing Transmitter::airing() const {
  const auto& lost_to = progress_.gap_slots_lost_to;
  const auto worst =
      std::ranges::max_element(lost_to, {}, [](const auto& kind) { return kind.second.slots; });
  return {progress_.sent, progress_.next_slot,
          worst == lost_to.end() ? "was down or held up" : worst->second.why};
}

std::string Transmitter::obstacle() const {
  return progress_.setbacks.empty() ? "" : progress_.setbacks.begin()->second.trouble;
}

bool Transmitter::primed() const {
  return !progress_.waiting.empty() ||
         (run_.fixed() && progress_.next_slot == run_.fixed()->schedule.end());
}

// The slots that passed while this tower was down are late too. Its disk tells how far it had got,
// or at least which blocks it had begun.
void Transmitter::start_sending() {
  const SlotNumber next = progress_.next_slot = run_.oldest_useful(BootClock::now());
  if (!predecessor_) return;
  const IncarnationProgress& last = predecessor_->progress;
  SlotNumber& unsent = progress_.sent_before_restart;
  if (last.incarnation.run == run_.id()) {
    unsent = last.slots_settled > 0 ? last.slots_settled
                                    : run_.fixed()->schedule.first_slot_of(last.next_segment);
  }
  late_.Increment(static_cast<double>(next - std::min(next, unsent)));
}

std::optional<Duration> Transmitter::send_due_bundles() {
  const FeedSchedule& schedule = run_.fixed()->schedule;
  const RunClock& clock = *run_.clock();
  SlotNumber& next = progress_.next_slot;
  if (!std::exchange(progress_.started, true)) start_sending();

  while (next < schedule.end()) {
    const Instant now = BootClock::now();
    const Duration time = sending_time(run_, now);
    const SlotNumber due_end = std::max(next, schedule.next_to_send(time));
    const std::optional<SlotNumber> slot = most_urgent(due_end, now);
    if (!slot) {
      if (due_end == schedule.end()) break;
      return schedule.send_time(due_end) - time;
    }
    if (now < progress_.paced_until && clock.at_least(now) > Duration::zero()) {
      return progress_.paced_until - now;
    }
    send(schedule.bundle_of(*slot), now);
  }
  return std::nullopt;
}

std::optional<SlotNumber> Transmitter::most_urgent(SlotNumber due_end, Instant now) {
  const FeedSchedule& schedule = run_.fixed()->schedule;
  std::optional<SlotNumber> urgent;
  const RangeSet due = RangeSet({progress_.next_slot, due_end}).without(progress_.settled);
  for (Range rest : due.ranges()) {
    while (rest.begin < rest.end) {
      const SlotNumber end =
          std::min(rest.end, schedule.first_slot_of(schedule.segment_of(rest.begin) + 1));
      const std::optional<SlotNumber> slot = first_to_send({rest.begin, end}, now);
      if (slot && (!urgent || schedule.air_time(*slot) < schedule.air_time(*urgent))) urgent = slot;
      rest.begin = end;
    }
  }
  return urgent;
}

// Within one block, slots are on air in their order. It gives up those that can never be sent.
std::optional<SlotNumber> Transmitter::first_to_send(Range block, Instant now) {
  const FeedSchedule& schedule = run_.fixed()->schedule;
  const std::uint32_t segment = schedule.segment_of(block.begin);
  const bool planned = handlers_.find_plan(segment) != nullptr;
  const bool set_back = progress_.setbacks.contains(segment);
  for (SlotNumber slot = block.begin; slot < block.end;) {
    const Range slots = schedule.bundle_of(slot);
    const auto encoded = progress_.waiting.lower_bound(slot);
    if (schedule.air_time(slot) <= run_.clock()->at_most(now)) {
      give_up(slots, planned && !set_back ? late_ : unplanned_);
    } else if (set_back || encoded == progress_.waiting.end()) {
      break;
    } else if (encoded->first != slot || !planned) {
      // Segments are first tried in order, so this one never will be.
      give_up(slots, unplanned_);
    } else {
      return slot;
    }
    slot = slots.end;
  }
  return std::nullopt;
}

void Transmitter::settle(Range slots) {
  RangeSet& settled = progress_.settled;
  settled.add(slots);
  if (const Range first = settled.ranges().front(); first.begin == progress_.next_slot) {
    progress_.next_slot = first.end;
    settled.remove(first);
  }
}

// Once the air has begun, a backlog is paced so that it does not flood the relays. While nobody
// reads, a restarted tower takes no time over what it had sent, so that it can stand in for the
// other.
void Transmitter::send(Range slots, Instant now) {
  const FeedSchedule& schedule = run_.fixed()->schedule;
  const Duration length = schedule.send_time(slots.end) - schedule.send_time(slots.begin);
  if (server_.has_readers() || slots.begin >= progress_.sent_before_restart) {
    progress_.paced_until =
        std::clamp(progress_.paced_until, now - kBeat, now) + length / kCatchUpSpeed;
  }
  server_.publish(slots, std::move(progress_.waiting.at(slots.begin)));
  aired_.Increment(static_cast<double>(slots.size()));
  RangeSet& sent = progress_.sent;
  sent.add(slots);
  if (sent.ranges().size() > kRangesTold) sent.remove(sent.ranges().front());
  settle(slots);
  handlers_.sent(slots, now);
}

void Transmitter::give_up(Range slots, Counter& counter) {
  settle(slots);
  counter.Increment(static_cast<double>(slots.size()));
  const std::uint32_t segment = run_.fixed()->schedule.segment_of(slots.begin);
  auto& lost_to = progress_.gap_slots_lost_to;
  if (progress_.sent.contains(slots.begin - 1)) lost_to.clear();
  std::string why;
  if (handlers_.find_plan(segment) == nullptr) {
    why = handlers_.why_no_plan(segment);
  } else if (progress_.setbacks.contains(segment)) {
    why = "cannot encode: " + progress_.setbacks.at(segment).trouble;
  } else if (progress_.pace.is_slow(run_.fixed()->schedule)) {
    why = "cannot encode as fast as segments go on air";
  }
  if (why.empty()) return;
  Loss& loss = lost_to[why.substr(0, why.find(':'))];
  if (loss.why.empty()) loss.why = why;
  loss.slots += slots.size();
}

void Transmitter::encode_ahead() {
  Bundles& waiting = progress_.waiting;
  waiting.erase(waiting.begin(), waiting.lower_bound(progress_.next_slot));
  if (encoding_) return;

  const FeedSchedule& schedule = run_.fixed()->schedule;
  auto& setbacks = progress_.setbacks;
  setbacks.erase(setbacks.begin(), setbacks.lower_bound(schedule.segment_of(progress_.next_slot)));
  const Instant now = BootClock::now();
  const Duration horizon = schedule.ahead() + schedule.timeline().frame_length() + kBeat;
  const std::uint32_t last =
      run_.clock() ? schedule.frame_at(sending_time(run_, now) + horizon) : 0;
  const std::uint32_t in_reach =
      run_.clock() ? progress_.pace.first_in_reach(schedule, sending_time(run_, now)) : 0;
  const std::uint32_t first =
      std::max({progress_.next_to_encode, schedule.segment_of(progress_.next_slot),
                std::min(in_reach, last)});
  // Plans arrive in order, so a segment without one before a segment with one will get none.
  for (std::uint32_t segment = first; segment <= last; ++segment) {
    if (const Plan* plan = handlers_.find_plan(segment)) return encode(*plan);
  }
  progress_.pace.caught_up();
  for (const auto& [segment, setback] : setbacks) {
    const Plan* plan = handlers_.find_plan(segment);
    if (plan != nullptr && setback.next_try <= now) return encode(*plan);
  }
}

void Transmitter::encode(const Plan& plan) {
  struct Result {
    Bundles bundles;
    std::string trouble;
  };
  const auto result = std::make_shared<Result>();
  const auto job = [fixed = run_.fixed(), plan, result] {
    try {
      result->bundles = encode_bundles(*fixed, plan);
    } catch (const Error& error) {
      result->trouble = error.what();
    }
  };
  encoding_ = true;
  progress_.next_to_encode = std::max(progress_.next_to_encode, plan.segment + 1);
  worker_.submit(
      job, [this, fixed = run_.fixed(), segment = plan.segment, result, began = BootClock::now()] {
        encoding_ = false;
        if (fixed == run_.fixed()) {
          progress_.pace.took(BootClock::now() - began);
          progress_.waiting.merge(result->bundles);
          if (result->trouble.empty()) {
            progress_.setbacks.erase(segment);
          } else {
            note_setback(segment, result->trouble);
          }
        }
        handlers_.encoded();
      });
}

void Transmitter::note_setback(std::uint32_t segment, const std::string& trouble) {
  const Setback setback{trouble, BootClock::now() + kPauseAfterSetback};
  if (!progress_.setbacks.insert_or_assign(segment, setback).second) return;
  spdlog::error("segment {} stays off air unless this is put right in time: {}", segment, trouble);
  wrong_sources_.Increment();
}

}  // namespace layercast::inline tower
