#include "os/crash_reporter.h"

#include <fcntl.h>
#include <unistd.h>

#include <exception>

#include "os/programs.h"

namespace layercast::inline os {

CrashReporter::CrashReporter(std::vector<std::string> arguments) : words_(std::move(arguments)) {
  words_.insert(words_.begin(), this_program());
  for (std::string& word : words_) argv_.push_back(word.data());
  argv_.push_back(nullptr);
}

CrashReporter::~CrashReporter() {
  if (std::uncaught_exceptions() > 0) start();
}

void CrashReporter::start() const {
  // A service manager sends it to all that is left, perhaps before the child has run.
  const auto before = std::signal(SIGTERM, SIG_IGN);
  if (_Fork() == 0) {
    close_range(STDIN_FILENO, ~0U, 0);
    const int nothing = open("/dev/null", O_RDWR);
    dup2(nothing, STDOUT_FILENO);
    dup2(nothing, STDERR_FILENO);
    execv(kThisImage, argv_.data());
    _exit(1);
  }
  std::signal(SIGTERM, before);
}

}  // namespace layercast::inline os
