#include <csignal>
#include <cstdio>

#include "cli/command.h"
#include "cli/progress_line.h"
#include "results/export/export.h"
#include "results/verdict/words.h"

namespace layercast::inline cli {
namespace {

void write_out(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size()) {
    throw_errno("cannot write to standard output");
  }
}

class ExportCommand : public Command {
 public:
  void declare(Options& options) override {
    options.required("DIR", directory_, "The --out of a simulate or a run");
    options.flag("--hosts", hosts_, "Add a last column with the host whose outcome counts");
    options.flag("--all", all_,
                 "Also list the reports that do not count, with `host` and `counted`");
  }

  ExitStatus run() override {
    // A reader that has had enough ends this quietly, even if our parent ignored the signal.
    std::signal(SIGPIPE, SIG_DFL);
    ExportDetail detail = hosts_ ? ExportDetail::kHosts : ExportDetail::kOutcomes;
    if (all_) detail = ExportDetail::kAllReports;
    const std::uint64_t unreported =
        export_outcomes(RunDirectory::open(directory_), write_out, detail);
    if (unreported > 0)
      announce("note: there is no row for " + counted(unreported, "unreported outcome"));
    return ExitStatus::kSuccess;
  }

 private:
  Path directory_;
  bool hosts_ = false;
  bool all_ = false;
};

const Registration<ExportCommand> kExport("export", "Print every outcome of a stored run as CSV");

}  // namespace
}  // namespace layercast::inline cli
