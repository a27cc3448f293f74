#include "results/replay/decoding.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <future>
#include <mutex>

#include "core/base/error.h"
#include "core/coding/encoder.h"
#include "core/phone/phone.h"
#include "core/scenario/source.h"

namespace layercast::inline results {
namespace {

// Far more work than to tune in to their segment.
constexpr std::size_t kPhonesInAPiece = 1024;

// A segment's packets, for as long as some piece needs them. Any thread may ask.
class SharedPackets {
 public:
  std::shared_ptr<const EncodedSegment> get(const RunDirectory& run, std::uint32_t segment) {
    const std::lock_guard lock(mutex_);
    if (auto packets = packets_.lock()) return packets;
    std::optional<Plan> plan = run.plan(segment);
    if (!plan) throw MachineFailure(run.path().string() + " has lost a plan");
    std::vector<Bytes> layers;
    for (const LayerContent& content : plan->contents) {
      layers.push_back(
          made_up_layer(run.settings().scenario, segment, layers.size() + 1, content.bytes));
    }
    plan->contents = contents_of(*plan, layers);
    auto packets = std::make_shared<const EncodedSegment>(*plan, layers);
    packets_ = packets;
    return packets;
  }

 private:
  std::mutex mutex_;
  std::weak_ptr<const EncodedSegment> packets_;
};

struct Piece {
  std::uint32_t segment = 0;
  SharedPackets* packets = nullptr;
  std::span<const std::uint32_t> phones;
  std::span<Outcome> outcomes;
};

void play(const RunDirectory& run, const Piece& piece, Phones& phones) {
  const auto packets = piece.packets->get(run, piece.segment);
  phones.tune(packets->air());
  const std::size_t batch = Phones::batch_size(run.settings().scenario.phones());
  for (std::size_t at = 0; at < piece.phones.size(); at += batch) {
    const std::span some = piece.phones.subspan(at, std::min(batch, piece.phones.size() - at));
    std::ranges::copy(phones.play(some), &piece.outcomes[at]);
  }
}

}  // namespace

void decode(const RunDirectory& run, std::span<ReplayJob> jobs, const ReplayEffort& effort) {
  std::deque<SharedPackets> packets;
  std::vector<Piece> pieces;
  std::uint64_t all = 0;
  for (ReplayJob& job : jobs) {
    job.outcomes.resize(job.phones.size());
    all += job.phones.size();
    packets.emplace_back();
    for (std::size_t at = 0; at < job.phones.size(); at += kPhonesInAPiece) {
      const std::size_t count = std::min(kPhonesInAPiece, job.phones.size() - at);
      pieces.push_back({job.segment, &packets.back(), std::span(job.phones).subspan(at, count),
                        std::span(job.outcomes).subspan(at, count)});
    }
  }

  std::atomic<std::size_t> next = 0;
  std::atomic<std::uint64_t> done = 0;
  const auto work = [&](const Progress& progress) {
    Phones phones(run.settings().scenario);
    for (std::size_t at = next++; at < pieces.size(); at = next++) {
      play(run, pieces[at], phones);
      progress("Replaying absent outcomes", done += pieces[at].phones.size(), all);
    }
  };
  std::vector<std::future<void>> helpers;
  while (helpers.size() + 1 < std::min<std::size_t>(effort.threads, pieces.size())) {
    helpers.push_back(std::async(std::launch::async, work, no_progress));
  }
  work(effort.progress);
  for (std::future<void>& helper : helpers) helper.get();
  effort.progress("Replaying absent outcomes", all, all);
}

}  // namespace layercast::inline results
