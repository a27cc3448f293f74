#include "live/send/cluster_sender.h"

#include <utility>

#include "cluster/feed/timing.h"
#include "core/coding/header/label.h"

namespace layercast::inline live {

ClusterSender::ClusterSender(Loop& loop, const ClusterDirectory& cluster, const UdpSender& socket,
                             Callbacks callbacks)
    : loop_(loop),
      socket_(socket),
      callbacks_(std::move(callbacks)),
      all_well_at_(BootClock::now()),
      tap_(loop, cluster, [this](const Bundle& bundle) { take(bundle); }),
      beat_(loop.every(kBundlePeriod, [this] { step(); })) {}

void ClusterSender::take(const Bundle& bundle) {
  const FeedSchedule& schedule = tap_.run().fixed()->schedule;
  const RunClock& clock = *tap_.run().clock();
  const Instant start = clock.earliest_start + (clock.latest_start - clock.earliest_start) / 2;
  const Instant now = BootClock::now();
  SlotNumber slot = bundle.first_slot;
  for (const std::string& packet : bundle.packets) {
    const std::uint32_t segment = schedule.segment_of(slot);
    const Instant due = start + schedule.air_time(slot++);
    // No receiver reads the packets of a plan that an earlier release stored.
    const std::optional<LabelledHeader> head = parse_labelled_header(as_bytes(packet));
    if (!head || head->label.version != kHeaderVersion || due < now) continue;
    const ByteView on_air = without_label(as_bytes(packet));
    queue_.add(due, Bytes(on_air.begin(), on_air.end()));
    if (segment >= next_to_report_) ++packets_[segment];
  }
  air_->wake();
}

void ClusterSender::step() {
  const KnownRun& run = tap_.run();
  const Instant now = BootClock::now();
  if (has_lost_the_air()) return loop_.stop();
  if (run_ == 0 && run.under_way(now)) {
    air_.emplace(loop_, queue_, callbacks_.begin(run.fixed()->settings), socket_,
                 callbacks_.complain);
    run_ = run.id();
    tap_.read(run_);
    next_to_report_ = run.fixed()->schedule.segment_of(run.oldest_useful(now));
  }
  if (run_ != 0) {
    const std::uint32_t oldest = run.fixed()->schedule.segment_of(run.oldest_useful(now));
    for (; next_to_report_ < oldest; packets_.erase(next_to_report_++))
      callbacks_.report(next_to_report_, packets_[next_to_report_]);
    if (!run.under_way(now) && !queue_.next_due()) return loop_.stop();
  }

  if (tap_.hears_a_tower() && run_ != 0) all_well_at_ = now;
  if (now - all_well_at_ < kLinkTimeout) return;
  callbacks_.complain(
      {"cluster", tap_.hears_a_tower()
                      ? "no run is on air yet: begin one with `layercast run --cluster`"
                      : "no tower answers: see `layercast status`"});
}

}  // namespace layercast::inline live
