#include "web/live_view.h"

#include <condition_variable>
#include <mutex>
#include <thread>

#include "cluster/net/page_server.h"
#include "core/base/error.h"
#include "os/clock.h"
#include "results/export/json.h"
#include "web/assets.h"
#include "web/report_page.h"

namespace layercast::inline web {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::ordered_json;

constexpr const char* kLoopback = "127.0.0.1";
constexpr int kThreads = 16;  // Each watcher holds one.

// A judgement is served for this many times as long as it took to make, so that watching a long
// run takes about a twentieth of a core from it.
constexpr int kReuseFactor = 20;
constexpr Duration kShortestReuse = 500ms;

// The server paces the page, because browsers slow the timers of a tab that is hidden.
constexpr Duration kPollTime = 1s;
// The verdict is served for kLinger, if anybody asked in the kWatchedFor before it.
constexpr Duration kLinger = 3s;
constexpr Duration kWatchedFor = 10s;

}  // namespace

class LiveView::Server {
 public:
  explicit Server(const Path& run_directory) : run_(RunDirectory::open(run_directory)) {}

  ~Server() { std::this_thread::sleep_for(close_at_ - BootClock::now()); }

  int port() const { return http_.port(); }

  enum class Stage { kOnAir, kJudged, kFinished };

  void advance(Stage stage, const Json& data) {
    const std::lock_guard lock(mutex_);
    data_ = data;
    stage_ = stage;
    if (asked_at_ && BootClock::now() < *asked_at_ + kWatchedFor) {
      close_at_ = BootClock::now() + kLinger;
    }
    advanced_.notify_all();
  }

 private:
  PageAnswer answer(const PageRequest& request) {
    PageAnswer answer{.status = PageAnswer::kForbidden};
    try {
      if (names_loopback(request.host)) answer = page_at(request.path);
    } catch (const Error& error) {
      // A browser asks again by itself.
      answer = {
          .status = PageAnswer::kUnavailable, .body = error.what(), .headers = {{"Refresh", "2"}}};
    }
    // By the second, web/live/worker.js tells us from a later user of the port.
    answer.headers.insert({{"Cache-Control", "no-store"}, {"Server", "layercast"}});
    return answer;
  }

  PageAnswer page_at(const std::string& path) {
    if (path == "/")
      return {.type = "text/html; charset=utf-8", .body = report_page(located(latest(0s)))};
    if (path == "/data" || path == "/next") {
      return {.type = "application/json",
              .body = json_text(latest(path == "/next" ? kPollTime : 0s))};
    }
    if (path == "/worker.js") {
      return {.type = "text/javascript", .body = std::string(assets().at("live/worker.js"))};
    }
    return {.status = PageAnswer::kNotFound};
  }

  // For the commands that the page advises. A report on disk finds its own place.
  Json located(Json data) const {
    data["directory"] = directory_.string();
    return data;
  }

  // The report as it stands after `wait`, or as soon as it has advanced or is final.
  Json latest(Duration wait) {
    std::unique_lock lock(mutex_);
    asked_at_ = BootClock::now();
    advanced_.wait_for(lock, wait,
                       [this, was = stage_] { return stage_ != was || was == Stage::kFinished; });
    const Instant start = BootClock::now();
    if (stage_ != Stage::kOnAir) return data_;

    if (start >= stale_at_) {
      verdict_ = compute_verdict(run_, Extent::kSoFar);
      stale_at_ = start + std::max(kShortestReuse, kReuseFactor * (BootClock::now() - start));
    } else if (!add_new_faults()) {
      return data_;
    }
    data_ = report_.of(verdict_);
    asked_at_ = BootClock::now();
    return data_;
  }

  // A fault does not wait for the next judgement. The log only grows, so the costs keep their
  // places.
  bool add_new_faults() {
    if (!verdict_.log_damage.empty()) return false;
    RunLog log = run_.log();
    if (log == verdict_.log) return false;
    verdict_.fault_costs.resize(log.events.size());
    verdict_.log = std::move(log);
    return true;
  }

  RunDirectory run_;
  Path directory_ = std::filesystem::absolute(run_.path());
  std::mutex mutex_;
  std::condition_variable advanced_;
  ReportData report_{run_.settings(), Extent::kSoFar};
  Verdict verdict_;
  Json data_;
  Stage stage_ = Stage::kOnAir;
  Instant stale_at_;
  std::optional<Instant> asked_at_;
  Instant close_at_;
  // Last, so that its threads end first.
  PageServer http_{
      {kLoopback}, kThreads, [this](const PageRequest& request) { return answer(request); }};
};

LiveView::LiveView(const Path& run_directory) : server_(std::make_unique<Server>(run_directory)) {}

LiveView::~LiveView() = default;

std::string LiveView::url() const {
  return std::string("http://") + kLoopback + ":" + std::to_string(server_->port()) + "/";
}

void LiveView::await_advice(Json data) {
  data["advice_to_come"] = true;
  server_->advance(Server::Stage::kJudged, data);
}

void LiveView::finish(const Json& data) { server_->advance(Server::Stage::kFinished, data); }

}  // namespace layercast::inline web
