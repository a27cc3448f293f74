#include <CLI/CLI.hpp>

#include <algorithm>
#include <cstdio>
#include <map>

#include "cli/command.h"

namespace layercast {
namespace {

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
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? ExitStatus::kSuccess : ExitStatus::kBadInput;
  }
  if (app.get_subcommands().empty()) {
    std::fputs(app.help().c_str(), stderr);
    return ExitStatus::kBadInput;
  }

  const ExitStatus status = offered.at(app.get_subcommands().front())->run();
  if (std::fflush(stdout) != 0) throw_errno("cannot write to standard output");
  return status;
}

int fail(const std::exception& error, ExitStatus status) {
  std::fprintf(stderr, "layercast: %s\n", error.what());
  return static_cast<int>(status);
}

}  // namespace
}  // namespace layercast

int main(int argc, char** argv) {
  using layercast::ExitStatus;
  try {
    return static_cast<int>(layercast::dispatch(argc, argv));
  } catch (const layercast::Error& error) {
    return layercast::fail(error, error.status());
  } catch (const std::exception& error) {
    return layercast::fail(error, ExitStatus::kMachineFailed);
  }
}
