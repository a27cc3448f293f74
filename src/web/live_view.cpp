#include "web/live_view.h"

#include <httplib.h>

#include <future>
#include <mutex>

#include "core/base/error.h"
#include "os/clock.h"
#include "results/export/json.h"
#include "web/report_page.h"

namespace layercast::inline web {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::ordered_json;

constexpr const char* kLoopback = "127.0.0.1";
constexpr int kThreads = 4;
constexpr int kForbidden = 403;
constexpr int kUnavailable = 503;

// A judgement is served for this many times as long as it took to make, so that watching a long
// run takes about a twentieth of a core from it.
constexpr int kReuseFactor = 20;
constexpr Duration kShortestReuse = 500ms;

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
    offer("/", "text/html; charset=utf-8", report_page);
    offer("/data", "application/json", [](const Json& data) { return json_text(data); });
    port_ = http_.bind_to_any_port(kLoopback);
    if (port_ < 0) throw_errno("cannot open a port for the live view");
    listening_ = std::async(std::launch::async, [this] { http_.listen_after_bind(); });
  }

  // A server takes no notice of stop() until its thread has begun to listen.
  ~Server() {
    while (!http_.is_running() && listening_.wait_for(1ms) == std::future_status::timeout) {
    }
    http_.stop();
    listening_.wait();
  }

  int port() const { return port_; }

 private:
  void offer(const char* path, const char* type, std::string (*render)(const Json&)) {
    http_.Get(path, [=, this](const httplib::Request& request, httplib::Response& response) {
      if (!asks_for_loopback(request)) {
        response.status = kForbidden;
        return;
      }
      response.set_header("Cache-Control", "no-store");
      try {
        const std::lock_guard lock(mutex_);
        response.set_content(render(latest()), type);
      } catch (const Error& error) {
        response.status = kUnavailable;
        response.set_content(error.what(), "text/plain; charset=utf-8");
      }
    });
  }

  const Json& latest() {
    const Instant start = BootClock::now();
    if (start < stale_at_) return data_;
    const Verdict verdict = compute_verdict(run_, Extent::kSoFar);
    const Duration cost = BootClock::now() - start;
    data_ = report_.of(verdict);
    stale_at_ = start + std::max(kShortestReuse, kReuseFactor * cost);
    return data_;
  }

  RunDirectory run_;
  std::mutex mutex_;
  ReportData report_{run_.settings(), Extent::kSoFar};
  Json data_;
  Instant stale_at_;
  httplib::Server http_;
  int port_ = 0;
  std::future<void> listening_;
};

LiveView::LiveView(const Path& run_directory) : server_(std::make_unique<Server>(run_directory)) {}

LiveView::~LiveView() = default;

std::string LiveView::url() const {
  return std::string("http://") + kLoopback + ":" + std::to_string(server_->port()) + "/";
}

}  // namespace layercast::inline web
