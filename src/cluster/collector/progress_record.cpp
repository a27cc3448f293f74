#include "cluster/collector/progress_record.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <utility>

#include "core/base/error.h"
#include "results/format/envelope.h"

namespace layercast::inline collector {
namespace {

// A disk writes one sector whole or not at all.
constexpr std::size_t kFileBytes = 512;

// The file has this, then the incarnation's report wrapped again under the key, then zeros, and
// last the tail. The key's segment is the next one.
struct Head {
  std::uint64_t run = 0;
  std::uint64_t incarnation = 0;
  std::uint32_t host = 0;
  std::uint32_t next_segment = 0;
  std::uint64_t length = 0;

  ReportKey key() const { return {run, host, incarnation, next_segment}; }
};

struct Tail {
  // As of the last write.
  std::array<char, 40> boot{};
  std::uint64_t memory_kills = 0;
  // The last incarnation to end by its own fault. No ordinary write reaches this far.
  IncarnationId failed = 0;
};

constexpr std::size_t kTailAt = kFileBytes - sizeof(Tail);
constexpr std::size_t kFailedAt = kFileBytes - sizeof(IncarnationId);

Tail present_tail(const Path& memory_counts) {
  Tail tail{.memory_kills = out_of_memory_kills(memory_counts).value_or(0)};
  static const std::string boot = read_file("/proc/sys/kernel/random/boot_id");
  boot.copy(tail.boot.data(), tail.boot.size());
  return tail;
}

std::string bytes_of(const std::optional<IncarnationProgress>& progress, const Tail& tail) {
  std::string bytes(kFailedAt, '\0');
  if (!progress) return bytes;
  const Incarnation& incarnation = progress->incarnation;
  Head head{incarnation.run, incarnation.id, incarnation.host, progress->next_segment};
  const std::string wrapped = wrap(head.key(), seal(incarnation).bytes).bytes;
  head.length = wrapped.size();
  std::memcpy(bytes.data(), &head, sizeof head);
  std::memcpy(bytes.data() + kTailAt, &tail, kFailedAt - kTailAt);
  return bytes.replace(sizeof head, wrapped.size(), wrapped);
}

Death death_of(IncarnationId id, const Tail& then, const Tail& now) {
  if (then.failed == id) return Death::kFailed;
  const bool memory_ran_out = then.boot == now.boot && then.memory_kills < now.memory_kills;
  return memory_ran_out ? Death::kInDoubt : Death::kKilled;
}

void overwrite(const Path& file, const std::string& bytes) {
  const Descriptor opened(open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!opened ||
      std::cmp_not_equal(pwrite(opened.get(), bytes.data(), bytes.size(), 0), bytes.size())) {
    unlink(file.c_str());
  }
}

void sync_with_its_name(const Path& file) {
  for (const Path& path : {file, file.parent_path()}) {
    const Descriptor opened(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (opened && fdatasync(opened.get()) != 0) unlink(file.c_str());
  }
}

}  // namespace

std::optional<IncarnationProgress> read_progress(const Path& file) {
  try {
    std::string bytes = read_file(file, kFileBytes);
    bytes.resize(kFileBytes);
    Head head;
    std::memcpy(&head, bytes.data(), sizeof head);
    const Report record{{head.run, head.host, head.incarnation, kIncarnationRecord},
                        unwrap({head.key(), bytes.substr(sizeof head, head.length)})};
    return IncarnationProgress{std::get<Incarnation>(unseal(record)), head.next_segment};
  } catch (const BadInput&) {
    return std::nullopt;
  }
}

std::optional<Predecessor> read_progress(const Path& file, const Path& memory_counts) {
  const Tail now = present_tail(memory_counts);
  try {
    std::string bytes = read_file(file, kFileBytes);
    bytes.resize(kFileBytes);
    Head head;
    std::memcpy(&head, bytes.data(), sizeof head);
    Tail tail;
    std::memcpy(&tail, bytes.data() + kTailAt, sizeof tail);
    const Report record{{head.run, head.host, head.incarnation, kIncarnationRecord},
                        unwrap({head.key(), bytes.substr(sizeof head, head.length)})};
    return Predecessor{{std::get<Incarnation>(unseal(record)), head.next_segment},
                       death_of(head.incarnation, tail, now),
                       format_of(record) < kReportFormat};
  } catch (const BadInput&) {
    return std::nullopt;
  }
}

ProgressRecord::ProgressRecord(Loop& loop, Path file, Path memory_counts)
    : file_(std::move(file)),
      memory_counts_(std::move(memory_counts)),
      found_(read_progress(file_, memory_counts_)),
      writer_(loop),
      syncer_(loop) {
  if (found_) {
    latest_ = found_->progress;
    latest_id_ = latest_->incarnation.id;
  } else {
    flush();
  }
}

void ProgressRecord::write(const IncarnationProgress& progress) {
  latest_id_ = progress.incarnation.id;
  if (std::exchange(latest_, progress) != progress) flush();
}

void ProgressRecord::note_failure() const {
  const IncarnationId id = latest_id_;
  const Descriptor opened(open(file_.c_str(), O_WRONLY | O_CLOEXEC));
  if (std::cmp_not_equal(pwrite(opened.get(), &id, sizeof id, kFailedAt), sizeof id)) {
    unlink(file_.c_str());
  }
}

void ProgressRecord::flush() {
  if (std::exchange(writing_, true)) return;
  const auto put = [this, progress = latest_] {
    overwrite(file_, bytes_of(progress, present_tail(memory_counts_)));
  };
  writer_.submit(put, [this, written = latest_] {
    writing_ = false;
    if (written != latest_) flush();
    sync();
  });
}

void ProgressRecord::sync() {
  unsynced_ = std::exchange(syncing_, true);
  if (unsynced_) return;
  syncer_.submit([this] { sync_with_its_name(file_); },
                 [this] {
                   syncing_ = false;
                   if (unsynced_) sync();
                 });
}

}  // namespace layercast::inline collector
