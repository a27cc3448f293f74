// For how long a node has been failing to start. Such a start leaves no report, so the one that
// succeeds must answer for that time, or it would pass for time down.
//
// A start has failed if it ended by its own fault, and the directory's progress is as it found it.
// Word of that goes two ways. A supervisor hands it to its next child, which needs no disk. And a
// process that fails leaves it in the directory, for whatever starts the next one, or else in the
// machine's shared memory.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "core/base/files.h"
#include "os/clock.h"

namespace layercast::inline control {

class FailedStarts {
 public:
  // With what was handed to this process, or else left for it, unless the node has run since.
  explicit FailedStarts(Path data_directory);

  void note_try(Instant now);
  void note_failure(Instant now);
  // It was ended from outside, so the time until the next try is not its own.
  void note_kill();

  Instant since() const { return since_; }
  Duration length() const { return length_; }
  // It also failed for so long in earlier boots of its machine, whose instants mean nothing now.
  Duration before_reboot() const { return before_reboot_; }

  // This process's own, with what a child must know.
  std::vector<std::string> environment_for_child() const;
  // It writes nothing into a directory that has no progress. Returns false if there is word that
  // would not outlast a reboot.
  bool leave_word() const;
  // Once the node has its directory. Word that stayed in memory would outlast a wipe of that.
  void move_word_to_disk() const;
  // Leaves word that this try has failed too. The result is safe in a signal handler.
  std::function<void()> last_words() const;

 private:
  using FileTime = std::filesystem::file_time_type;

  // Returns whether it has.
  bool forget_if_it_has_run();
  void take(const std::string& word, bool was_handed);
  std::string text() const;
  std::function<bool()> writer() const;

  const Path data_directory_;
  FileTime idle_since_ = FileTime::min();  // No progress was written after this.
  Duration before_reboot_{};
  Instant since_;
  Duration length_{};
  // Nothing tried to start it for so long. That was time down, unless this try fails too.
  Duration untried_for_{};
  // Nothing unless the time from then on is the node's own.
  std::optional<Instant> counted_until_;
};

}  // namespace layercast::inline control
