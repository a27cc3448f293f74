#include "cluster/collector/progress_record.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <utility>

#include "core/base/error.h"
#include "results/format/envelope.h"

namespace layercast::inline collector {
namespace {

// A disk writes one sector whole or not at all.
constexpr std::size_t kFileBytes = 512;

// The file has this, then the incarnation's report wrapped again under the key, then zeros. The
// key's segment is the next one.
struct Head {
  std::uint64_t run = 0;
  std::uint64_t incarnation = 0;
  std::uint32_t host = 0;
  std::uint32_t next_segment = 0;
  std::uint64_t length = 0;

  ReportKey key() const { return {run, host, incarnation, next_segment}; }
};

std::string bytes_of(const std::optional<IncarnationProgress>& progress) {
  std::string bytes(kFileBytes, '\0');
  if (!progress) return bytes;
  const Incarnation& incarnation = progress->incarnation;
  Head head{incarnation.run, incarnation.id, incarnation.host, progress->next_segment};
  const std::string wrapped = wrap(head.key(), seal(incarnation).bytes).bytes;
  head.length = wrapped.size();
  std::memcpy(bytes.data(), &head, sizeof head);
  return bytes.replace(sizeof head, wrapped.size(), wrapped);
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

ProgressRecord::ProgressRecord(Loop& loop, Path file)
    : file_(std::move(file)), latest_(read_progress(file_)), writer_(loop), syncer_(loop) {
  if (!latest_) flush();
}

void ProgressRecord::write(const IncarnationProgress& progress) {
  if (std::exchange(latest_, progress) != progress) flush();
}

void ProgressRecord::flush() {
  if (std::exchange(writing_, true)) return;
  writer_.submit([this, bytes = bytes_of(latest_)] { overwrite(file_, bytes); },
                 [this, written = latest_] {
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
