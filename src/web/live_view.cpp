#include "web/live_view.h"

#include <httplib.h>

#include <condition_variable>
#include <future>
#include <mutex>
#include <thread>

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
constexpr int kForbidden = 403;
constexpr int kUnavailable = 503;

// A judgement is served for this many times as long as it took to make, so that watching a long
// run takes about a twentieth of a core from it.
constexpr int kReuseFactor = 20;
constexpr Duration kShortestReuse = 500ms;

// The server paces the page, because browsers slow the timers of a tab that is hidden.
constexpr Duration kPollTime = 1s;
// The verdict is served for kLinger, if anybody asked in the kWatchedFor before it.
constexpr Duration kLinger = 3s;
constexpr Duration kWatchedFor = 10s;

// Another site's page could reach a loopback port through a name that it points here.
bool asks_for_loopback(const httplib::Request& request) {
  const std::string host = request.get_header_value("Host");
  const std::string name = host.substr(0, host.rfind(':'));
  return name == kLoopback || name == "localhost";
}

}  // namespace

class LiveView::Server {
 public:
  explicit Server(const Path& run_directory) : run_(RunDirectory::open(run_directory)) {
    http_.new_task_queue = [] { return new httplib::ThreadPool(kThreads); };
    // An idle connection would hold up the end of the run.
    http_.set_keep_alive_max_count(1).set_keep_alive_timeout(1);
    // By this header web/live/worker.js tells us from a later user of the port.
    http_.set_default_headers({{"Cache-Control", "no-store"}, {"Server", "layercast"}});
    offer("/", "text/html; charset=utf-8", [this] { return report_page(latest(0s)); });
    offer("/data", "application/json", [this] { return json_text(latest(0s)); });
    offer("/next", "application/json", [this] { return json_text(latest(kPollTime)); });
    offer("/worker.js", "text/javascript",
          [] { return std::string(assets().at("live/worker.js")); });
    port_ = http_.bind_to_any_port(kLoopback);
    if (port_ < 0) throw_errno("cannot open a port for the live view");
    listening_ = std::async(std::launch::async, [this] { http_.listen_after_bind(); });
  }

  ~Server() {
    std::this_thread::sleep_for(close_at_ - BootClock::now());
    // A server takes no notice of stop() until its thread has begun to listen.
    while (!http_.is_running() && listening_.wait_for(1ms) == std::future_status::timeout) {
    }
    http_.stop();
    listening_.wait();
  }

  int port() const { return port_; }

  void finish(const Json& data) {
    const std::lock_guard lock(mutex_);
    data_ = data;
    finished_ = true;
    if (asked_at_ && BootClock::now() < *asked_at_ + kWatchedFor) {
      close_at_ = BootClock::now() + kLinger;
    }
    finishing_.notify_all();
  }

 private:
  void offer(const char* path, const char* type, const std::function<std::string()>& content) {
    http_.Get(path, [=](const httplib::Request& request, httplib::Response& response) {
      if (!asks_for_loopback(request)) {
        response.status = kForbidden;
        return;
      }
      try {
        response.set_content(content(), type);
      } catch (const Error& error) {
        response.status = kUnavailable;
        response.set_header("Refresh", "2");  // A browser asks again by itself.
        response.set_content(error.what(), "text/plain; charset=utf-8");
      }
    });
  }

  // The report as it stands after `wait`, or the final one as soon as there is one.
  Json latest(Duration wait) {
    std::unique_lock lock(mutex_);
    asked_at_ = BootClock::now();
    finishing_.wait_for(lock, wait, [this] { return finished_; });
    const Instant start = BootClock::now();
    if (finished_) return data_;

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
  std::mutex mutex_;
  std::condition_variable finishing_;
  ReportData report_{run_.settings(), Extent::kSoFar};
  Verdict verdict_;
  Json data_;
  bool finished_ = false;
  Instant stale_at_;
  std::optional<Instant> asked_at_;
  Instant close_at_;
  httplib::Server http_;
  int port_ = 0;
  std::future<void> listening_;
};

LiveView::LiveView(const Path& run_directory) : server_(std::make_unique<Server>(run_directory)) {}

LiveView::~LiveView() = default;

std::string LiveView::url() const {
  return std::string("http://") + kLoopback + ":" + std::to_string(server_->port()) + "/";
}

void LiveView::finish(const Json& data) { server_->finish(data); }

}  // namespace layercast::inline web
