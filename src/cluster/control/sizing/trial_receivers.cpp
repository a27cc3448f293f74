#include "cluster/control/sizing/trial_receivers.h"

#include <algorithm>
#include <csignal>
#include <numeric>
#include <thread>

#include "cluster/control/sizing/trial_segment.h"
#include "cluster/host/receivers/child_state.h"
#include "cluster/host/receivers/starter.h"
#include "core/base/error.h"
#include "os/machine.h"

namespace layercast::inline control {
namespace {

using namespace std::chrono_literals;

// Together they hold more than a CPU's caches do.
constexpr std::uint32_t kMostSampledReceivers = 256;
// With more, the phones' work would drown the receiver's own.
constexpr double kMostPhonesEach = 8;
constexpr Duration kPollPeriod = 1ms;
// For each step. A machine that is this busy is judged by what was done until then.
constexpr Duration kPatience = 2s;

class Sample {
 public:
  explicit Sample(const RunSettings& settings) : starter_(settings, 0, "/dev/null") {}
  Sample(const Sample&) = delete;
  Sample& operator=(const Sample&) = delete;
  ~Sample() {
    for (const auto& child : children_) child->signal(SIGKILL);
  }

  RingWriter& ring() { return starter_.ring(); }

  StartCost start(std::uint32_t receivers) {
    std::vector<std::uint32_t> numbers(receivers);
    std::iota(numbers.begin(), numbers.end(), 0);
    starter_.start(numbers, /*is_a_trial=*/true);
    for (; starter_.is_busy(); std::this_thread::sleep_for(kPollPeriod)) {
      for (Starter::News& news : starter_.take_news()) {
        if (!news.child) throw MachineFailure("a receiver did not start");
        children_.push_back(std::move(news.child));
      }
    }
    return starter_.cost(settle([] {}));
  }

  // Holds the clock at this run time while they work. Returns as settle().
  Duration work_at(Duration time, std::uint32_t segment) {
    return settle([&] { ring().announce({BootClock::now() - time, segment}); });
  }

 private:
  // Waits until each has slept. Returns the mean CPU time that they have taken in all.
  Duration settle(const std::function<void()>& meanwhile) {
    const Instant limit = BootClock::now() + kPatience;
    Duration total{};
    meanwhile();
    for (const auto& child : children_) {
      for (; is_at_work(child->pid()) && BootClock::now() < limit; meanwhile()) {
        std::this_thread::sleep_for(kPollPeriod);
      }
      total += cpu_time_of(child->pid());
    }
    return total / std::ssize(children_);
  }

  Starter starter_;
  std::vector<std::unique_ptr<Child>> children_;
};

}  // namespace

double sampled_phones_each(std::uint32_t phones, double receivers) {
  return std::clamp(phones / receivers, 1.0, kMostPhonesEach);
}

ReceiverCost time_receivers(const Scenario& scenario, const EncodedSegment& segment,
                            const PhoneWeights& weights, std::uint32_t receivers,
                            Duration of_a_phone) {
  const std::uint32_t phones = scenario.phones();
  const auto with_room = static_cast<std::uint32_t>(std::clamp<double>(
      this_machine().free_memory / kReceiverBytes / 4, 1, kMostSampledReceivers));
  const std::uint32_t sampled = std::min({receivers, phones, with_room});
  const auto sampled_phones =
      static_cast<std::uint32_t>(sampled * sampled_phones_each(phones, receivers));
  const RunSettings settings{.id = segment.air().run,
                             .scenario = scenario,
                             .hosts = phones / sampled_phones,
                             .receivers_per_host = sampled};
  const std::uint32_t number = segment.air().segment;
  try {
    Sample sample(settings);
    const StartCost start = sample.start(sampled);
    const Duration before = sample.work_at(scenario.start_of(number), number);
    publish(segment, sample.ring());
    const Duration after = sample.work_at(scenario.times().opening(number), number);
    const PhoneAssignment assignment = settings.assignment();
    std::vector<std::uint32_t> played(assignment.seats(0));
    for (std::uint32_t seat = 0; seat < played.size(); ++seat)
      played[seat] = assignment.phone_at(0, seat);
    const Duration own =
        after - before - from_seconds(to_seconds(of_a_phone) * weights.of(played) / sampled);
    return {.block = std::max(own, Duration::zero()), .start = start};
  } catch (const Error&) {
    return {};
  }
}

}  // namespace layercast::inline control
