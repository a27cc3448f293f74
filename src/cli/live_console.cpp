#include "cli/live_console.h"

#include <fmt/core.h>

#include <cerrno>
#include <cmath>
#include <csignal>

#include "cli/progress_line.h"
#include "core/scenario/wording.h"
#include "results/export/json.h"

namespace layercast::inline cli {
namespace {

bool holds_something_else(const Path& stats) {
  constexpr std::string_view kFirstKey = R"({"segment":)";
  std::error_code unknown;
  if (stats.string().starts_with("/dev/") || !std::filesystem::is_regular_file(stats, unknown))
    return false;
  std::string head(kFirstKey.size(), 0);
  head.resize(std::ifstream(stats).read(head.data(), std::ssize(head)).gcount());
  return !kFirstKey.starts_with(head);
}

std::string text_of(const UnitCount& left_out) {
  return fmt::format("{} and {} of sound", counted(left_out.pictures, "picture"),
                     counted(left_out.sound, "packet"));
}

}  // namespace

LiveConsole::LiveConsole(const std::optional<Path>& stats) {
  std::signal(SIGPIPE, SIG_IGN);  // A reader that has gone is then an error of one write.
  if (!stats) return;
  if (holds_something_else(*stats))
    throw BadInput(stats->string() +
                   " holds no statistics, and is left alone: name another --stats");
  stats_.open(*stats, std::ios::app);
  if (!stats_)
    throw BadInput("cannot write " + stats->string() + ": " +
                   std::generic_category().message(errno));
}

bool LiveConsole::is_due(const std::string& topic) {
  const Instant now = BootClock::now();
  const auto [told, is_new] = last_told_.try_emplace(topic, now);
  if (!is_new && now - told->second < std::chrono::seconds(10)) return false;
  told->second = now;
  return true;
}

void LiveConsole::complain(const Complaint& complaint) {
  if (complaint.left_out != UnitCount()) left_out_[complaint.topic] += complaint.left_out;
  if (!is_due(complaint.topic)) return;
  const auto so_far = left_out_.find(complaint.topic);
  announce("warning: " + complaint.text +
           (so_far == left_out_.end() ? "" : "\n  Left out so far: " + text_of(so_far->second)));
}

void LiveConsole::tell_what_was_left_out() const {
  for (const auto& [topic, left_out] : left_out_)
    announce(fmt::format("Left out ({}): {}", topic, text_of(left_out)));
}

void LiveConsole::show(const std::string& status) {
  if (is_due("status")) announce(status);
}

void LiveConsole::record(const nlohmann::ordered_json& line) {
  if (!stats_.is_open() || stats_ << json_text(line) << '\n' << std::flush) return;
  stats_.clear();
  complain({"stats", "cannot write --stats: " + std::generic_category().message(errno)});
}

void run_until_interrupted(Loop& loop) {
  const Subscription interrupt = loop.on_signal(SIGINT, [&] { loop.stop(); });
  const Subscription terminate = loop.on_signal(SIGTERM, [&] { loop.stop(); });
  loop.run();
}

double in_ms(Duration duration) { return std::round(to_seconds(duration) * 1e4) / 10; }

}  // namespace layercast::inline cli
