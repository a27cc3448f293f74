#include "live/receive/hls_window.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace layercast::inline live {

using namespace std::chrono_literals;

// An entry's length is rounded to the nearest second, and a segment may be a picture too long.
HlsWindow::HlsWindow(MediaTime segment)
    : target_(std::chrono::floor<std::chrono::seconds>(std::max(segment, kShortestEntry) + 600ms)) {
}

// Numbers must not skip. They begin at the segment's, so that they rise across a restart too.
void HlsWindow::add(std::uint32_t segment, const Clip& clip) {
  const std::lock_guard lock(mutex_);
  if (open_ && (clip.tracks != tracks_ || open_->length + clip.length >= target_ + 500ms))
    close_entry();
  if (!open_) {
    open_ = Entry{.number = entries_.empty() ? segment : entries_.back().number + 1,
                  .changes = entries_.empty()
                                 ? 0
                                 : entries_.back().changes + (clip.tracks == tracks_ ? 0 : 1)};
  }
  tracks_ = clip.tracks;
  open_->length += clip.length;
  open_->bytes += as_text(muxer_.write(clip).bytes);
  if (open_->length >= kShortestEntry) close_entry();
}

void HlsWindow::close_entry() {
  entries_.push_back(std::exchange(open_, std::nullopt).value());
  if (entries_.size() > 2 * kListed) entries_.pop_front();
}

std::optional<std::string> HlsWindow::playlist() const {
  const std::lock_guard lock(mutex_);
  if (entries_.empty()) return std::nullopt;
  const std::size_t first = entries_.size() - std::min(entries_.size(), kListed);
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:{}\n#EXT-X-MEDIA-SEQUENCE:{}\n"
      "#EXT-X-DISCONTINUITY-SEQUENCE:{}\n",
      target_.count(), entries_[first].number, entries_[first].changes);
  for (std::size_t index = first; index < entries_.size(); ++index) {
    const Entry& entry = entries_[index];
    if (index > first && entry.changes > entries_[index - 1].changes)
      text += "#EXT-X-DISCONTINUITY\n";
    text += fmt::format("#EXTINF:{:.6f},\n{}\n",
                        std::chrono::duration<double>(entry.length).count(), entry.name());
  }
  return text;
}

std::optional<std::string> HlsWindow::media(std::string_view name) const {
  const std::lock_guard lock(mutex_);
  const auto entry = std::ranges::find(entries_, name, &Entry::name);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->bytes);
}

std::uint64_t HlsWindow::newest() const {
  const std::lock_guard lock(mutex_);
  return entries_.empty() ? 0 : entries_.back().number;
}

bool HlsWindow::has_enough_to_start() const {
  const std::lock_guard lock(mutex_);
  MediaTime length{};
  for (const Entry& entry : entries_) length += entry.length;
  return length > 3 * target_;
}

}  // namespace layercast::inline live
