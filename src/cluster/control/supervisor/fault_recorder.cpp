#include "cluster/control/supervisor/fault_recorder.h"

#include <set>
#include <utility>

#include "cluster/collector/messages.h"
#include "cluster/collector/reporter.h"
#include "os/random_id.h"

namespace layercast::inline control {
namespace {

// A collector whose disk was full does not ask again.
constexpr Duration kRetry = 3 * kLinkTimeout;

}  // namespace

Report supervisors_report(RunId run, Incarnation::Mark mark) {
  return seal(Incarnation{
      .run = run, .host = kSupervisorWriter, .id = random_id(), .mark = std::move(mark)});
}

FaultRecorder::FaultRecorder(Loop& loop, Network& network, const Layout& layout, Recorded recorded)
    : loop_(loop), network_(network), layout_(layout), recorded_(std::move(recorded)) {}

void FaultRecorder::struck(RunId run, FaultRecord fault, Duration until_lasted,
                           Duration until_final) {
  if (std::exchange(run_, run) != run) {
    records_.clear();
    ends_.clear();
  }
  const auto as_after = [&](Duration time) {
    return FaultRecord{fault.at, fault.index, time >= until_lasted, time >= until_final};
  };
  record(as_after(Duration::zero()));
  for (const Duration time : std::set{until_lasted, until_final}) {
    if (time <= Duration::zero()) continue;
    ends_.push_back(loop_.after(time, [this, then = as_after(time)] { record(then); }));
  }
}

void FaultRecorder::record(const FaultRecord& fault) {
  records_.push_back(fault);
  unacknowledged_.push_back(supervisors_report(run_, {.fault = fault}));
  if (!courier_) deliver();
  recorded_(fault);
}

void FaultRecorder::deliver() {
  courier_.reset();
  if (unacknowledged_.empty()) return;
  const auto stored = [this, count = std::ssize(unacknowledged_)] {
    if (courier_->receipts() != kCopiesToAcknowledge) return;
    unacknowledged_.erase(unacknowledged_.begin(), unacknowledged_.begin() + count);
    next_delivery_ = loop_.after({}, [this] { deliver(); });
  };
  courier_.emplace(network_, layout_, kSupervisorService, unacknowledged_, stored);
  next_delivery_ = loop_.after(kRetry, [this] { deliver(); });
}

}  // namespace layercast::inline control
