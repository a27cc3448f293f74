#include <fmt/core.h>

#include <algorithm>

#include "cli/command.h"
#include "cli/progress_line.h"
#include "cli/table.h"
#include "core/scenario/wording.h"
#include "results/export/json.h"
#include "video/screen.h"

namespace layercast::inline cli {
namespace {

class WatchCommand : public Command {
 public:
  void declare(Options& options) override {
    options.required("DIR", directory_, "The --out of a simulate or a run, of imported video");
    options.required("--phone", phone_, "The phone, from 0");
    options.required("--out", file_, "A new video file, such as seat.mp4");
    options.flag("--json", json_, "Print one JSON object");
  }

  ExitStatus run() override {
    const RunDirectory stored = RunDirectory::open(directory_);
    const std::vector<std::uint32_t> layers = record_screen(stored, phone_, file_, progress_line());
    if (json_) {
      fmt::print("{}\n", json_text({{"file", file_.string()}, {"layers", layers}}));
      return ExitStatus::kSuccess;
    }
    const Video& video = stored.settings().scenario.video;
    std::vector<Row> rows{{"On screen", "Segments"}};
    for (std::uint32_t layer = 0; layer <= video.most_layers(); ++layer) {
      rows.push_back({layer == 0 ? "nothing" : fmt::format("{} {}", video.noun(), layer),
                      with_commas(std::ranges::count(layers, layer))});
    }
    print_table(rows);
    fmt::print("\n{} is what phone {} played.\n", file_.string(), phone_);
    return ExitStatus::kSuccess;
  }

 private:
  Path directory_;
  std::uint32_t phone_ = 0;
  Path file_;
  bool json_ = false;
};

const Registration<WatchCommand> kWatch("watch", "Write what one phone played as a video file");

}  // namespace
}  // namespace layercast::inline cli
