// From a node's address to a socket's.
#pragma once

#include <asio/ip/tcp.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

namespace layercast::inline net {

// At "::" it takes IPv4 too. Throws std::system_error.
asio::ip::tcp::acceptor listen_on(asio::io_context& context, const std::string& address,
                                  std::uint16_t port, bool reuse_port = false);

// Remembers what each name last stood for. A cut may swallow a question to the name server, and
// all later ones wait behind that until it times out. No dial of a known name waits with them.
class AddressBook {
 public:
  using Endpoints = std::vector<asio::ip::tcp::endpoint>;
  using Found = std::function<void(const std::error_code& error, const Endpoints& endpoints)>;

  explicit AddressBook(asio::io_context& context) : resolver_(context) {}

  // It answers at once for a number or a known name, which it then looks up again for next time.
  // Of those who wait for a name, each gets the one answer.
  void find(const std::string& address, std::uint16_t port, Found found);

 private:
  struct Entry {
    std::vector<asio::ip::address> addresses;
    bool is_being_looked_up = false;
    std::vector<std::pair<std::uint16_t, Found>> waiting;

    Endpoints at(std::uint16_t port) const;
  };

  asio::ip::tcp::resolver resolver_;
  std::map<std::string, std::shared_ptr<Entry>> entries_;
};

}  // namespace layercast::inline net
