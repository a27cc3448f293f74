#include "cluster/feed/child_progress.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstddef>
#include <utility>

#include "core/coding/checksum.h"

namespace layercast::inline feed {

std::uint64_t ChildProgress::Entry::due_check() const {
  return checksum({reinterpret_cast<const std::uint8_t*>(this), offsetof(Entry, check)}).low;
}

ChildProgress::ChildProgress(Loop& loop, const Path& data_directory)
    : file_(data_directory / "children"), writer_(loop) {
  const Descriptor opened(open(file_.c_str(), O_RDONLY | O_CLOEXEC));
  for (Entry entry; std::cmp_equal(read(opened.get(), &entry, sizeof entry), sizeof entry);) {
    if (entry.check == entry.due_check()) entries_.push_back(entry);
  }
}

std::uint32_t ChildProgress::of(RunId run, std::uint32_t host) const {
  std::uint32_t furthest = 0;
  for (const Entry& entry : entries_) {
    if (entry.run == run && entry.host == host) furthest = std::max(furthest, entry.next_segment);
  }
  return furthest;
}

void ChildProgress::note(RunId run, std::uint32_t host, std::uint32_t next_segment) {
  if (next_segment <= of(run, host)) return;
  std::erase_if(entries_, [&](const Entry& old) { return old.run != run || old.host == host; });
  Entry& entry = entries_.emplace_back(Entry{run, host, next_segment});
  entry.check = entry.due_check();
  flush();
}

void ChildProgress::flush() {
  unwritten_ = std::exchange(writing_, true);
  if (unwritten_) return;
  const auto overwrite = [file = file_, entries = entries_] {
    const Descriptor opened(open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (pwrite(opened.get(), entries.data(), entries.size() * sizeof(Entry), 0) > 0) {
      fdatasync(opened.get());
    }
  };
  writer_.submit(overwrite, [this] {
    writing_ = false;
    if (unwritten_) flush();
  });
}

}  // namespace layercast::inline feed
