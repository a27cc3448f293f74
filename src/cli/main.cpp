#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <cstdio>
#include <cwchar>
#include <map>
#include <span>

#include "cli/command.h"
#include "core/base/parallel.h"
#include "os/machine.h"
#include "results/export/json.h"
#include "results/replay/on_air.h"

namespace layercast::inline cli {
namespace {

// Otherwise the next file to be opened would take a closed stream's place, and its text.
void hold_closed_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    // Progress may vanish, but writing a result that nobody can get still fails.
    const int access = stream == STDERR_FILENO ? O_WRONLY : O_RDONLY;
    if (fcntl(stream, F_GETFD) < 0) open("/dev/null", access);
  }
}

// Whatever started this process, and however.
void settle_process(const Path& called) {
  hold_closed_streams();
  std::signal(SIGCHLD, SIG_DFL);  // If it is ignored, children leave no word of how they ended.
  std::signal(SIGXFSZ, SIG_IGN);  // A limit on files' sizes is then an error that can be named.
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  prctl(PR_SET_NAME, called.filename().c_str());  // The kernel names it after its image.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("layercast"));
  use_threads(static_cast<std::size_t>(std::ceil(this_machine().cores)));
}

ExitStatus dispatch(int argc, char** argv) {
  CLI::App app("Plans and rehearses the broadcast of layered video to a crowd of phones.",
               "layercast");
  app.set_version_flag("--version", "layercast " LAYERCAST_VERSION);
  app.require_subcommand(0, 1);

  std::ranges::sort(commands(), {}, &CommandEntry::name);
  std::map<const CLI::App*, std::unique_ptr<Command>> offered;
  for (const CommandEntry& entry : commands()) {
    CLI::App* subcommand = app.add_subcommand(entry.name, entry.summary);
    Options options(*subcommand);
    (offered[subcommand] = entry.make())->declare(options);
  }

  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& help_or_version) {
    app.exit(help_or_version);
    return ExitStatus::kSuccess;
  } catch (const CLI::ParseError& error) {
    throw BadInput(std::string(error.what()) + "; see --help");
  }
  if (app.get_subcommands().empty()) {
    std::fputs(app.help().c_str(), stderr);
    return ExitStatus::kBadInput;
  }

  const ExitStatus status = offered.at(app.get_subcommands().front())->run();
  if (std::fflush(stdout) != 0) throw_errno("cannot write to standard output");
  return status;
}

// By the words alone, since the failure may be that they cannot be parsed.
bool asks_for_json(std::string_view word) {
  constexpr std::string_view kWithValue = "--json=";
  bool json = word == "--json";
  if (word.starts_with(kWithValue))
    CLI::detail::lexical_cast(std::string(word.substr(kWithValue.size())), json);
  return json;
}

// With --json, standard output is one object whatever happens.
int fail(const std::exception& error, ExitStatus status, std::span<char*> words) {
  std::fprintf(stderr, "layercast: %s\n", error.what());
  const bool json = std::ranges::any_of(words, asks_for_json);
  const bool printed = std::fwide(stdout, 0) != 0;  // A stream's first use orients it.
  if (json && !printed) {
    std::puts(json_text({{"error", error.what()}, {"exit_status", status}}).c_str());
  }
  return static_cast<int>(status);
}

}  // namespace
}  // namespace layercast::inline cli

int main(int argc, char** argv) {
  using layercast::ExitStatus;
  const std::span words(argv, argc);
  try {
    layercast::settle_process(words.empty() ? "layercast" : words.front());
    if (words.size() == 2 && words.front() == std::string_view(layercast::kReplayerName)) {
      layercast::replay_in_idle_time(words.back());
      return 0;
    }
    return static_cast<int>(layercast::dispatch(argc, argv));
  } catch (const layercast::Error& error) {
    return layercast::fail(error, error.status(), words);
  } catch (const std::exception& error) {
    return layercast::fail(error, ExitStatus::kMachineFailed, words);
  }
}
