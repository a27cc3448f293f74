#include "cluster/store/etcd_process.h"

#include <fmt/format.h>

#include <csignal>
#include <fstream>

#include "cluster/store/etcd_gateway.h"

namespace layercast::inline store {
namespace {

using Flags = std::map<std::string, std::string>;

Flags tuning() {
  return {
      // A leader's death stops writes for about a second.
      {"heartbeat-interval", "100"},
      {"election-timeout", "500"},
      {"pre-vote", "true"},
      // The write-ahead log is synced before every answer, so the database need not be.
      {"backend-batch-interval", "2s"},
      // These bound the log in memory, where etcd keeps 5,000 entries more, and on disk.
      {"snapshot-count", "500"},
      {"max-wals", "2"},
      // The check delays a rejoin by 5 s. Ours can only remove a member that is dead for good.
      {"strict-reconfig-check", "false"},
      {"logger", "zap"},
      {"log-level", "warn"},
      {"log-outputs", "stderr"},
  };
}

Flags security(const Keys& keys) {
  // A member's connections may leave from another address than the one in its certificate.
  Flags flags{{"experimental-peer-skip-client-san-verification", "true"}};
  for (const std::string side : {"", "peer-"}) {
    flags[side + "client-cert-auth"] = "true";
    flags[side + "trusted-ca-file"] = keys.authority;
    flags[side + "cert-file"] = keys.certificate;
    flags[side + "key-file"] = keys.private_key;
  }
  return flags;
}

Flags membership(const NodeContext& context, const Presence& me) {
  const Node& self = context.self;
  std::vector<std::string> members;
  for (const Node& member : context.layout.with_role(RoleKind::kStore)) {
    members.push_back(member.name() + "=" + peer_url(member));
  }
  return {
      {"name", self.name()},
      {"listen-client-urls", etcd_url(listen_address(self), self.port(Port::kEtcdClient))},
      {"listen-peer-urls", etcd_url(listen_address(self), self.port(Port::kEtcdPeer))},
      {"advertise-client-urls", etcd_url(self.address, self.port(Port::kEtcdClient))},
      {"initial-advertise-peer-urls", peer_url(self)},
      {"initial-cluster", fmt::format("{}", fmt::join(members, ","))},
      {"initial-cluster-state", me.phase == Phase::kFounding ? "new" : "existing"},
      // etcd derives the identities of the cluster and its founders from this.
      {"initial-cluster-token", fmt::format("{:x}", fmt::join(me.charter->lives, "-"))},
  };
}

Launch prepare(const Path& program, const NodeContext& context, const StoreDisk& disk,
               const Presence& me) {
  ensure(!exists(disk.etcd_directory()));
  std::error_code ignored;
  rename(disk.etcd_output(), disk.etcd_output().string() + ".1", ignored);

  // None of our own variables: ETCD_* would act as flags, and HTTPS_PROXY would divert its links.
  // One thread is ample, and wakes less than several. Go lets garbage grow to GOGC percent of the
  // live heap, which is mostly the log.
  Launch launch{.program = program,
                .arguments = {"--data-dir=" + disk.etcd_directory().string()},
                .log = disk.etcd_output(),
                .environment = std::vector<std::string>{"GOMAXPROCS=1", "GOGC=25"}};
  for (const Flags& flags : {membership(context, me), security(context.keys), tuning()}) {
    for (const auto& [name, value] : flags) {
      launch.arguments.push_back(fmt::format("--{}={}", name, value));
    }
  }
  return launch;
}

// etcd logs a fatal error as JSON. Go's runtime says it in plain text, above a stack trace.
std::string cause_of_death(const Path& output) {
  std::ifstream file(output);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("panic:") || line.starts_with("fatal error:")) return line;
    if (line.starts_with(R"({"level":"fatal")") || line.starts_with(R"({"level":"panic")")) {
      const std::size_t begin = std::min(line.find(R"("msg")"), line.size());
      return line.substr(begin, line.find(R"(,"stacktrace")") - begin);
    }
  }
  return "no cause given";
}

}  // namespace

EtcdProcess::EtcdProcess(const Path& program, const NodeContext& context, const StoreDisk& disk,
                         const Presence& me)
    : output_(disk.etcd_output()), child_(prepare(program, context, disk, me)) {}

void EtcdProcess::set_frozen(bool frozen) {
  if (std::exchange(frozen_, frozen) != frozen) child_.signal(frozen ? SIGSTOP : SIGCONT);
}

std::optional<std::string> EtcdProcess::ending() {
  const std::optional<Ending> ending = child_.poll();
  if (!ending) return std::nullopt;
  if (ending->signal != 0) return "etcd " + ending->describe();
  return fmt::format("etcd {}: {} (see {})", ending->describe(), cause_of_death(output_),
                     output_.string());
}

}  // namespace layercast::inline store
