// Serves what `receive` gets as HLS, with a page that plays it.
#pragma once

#include <mutex>
#include <string>

#include "cluster/net/page_server.h"
#include "live/receive/hls_window.h"

namespace layercast::inline web {

// "[ADDRESS:]PORT". Without an address it is loopback, and port 0 is any that is free. Throws
// BadInput.
PageServer::Place parse_http_place(const std::string& text);

// It answers from threads of its own.
class PlayerSite {
 public:
  // Throws MachineFailure if it cannot listen there.
  PlayerSite(const PageServer::Place& place, std::string title, const HlsWindow& window);

  // Of the page. The playlist is live.m3u8 beside it.
  std::string url() const;
  // The line under the picture.
  void set_status(std::string status);

 private:
  PageAnswer answer(const PageRequest& request) const;
  PageAnswer answer_for(const std::string& name) const;

  const std::string address_;
  const std::string title_;
  const HlsWindow& window_;
  mutable std::mutex mutex_;
  std::string status_ = "Waiting for the broadcast";
  PageServer server_;  // It is last, since its threads use the others.
};

}  // namespace layercast::inline web
