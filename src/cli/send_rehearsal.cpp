#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "cli/progress_line.h"
#include "cli/send.h"
#include "cluster/control/registry/running_cluster.h"
#include "core/api/announcing.h"
#include "core/scenario/wording.h"
#include "live/send/cluster_sender.h"

namespace layercast::inline cli {

ExitStatus send_rehearsal(const Path& cluster_directory, const StationOptions& place) {
  spdlog::set_level(spdlog::level::warn);
  const RunningCluster cluster(cluster_directory);
  SendStation station(place);
  LiveConsole& console = station.console();

  std::optional<PacketSigner> signer;
  const auto begin = [&](const RunSettings& run) -> PacedSocket::Sign {
    station.check_mtu(run.scenario);
    signer.emplace(station.open_session(run.scenario, run.id).key);
    return [&signer, announcement = announcement_of(run.scenario, signer->public_key(), run.id)](
               ByteView packet) { return signer->datagram_of(announcement, packet); };
  };
  const auto tell = [&](std::uint32_t segment, std::uint32_t packets) {
    console.record({{"segment", segment}, {"packets", packets}});
    console.show(fmt::format("segment {}: {}", segment, counted(packets, "packet")));
  };
  Loop loop;
  ClusterSender sender(loop, cluster, station.socket(), {begin, tell, console.complainer()});
  run_until_interrupted(loop);
  if (sender.has_lost_the_air()) announce("The run was stopped or replaced");
  return ExitStatus::kSuccess;
}

}  // namespace layercast::inline cli
