#include "cluster/collector/progress_record.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <utility>

#include "core/base/error.h"
#include "results/format/envelope.h"

namespace layercast::inline collector {
namespace {

// A disk writes one sector whole or not at all.
constexpr std::size_t kSectorBytes = 512;

// The file has this, then the incarnation's report wrapped again under the key, then zeros, and
// last in that sector the tail. The key's segment is the next one. Drafts follow, each after a head
// of its own, up to an empty head.
struct Head {
  std::uint64_t run = 0;
  std::uint64_t incarnation = 0;
  std::uint32_t host = 0;
  std::uint32_t next_segment = 0;
  std::uint64_t length = 0;

  ReportKey key() const { return {run, host, incarnation, next_segment}; }
};

struct Tail {
  Instant origin;
  std::uint64_t boot_of_origin = 0;
  std::uint64_t slots_settled = 0;
  // Of the file that it was written to. 0 if that is not known.
  std::int64_t birth = 0;
  // An incarnation whose successor found this to be a copy. A write wipes out the signs of that.
  IncarnationId copied = 0;
  // The incarnation, if memory was short at the last write.
  IncarnationId short_of_memory = 0;
  Range unsealed;
  std::uint64_t unsealed_checksum = 0;
  // Without a length. Its run is 0 if there is none.
  Head acknowledged;
  // An incarnation whose successor found that memory had run out. The counts end with the boot.
  IncarnationId doubted = 0;
  // As of the last write.
  Range fed;
  std::uint64_t fed_checksum = 0;
  std::array<char, 40> boot{};
  std::uint64_t memory_kills = 0;
  // The last incarnation to end by its own fault. No ordinary write reaches this far.
  IncarnationId failed = 0;
};

constexpr std::size_t kTailAt = kSectorBytes - sizeof(Tail);
constexpr std::size_t kFailedAt = kSectorBytes - sizeof(IncarnationId);

std::uint64_t checksum_of(Range range) { return ~(range.begin + range.end); }

Range if_sound(Range range, std::uint64_t checksum) {
  return checksum == checksum_of(range) ? range : Range();
}

Tail present_tail(const Path& memory_counts) {
  Tail tail{.memory_kills = out_of_memory_kills(memory_counts).value_or(0)};
  static const std::string boot = read_file("/proc/sys/kernel/random/boot_id");
  boot.copy(tail.boot.data(), tail.boot.size());
  return tail;
}

std::string bytes_of(const std::optional<IncarnationProgress>& progress, Tail tail) {
  std::string bytes(kFailedAt, '\0');
  if (!progress) return bytes;
  const Incarnation& incarnation = progress->incarnation;
  Head head{incarnation.run, incarnation.id, incarnation.host, progress->next_segment};
  const std::string wrapped = wrap(head.key(), seal(incarnation).bytes).bytes;
  head.length = wrapped.size();
  tail.origin = progress->origin;
  tail.boot_of_origin = progress->boot;
  tail.slots_settled = progress->slots_settled;
  tail.fed = progress->fed;
  tail.fed_checksum = checksum_of(tail.fed);
  tail.unsealed = progress->unsealed;
  tail.unsealed_checksum = checksum_of(tail.unsealed);
  std::memcpy(bytes.data(), &head, sizeof head);
  std::memcpy(bytes.data() + kTailAt, &tail, kFailedAt - kTailAt);
  return bytes.replace(sizeof head, wrapped.size(), wrapped);
}

Death death_of(IncarnationId id, const Tail& then, const Tail& now) {
  if (then.failed == id) return Death::kFailed;
  const bool may_have_run_out =
      then.boot == now.boot ? then.memory_kills < now.memory_kills : then.short_of_memory == id;
  return may_have_run_out || then.doubted == id ? Death::kInDoubt : Death::kKilled;
}

Tail tail_of(const std::string& bytes) {
  Tail tail;
  std::memcpy(&tail, bytes.data() + kTailAt, sizeof tail);
  return tail;
}

std::string bytes_in(const Path& file) {
  std::string bytes = read_file(file);
  bytes.resize(std::max(bytes.size(), kSectorBytes));
  return bytes;
}

std::string bytes_of(std::span<const Report> drafts) {
  std::string bytes;
  for (const auto& [key, sealed] : drafts) {
    const Head head{key.run, key.incarnation, key.host, key.segment, sealed.size()};
    bytes.append(reinterpret_cast<const char*>(&head), sizeof head).append(sealed);
  }
  return bytes.append(sizeof(Head), '\0');
}

// As far as they are whole.
std::vector<Report> drafts_in(std::string_view bytes) {
  std::vector<Report> drafts;
  for (Head head; bytes.size() >= sizeof head; bytes.remove_prefix(sizeof head + head.length)) {
    std::memcpy(&head, bytes.data(), sizeof head);
    Report draft{head.key(), std::string(bytes.substr(sizeof head, head.length))};
    if (draft.bytes.size() != head.length || !is_whole(draft)) break;
    drafts.push_back(std::move(draft));
  }
  return drafts;
}

std::optional<ReportKey> read_acknowledged(const Path& file) {
  try {
    const Head head = tail_of(bytes_in(file)).acknowledged;
    return head.run != 0 ? std::optional(head.key()) : std::nullopt;
  } catch (const BadInput&) {
    return std::nullopt;
  }
}

void overwrite(const Path& file, const std::string& bytes, const std::string& drafts) {
  const Descriptor opened(open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  const auto put = [&](const std::string& part, off_t at) {
    return std::cmp_equal(pwrite(opened.get(), part.data(), part.size(), at), part.size());
  };
  // A full disk may refuse them. Their segments are owed all the same, and so in doubt.
  put(drafts, kSectorBytes);
  if (!put(bytes, 0)) unlink(file.c_str());
}

// In nanoseconds. 0 if there is no file, or its file system does not say.
std::int64_t birth_of(const Path& file) {
  struct statx status {};
  if (statx(AT_FDCWD, file.c_str(), 0, STATX_BTIME, &status) != 0) return 0;
  if ((status.stx_mask & STATX_BTIME) == 0) return 0;
  return status.stx_btime.tv_sec * 1'000'000'000 + status.stx_btime.tv_nsec;
}

// A copy is a new file, or else is given its old time of modification. A write sets both times.
bool may_be_restored(const Path& file, const Tail& tail) {
  if (tail.birth != 0 && tail.birth != birth_of(file)) return true;
  struct stat status {};
  return stat(file.c_str(), &status) == 0 && (status.st_ctim.tv_sec != status.st_mtim.tv_sec ||
                                              status.st_ctim.tv_nsec != status.st_mtim.tv_nsec);
}

void sync_with_its_name(const Path& file) {
  for (const Path& path : {file, file.parent_path()}) {
    const Descriptor opened(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (opened && fdatasync(opened.get()) != 0) unlink(file.c_str());
  }
}

}  // namespace

std::optional<Predecessor> read_progress(const Path& file, const Path& memory_counts) {
  const Tail now = present_tail(memory_counts);
  try {
    const std::string bytes = bytes_in(file);
    Head head;
    std::memcpy(&head, bytes.data(), sizeof head);
    const Tail tail = tail_of(bytes);
    const Report record{{head.run, head.host, head.incarnation, kIncarnationRecord},
                        unwrap({head.key(), bytes.substr(sizeof head, head.length)})};
    const bool is_a_copy = tail.copied == head.incarnation || may_be_restored(file, tail);
    return Predecessor{
        {std::get<Incarnation>(unseal(record)), head.next_segment,
         if_sound(tail.fed, tail.fed_checksum), if_sound(tail.unsealed, tail.unsealed_checksum),
         drafts_in(std::string_view(bytes).substr(kSectorBytes)), tail.slots_settled, tail.origin,
         tail.boot_of_origin},
        death_of(head.incarnation, tail, now),
        format_of(record) < kOldestFormatOfTodaysRule ||
            (head.host >= kFirstTowerWriter && is_a_copy),
        is_a_copy};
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
    acknowledged_ = read_acknowledged(file_);
  }
  // How the predecessor ended must outlast a reboot, also if this process never learns the run.
  if (!found_ || (found_->death != Death::kKilled && !found_->is_outdated)) {
    needs_sync_ = true;
    flush();
  }
}

void ProgressRecord::write(const std::optional<IncarnationProgress>& progress) {
  latest_id_ = progress ? progress->incarnation.id : 0;
  if (latest_ == progress) return;
  // A successor that finds an older `fed` only doubts more, so that is worth no sync.
  needs_sync_ = needs_sync_ || !latest_ || !progress ||
                latest_->incarnation != progress->incarnation ||
                latest_->next_segment != progress->next_segment ||
                latest_->unsealed != progress->unsealed || latest_->drafts != progress->drafts;
  latest_ = progress;
  flush();
}

void ProgressRecord::set_aside() {
  if (std::exchange(has_aside_, true)) return;
  const auto keep = [this] {
    std::string bytes;
    try {
      bytes = bytes_in(file_);
    } catch (const Error&) {
      return;
    }
    Tail tail = tail_of(bytes);
    tail.birth = 0;  // This copy lacks nothing.
    if (found_ && found_->is_from_a_copy) tail.copied = found_->progress.incarnation.id;
    std::memcpy(bytes.data() + kTailAt, &tail, sizeof tail);
    overwrite(aside_, bytes, "");
  };
  writer_.submit(keep, [this] { syncer_.submit([this] { sync_with_its_name(aside_); }); });
}

void ProgressRecord::drop_aside() {
  if (std::exchange(has_aside_, false)) writer_.submit([this] { unlink(aside_.c_str()); });
}

void ProgressRecord::note_acknowledged(const std::optional<ReportKey>& key) {
  if (std::exchange(acknowledged_, key) != key) flush();
}

void ProgressRecord::note_memory(bool is_short) {
  if (std::exchange(short_of_memory_, is_short) == is_short) return;
  needs_sync_ = true;
  flush();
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
  const auto put = [this, progress = latest_, key = acknowledged_, is_short = short_of_memory_] {
    Tail tail = present_tail(memory_counts_);
    if (progress && is_short) tail.short_of_memory = progress->incarnation.id;
    if (key) tail.acknowledged = {key->run, key->incarnation, key->host, key->segment};
    if (found_ && found_->death == Death::kInDoubt) tail.doubted = found_->progress.incarnation.id;
    if (found_ && found_->is_from_a_copy) tail.copied = found_->progress.incarnation.id;
    tail.birth = birth_of(file_);
    overwrite(file_, bytes_of(progress, tail),
              bytes_of(progress ? progress->drafts : std::span<const Report>()));
  };
  writer_.submit(put, [this, written = std::pair(latest_, acknowledged_),
                       needs_sync = std::exchange(needs_sync_, false)] {
    writing_ = false;
    if (needs_sync_ || written != std::pair(latest_, acknowledged_)) flush();
    if (needs_sync) sync();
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
