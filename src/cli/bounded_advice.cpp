#include "cli/bounded_advice.h"

#include <fmt/core.h>
#include <sys/mman.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "cli/progress_line.h"
#include "os/process.h"
#include "os/programs.h"

namespace layercast::inline cli {

nlohmann::ordered_json bounded_advice(const RunDirectory& run, Instant limit) {
  constexpr std::string_view kTask = "Searches for the page's advice";
  const Descriptor output(memfd_create("layercast-advice", MFD_CLOEXEC));
  const Path output_file = fmt::format("/proc/self/fd/{}", output.get());
  Child search({.program = this_program(),
                .image = kThisImage,
                .arguments = {"advise", "--bounded", std::filesystem::absolute(run.path())},
                .log = output_file});
  const Progress progress = progress_line();
  while (!search.poll() && BootClock::now() < limit) {
    progress(kTask, 0, 1);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  progress(kTask, 1, 1);
  const std::optional<Ending> ending = search.poll();
  if (!ending || ending->signal != 0 || ending->exit_status != 0) return {};
  return nlohmann::ordered_json::parse(last_line(output_file));
}

}  // namespace layercast::inline cli
