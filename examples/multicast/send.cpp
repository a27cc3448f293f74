// Sends a file to a multicast group, under a scenario's plan and at its air times.
#include <layercast/encoder.h>
#include <unistd.h>

#include <future>
#include <iostream>
#include <map>
#include <thread>

#include "arguments.h"
#include "carousel.h"
#include "multicast_socket.h"
#include "session.h"

namespace multicast {
namespace {

using Clock = std::chrono::steady_clock;
using Bytes = std::vector<std::uint8_t>;

layercast::SecretKey draw_key() {
  layercast::SecretKey key;
  if (getentropy(key.data(), key.size()) != 0) throw std::runtime_error("cannot draw a key");
  return key;
}

void run(const Arguments& arguments) {
  const auto port = static_cast<std::uint16_t>(arguments.number("--port", 1, 65535));
  const auto rounds = static_cast<std::uint32_t>(arguments.number("--rounds", 1, 10000));
  const std::chrono::duration<double> wait(arguments.number("--wait", 0, 86400));
  const MulticastSocket socket(arguments.text("--group"), port, arguments.text("--interface"));

  const layercast::BroadcastPlan plan(arguments.text("SCENARIO"));
  for (const std::string& note : plan.notes()) std::cerr << note << '\n';
  if (!plan.keeps_promises()) {
    throw std::runtime_error("the budget is too small; `layercast plan` says what would fit");
  }
  const layercast::PacketEncoder encoder(plan, draw_key());
  Carousel carousel(arguments.text("FILE"), plan, encoder);
  write_session({arguments.text("--group"), port, carousel.file_bytes(), encoder.announcement()},
                arguments.text("SESSION"));

  // Each segment is encoded while the one before it is on air.
  const std::uint32_t segments = carousel.segments_per_round() * rounds;
  const auto encode = [&](std::uint32_t segment) {
    return std::async(std::launch::async, [&, segment] {
      if (segment >= segments) return std::vector<layercast::TimedPacket>();
      return carousel.encode(segment);
    });
  };
  auto next = encode(0);
  next.wait();

  // A segment may still be on air during later ones, so their packets wait in one queue.
  std::multimap<std::chrono::nanoseconds, Bytes> queue;
  const auto start = Clock::now() + wait;
  for (std::uint32_t segment = 0; segment < segments || !queue.empty(); ++segment) {
    for (auto& packet : next.get()) queue.emplace(packet.air_time, std::move(packet.bytes));
    next = encode(segment + 1);
    while (!queue.empty() && queue.begin()->first < plan.start(segment + 1)) {
      const auto packet = queue.extract(queue.begin());
      std::this_thread::sleep_until(start + packet.key());
      socket.send(packet.mapped());
    }
  }
  carousel.refuse_if_changed();
  std::cout << "Sent " << carousel.file_bytes() << " bytes in " << segments << " segments\n";
}

}  // namespace
}  // namespace multicast

int main(int argc, char** argv) try {
  multicast::run({argc,
                  argv,
                  {"SCENARIO", "FILE", "SESSION"},
                  {{"--group", "239.255.76.67"},
                   {"--port", "7667"},
                   {"--interface", "127.0.0.1"},
                   {"--rounds", "1"},
                   {"--wait", "2"}}});
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
