#include <fmt/core.h>

#include <cmath>

#include "cli/command.h"
#include "cli/table.h"
#include "core/scenario/wording.h"
#include "results/export/json.h"
#include "video/import.h"

namespace layercast::inline cli {
namespace {

class ImportCommand : public Command {
 public:
  void declare(Options& options) override {
    options.required("VIDEO", inputs_,
                     "MP4 or WebM files: several renditions, or one scalable AV1 stream");
    options.required("--out", out_, "The directory for files/, sizes.csv and scenario.toml");
    options.optional("--segment-ms", segment_ms_, "The length of a segment; 1000");
    options.flag("--json", json_, "Print one JSON object");
  }

  ExitStatus run() override {
    const ImportedVideo imported =
        import_video(std::vector<Path>(inputs_.begin(), inputs_.end()), segment_ms_, out_);
    const Scenario& written = imported.scenario;
    const std::string file = (out_ / "scenario.toml").string();
    const bool renditions = imported.tracks.size() > 1;
    const std::vector<double> kbps = written.layer_kbps();
    std::vector<std::string> sources;
    std::vector<Row> rows{{renditions ? "Rendition" : "Up to layer", "From", "kbit/s"}};
    for (std::size_t index = 0; index < kbps.size(); ++index) {
      sources.push_back(imported.tracks[renditions ? index : 0].file.string());
      rows.push_back(
          {std::to_string(index + 1), sources.back(), with_commas(std::llround(kbps[index]))});
    }
    if (json_) {
      fmt::print("{}\n", json_text({{"scenario", file},
                                    {"segments", written.segments},
                                    {"segment_ms", written.segment_ms},
                                    {"renditions", renditions},
                                    {"sources", sources},
                                    {"layer_kbps", kbps},
                                    {"budget", written.budget}}));
    } else {
      print_table(rows);
      fmt::print("\n{} sends {} to a made-up crowd, with a budget of {}.\n", file,
                 counted(written.segments, "segment"), counted(written.budget, "slot"));
    }
    return ExitStatus::kSuccess;
  }

 private:
  std::vector<std::string> inputs_;
  Path out_;
  std::uint32_t segment_ms_ = 1000;
  bool json_ = false;
};

const Registration<ImportCommand> kImport(
    "import", "Cut real video into segments, and write a scenario to start from");

}  // namespace
}  // namespace layercast::inline cli
