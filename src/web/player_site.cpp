#include "web/player_site.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include <utility>

#include "core/base/error.h"
#include "core/scenario/wording.h"
#include "results/export/json.h"
#include "web/assets.h"

namespace layercast::inline web {
namespace {

constexpr std::size_t kThreads = 2;
// Half of the files that a process may usually open.
constexpr std::size_t kMostDownloads = 512;

constexpr const char* kPage = R"(<!DOCTYPE html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy"
  content="default-src 'self'; img-src data:; media-src 'self' blob:">
<link rel="icon" href="data:,">
<link rel="stylesheet" href="player.css">
<title>Layercast</title>
<main><video controls autoplay muted playsinline></video><h1></h1><p></p></main>
<noscript>Without JavaScript, open live.m3u8 in a player.</noscript>
<script src="hls.js"></script>
<script src="player.js"></script>
</html>
)";

// Empty if the program was built without it.
PageAnswer asset(std::string_view path, const char* type) {
  const auto found = assets().find(path);
  return {.type = type, .body = found == assets().end() ? "" : std::string(found->second)};
}

}  // namespace

PageServer::Place parse_http_place(const std::string& text) {
  const std::size_t colon = text.rfind(':');
  std::string address = colon == std::string::npos ? "127.0.0.1" : text.substr(0, colon);
  const bool has_brackets = address.starts_with('[') && address.ends_with(']');
  if (has_brackets) address = address.substr(1, address.size() - 2);
  const auto port = to_number<std::uint16_t>(std::string_view(text).substr(colon + 1));
  if (!port || address.empty() || has_brackets != (address.find(':') != std::string::npos)) {
    throw BadInput(
        "--http takes a port such as 8080, or 0.0.0.0:8080 or [::]:8080 for other "
        "machines too, and not " +
        in_quotes(text));
  }
  return {.address = address, .port = *port, .audience = kMostDownloads};
}

PlayerSite::PlayerSite(const PageServer::Place& place, std::string title, const HlsWindow& window)
    : address_(place.address.find(':') == std::string::npos ? place.address
                                                            : "[" + place.address + "]"),
      title_(std::move(title)),
      window_(window),
      server_(place, kThreads, [this](const PageRequest& request) { return answer(request); }) {}

std::string PlayerSite::url() const {
  return fmt::format("http://{}:{}/", address_, server_.port());
}

void PlayerSite::set_status(std::string status) {
  const std::lock_guard lock(mutex_);
  status_ = std::move(status);
}

PageAnswer PlayerSite::answer(const PageRequest& request) const {
  if (names_loopback(address_) && !names_loopback(request.host))
    return {.status = PageAnswer::kForbidden};
  PageAnswer answer = request.path.starts_with('/') ? answer_for(request.path.substr(1))
                                                    : PageAnswer{.status = PageAnswer::kBadRequest};
  answer.headers["Cache-Control"] = "no-store";
  return answer;
}

PageAnswer PlayerSite::answer_for(const std::string& name) const {
  if (name.empty()) return {.type = "text/html; charset=utf-8", .body = kPage};
  if (name == "player.css") return asset("player/player.css", "text/css");
  if (name == "player.js") return asset("player/player.js", "text/javascript");
  if (name == "hls.js") return asset("hls/hls.js", "text/javascript");
  if (name == "status") {
    const std::lock_guard lock(mutex_);
    return {.type = "application/json",
            .body = json_text({{"title", title_},
                               {"status", status_},
                               {"newest", window_.newest()},
                               {"can_start", window_.has_enough_to_start()}})};
  }
  if (name == "live.m3u8") {
    std::optional<std::string> playlist = window_.playlist();
    if (playlist) return {.type = "application/vnd.apple.mpegurl", .body = *std::move(playlist)};
    return {.status = PageAnswer::kUnavailable,
            .body = "No segment has come yet.\n",
            .headers = {{"Retry-After", "1"}}};
  }
  std::optional<std::string> media = window_.media(name);
  if (media) return {.type = "video/mp2t", .body = *std::move(media)};
  return {.status = PageAnswer::kNotFound};
}

}  // namespace layercast::inline web
