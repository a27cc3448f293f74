#include "cluster/control/supervisor/failed_starts.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <sstream>
#include <utility>

#include "cluster/collector/progress_record.h"
#include "os/clock_reading.h"

namespace layercast::inline control {
namespace {

constexpr const char* kVariable = "LAYERCAST_FAILED_STARTS";
constexpr const char* kFile = "failed-starts";
// Twice what the systemd unit waits before its next try.
constexpr Duration kLongestRetry = std::chrono::seconds(2);

}  // namespace

FailedStarts::FailedStarts(Path data_directory) : data_directory_(std::move(data_directory)) {
  std::string line;
  const char* handed = std::getenv(kVariable);
  if (handed != nullptr) {
    line = handed;
  } else {
    std::getline(std::ifstream(data_directory_ / kFile), line);
  }
  std::istringstream words(line);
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
  if (handed == nullptr && waited > kLongestRetry) untried_for_ = waited;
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

void FailedStarts::leave_word() const {
  std::error_code ignored;
  if (length_ == Duration::zero() || !exists(data_directory_ / kProgressFile, ignored)) return;
  try {
    write_file(data_directory_ / kFile, text() + '\n');
  } catch (const MachineFailure& failure) {
    spdlog::debug("this start leaves no word: {}", failure.what());
  }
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
