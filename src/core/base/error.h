// How things go wrong. Bad outside input and a failing machine throw an Error, which carries the
// program's exit status. A broken invariant is our own bug, and aborts.
#pragma once

#include <stdexcept>
#include <string>

namespace layercast::inline base {

enum class ExitStatus {
  kSuccess = 0,
  kNotKept = 1,
  kBadInput = 2,
  kBudgetTooSmall = 3,
  kMachineFailed = 4,
};

class Error : public std::runtime_error {
 public:
  Error(ExitStatus status, const std::string& message)
      : std::runtime_error(message), status_(status) {}
  ExitStatus status() const { return status_; }

 private:
  ExitStatus status_;
};

struct BadInput : Error {
  explicit BadInput(const std::string& message) : Error(ExitStatus::kBadInput, message) {}
};

struct MachineFailure : Error {
  explicit MachineFailure(const std::string& message)
      : Error(ExitStatus::kMachineFailed, message) {}
};

// The disk works, but a file on it no longer holds what was written.
struct DamagedFile : MachineFailure {
  using MachineFailure::MachineFailure;
};

// Throws a MachineFailure that reads "<attempt>: <what errno says>".
[[noreturn]] void throw_errno(const std::string& attempt);

// Throws BadInput if `what` was stored in a format newer than this program knows. Any number
// that a damaged file holds fits `found`.
void refuse_newer_format(const std::string& what, double found, unsigned known);

[[noreturn]] void abort_on_bug(const char* file, int line);

// Aborts unless the invariant holds, in every build. Never use it on outside data.
inline void ensure(bool invariant, const char* file = __builtin_FILE(),
                   int line = __builtin_LINE()) {
  if (!invariant) abort_on_bug(file, line);
}

}  // namespace layercast::inline base
