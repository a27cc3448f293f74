#include "cluster/control/supervisor/failed_starts.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <sstream>
#include <utility>

#include "cluster/collector/progress_record.h"
#include "core/coding/checksum.h"
#include "os/clock_reading.h"

namespace layercast::inline control {
namespace {

constexpr const char* kVariable = "LAYERCAST_FAILED_STARTS";
constexpr const char* kFile = "failed-starts";
constexpr std::size_t kLongestWord = 256;
// Twice what the systemd unit waits before its next try.
constexpr Duration kLongestRetry = std::chrono::seconds(2);

Path spare_file_of(const Path& data_directory) {
  std::error_code ignored;
  const Path name = absolute(data_directory / kFile, ignored).lexically_normal();
  return fmt::format("/dev/shm/layercast-{}-{:x}", kFile, checksum(as_bytes(name.string())).low);
}

// Safe in a signal handler. Any user can put a file into shared memory.
Descriptor open_own(const Path& file, int flags) {
  Descriptor opened(
      open(file.c_str(), flags | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK, S_IRUSR | S_IWUSR));
  struct stat status {};
  const bool is_own =
      fstat(opened.get(), &status) == 0 && status.st_uid == geteuid() && status.st_nlink == 1;
  return is_own ? std::move(opened) : Descriptor();
}

std::string word_in(const Path& file) {
  std::string word(kLongestWord, '\0');
  word.resize(std::max<ssize_t>(read(open_own(file, O_RDONLY).get(), word.data(), word.size()), 0));
  return word;
}

// In place, since a disk writes one sector whole or not at all.
bool put_word(const Path& file, const std::string& word) {
  const Descriptor opened = open_own(file, O_WRONLY | O_CREAT);
  return std::cmp_equal(write(opened.get(), word.data(), word.size()), word.size()) &&
         fsync(opened.get()) == 0;
}

}  // namespace

FailedStarts::FailedStarts(Path data_directory) : data_directory_(std::move(data_directory)) {
  const Path spare = spare_file_of(data_directory_);
  const std::string in_memory = word_in(spare);
  if (const char* handed = std::getenv(kVariable)) {
    take(handed, /*was_handed=*/true);
  } else {
    take(in_memory.empty() ? word_in(data_directory_ / kFile) : in_memory, /*was_handed=*/false);
  }
  if (!in_memory.empty() && length_ + before_reboot_ == Duration::zero()) unlink(spare.c_str());
}

void FailedStarts::take(const std::string& word, bool was_handed) {
  std::istringstream words(word);
  std::uint64_t boot = 0;
  std::int64_t since = 0;
  std::int64_t length = 0;
  std::int64_t until = 0;
  std::int64_t idle = 0;
  std::int64_t earlier = 0;
  if (!(words >> idle >> since >> length >> until >> earlier >> boot)) return;
  const bool has_rebooted = boot != boot_number();
  const bool is_sound = 0 <= since && since <= until && 0 <= length && length <= until - since &&
                        0 <= earlier && earlier <= Duration::max().count() / 4 - length &&
                        (has_rebooted || Instant(Duration(until)) <= BootClock::now());
  if (!is_sound || length + earlier == 0) return;
  idle_since_ = FileTime(FileTime::duration(idle));
  before_reboot_ = Duration(has_rebooted ? earlier + length : earlier);
  if (has_rebooted || length == 0) {
    forget_if_it_has_run();
    return;
  }
  since_ = Instant(Duration(since));
  length_ = Duration(length);
  const Duration waited = BootClock::now() - Instant(Duration(until));
  if (!was_handed && waited > kLongestRetry) untried_for_ = waited;
  counted_until_ = Instant(Duration(until)) + untried_for_;
  forget_if_it_has_run();
}

void FailedStarts::note_try(Instant now) {
  forget_if_it_has_run();
  length_ += now - counted_until_.value_or(now);
  counted_until_ = now;
  if (length_ == Duration::zero()) since_ = now;
}

void FailedStarts::note_failure(Instant now) {
  if (forget_if_it_has_run()) return;
  length_ += std::exchange(untried_for_, Duration::zero());
  note_try(now);
}

void FailedStarts::note_kill() {
  forget_if_it_has_run();
  untried_for_ = {};
  counted_until_.reset();
}

std::vector<std::string> FailedStarts::environment_for_child() const {
  std::vector<std::string> variables{fmt::format("{}={}", kVariable, text())};
  for (char** variable = environ; *variable != nullptr; ++variable)
    variables.emplace_back(*variable);
  return variables;
}

bool FailedStarts::leave_word() const { return writer()(); }

void FailedStarts::move_word_to_disk() const {
  const Path spare = spare_file_of(data_directory_);
  const std::string word = word_in(spare);
  if (word.empty()) return;
  put_word(data_directory_ / kFile, word);
  unlink(spare.c_str());
}

std::function<void()> FailedStarts::last_words() const {
  FailedStarts failed = *this;
  failed.note_failure(BootClock::now());
  return failed.writer();
}

std::function<bool()> FailedStarts::writer() const {
  if (length_ == Duration::zero()) return [] { return true; };
  std::error_code ignored;
  return [has_progress = exists(data_directory_ / kProgressFile, ignored),
          file = data_directory_ / kFile, spare = spare_file_of(data_directory_),
          needs_spare = std::getenv(kVariable) == nullptr, word = text() + '\n'] {
    if (has_progress && put_word(file, word)) {
      unlink(spare.c_str());
      return true;
    }
    if (needs_spare) put_word(spare, word);
    return false;
  };
}

// A disk that goes away, or comes back, does not show that.
bool FailedStarts::forget_if_it_has_run() {
  std::error_code is_lacking;
  const FileTime written_at = last_write_time(data_directory_ / kProgressFile, is_lacking);
  if (is_lacking && length_ == Duration::zero()) idle_since_ = FileTime::clock::now();
  if (is_lacking || written_at <= std::exchange(idle_since_, written_at)) return false;
  length_ = untried_for_ = Duration::zero();
  counted_until_.reset();
  before_reboot_ = {};
  return true;
}

// The boot comes last, so that no length is read from a line which is cut short within it.
std::string FailedStarts::text() const {
  return fmt::format("{} {} {} {} {} {}", idle_since_.time_since_epoch().count(),
                     since_.time_since_epoch().count(), length_.count(),
                     counted_until_.value_or(Instant()).time_since_epoch().count(),
                     before_reboot_.count(), boot_number());
}

}  // namespace layercast::inline control
