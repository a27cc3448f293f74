#include "cluster/net/endpoints.h"

#include <sys/socket.h>

#include <asio/io_context.hpp>
#include <asio/ip/v6_only.hpp>
#include <utility>

namespace layercast::inline net {

using asio::ip::tcp;

tcp::acceptor listen_on(asio::io_context& context, const std::string& address, std::uint16_t port,
                        bool reuse_port) {
  const tcp::endpoint endpoint =
      *tcp::resolver(context)
           .resolve(address, std::to_string(port), tcp::resolver::numeric_service)
           .begin();
  tcp::acceptor acceptor(context, endpoint.protocol());
  acceptor.set_option(tcp::acceptor::reuse_address(true));
  if (reuse_port) {
    const int yes = 1;
    setsockopt(acceptor.native_handle(), SOL_SOCKET, SO_REUSEPORT, &yes, sizeof yes);
  }
  if (endpoint.address().is_v6()) acceptor.set_option(asio::ip::v6_only(false));
  acceptor.bind(endpoint);
  acceptor.listen();
  return acceptor;
}

AddressBook::Endpoints AddressBook::Entry::at(std::uint16_t port) const {
  Endpoints endpoints;
  endpoints.reserve(addresses.size());
  for (const asio::ip::address& address : addresses) endpoints.emplace_back(address, port);
  return endpoints;
}

void AddressBook::find(const std::string& address, std::uint16_t port, Found found) {
  std::error_code not_numeric;
  const asio::ip::address number = asio::ip::make_address(address, not_numeric);
  if (!not_numeric) return found({}, {{number, port}});

  std::shared_ptr<Entry>& entry = entries_[address];
  if (!entry) entry = std::make_shared<Entry>();
  if (entry->addresses.empty()) {
    entry->waiting.emplace_back(port, std::move(found));
  } else {
    found({}, entry->at(port));
  }
  if (std::exchange(entry->is_being_looked_up, true)) return;
  resolver_.async_resolve(
      address, std::to_string(port), tcp::resolver::numeric_service,
      [known = std::weak_ptr(entry)](const std::error_code& error, const auto& results) {
        const std::shared_ptr<Entry> name = known.lock();
        if (!name) return;
        name->is_being_looked_up = false;
        if (!error) name->addresses.clear();
        for (const auto& result : results) name->addresses.push_back(result.endpoint().address());
        for (const auto& [its_port, tell] : std::exchange(name->waiting, {})) {
          tell(error, name->at(its_port));
        }
      });
}

}  // namespace layercast::inline net
