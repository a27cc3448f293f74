#include "cluster/store/etcd/process.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "cluster/layout/address.h"
#include "cluster/layout/authority.h"
#include "cluster/store/etcd/access.h"
#include "cluster/store/etcd/gateway.h"
#include "os/programs.h"

namespace layercast::inline store {
namespace {

constexpr const char* kOutput = "etcd.log";
constexpr std::uintmax_t kMostOutputBytes = 1 << 20;

Path earlier(const Path& output) { return output.string() + ".1"; }

std::optional<std::uint64_t> address_space_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return std::nullopt;
  return limit.rlim_cur;
}

EtcdFlags security(const Keys& keys, const Path& clients, const Path& peers,
                   const Path& peer_certificate) {
  EtcdFlags flags{{"trusted-ca-file", clients},
                  {"peer-trusted-ca-file", peers},
                  {"cert-file", keys.certificate},
                  {"peer-cert-file", peer_certificate}};
  for (const std::string side : {"", "peer-"}) {
    flags[side + "client-cert-auth"] = "true";
    flags[side + "key-file"] = keys.private_key;
  }
  return flags;
}

std::string certificate_for_peers(const NodeContext& context) {
  const Node self = context.self.latest();
  return self.address.empty() || is_issued_for(context.keys.certificate, self.address)
             ? read_file(context.keys.certificate)
             : issue_to_itself(self.name(), context.keys.private_key, self.address);
}

// Asked until it has answered once, since it takes a start of etcd.
const std::string& version_of(const Path& program) {
  static const std::string version = [&] {
    const MemoryFile output;
    const Ending ending = Child({.program = program,
                                 .arguments = {"--version"},
                                 .log = output.path(),
                                 .environment = std::vector<std::string>{}})
                              .wait();
    std::string text = read_file(output.path());
    if (!text.starts_with("etcd Version: ")) {
      throw MachineFailure(
          fmt::format("{} {} without its version", program.string(), ending.describe()));
    }
    return text;
  }();
  return version;
}

std::unique_ptr<PeerProxy> proxy_if_needed(const NodeContext& context, const EtcdFlags& flags) {
  const bool has_peers = flags.contains("initial-cluster-token");
  if (!has_peers || is_loopback(context.self.latest().address) || may_tune_children())
    return nullptr;
  try {
    return std::make_unique<PeerProxy>(context);
  } catch (const std::system_error&) {
    return nullptr;  // etcd will say what is wrong with the port.
  }
}

Launch prepare(const NodeContext& context, EtcdFlags flags, const MemoryFile& clients,
               const MemoryFile& peers, const MemoryFile& certificate, const PeerProxy* proxy) {
  const Path program = find_program("etcd");
  const Path output = context.data_directory / kOutput;
  std::error_code ignored;
  rename(output, earlier(output), ignored);
  flags.merge(security(context.keys, clients.path(), peers.path(), certificate.path()));
  flags.merge(tuning_flags(version_of(program)));
  flags["quota-backend-bytes"] = std::to_string(etcd_quota(address_space_limit()));
  flags["data-dir"] = EtcdProcess::files_in(context.data_directory);

  // None of our own variables: ETCD_* would act as flags, and HTTPS_PROXY would divert its links.
  // One thread is ample, and wakes less than several. Go lets garbage grow to GOGC percent of the
  // live heap, which is mostly the log.
  Launch launch{.program = program,
                .log = output,
                .environment = std::vector<std::string>{"GOMAXPROCS=1", "GOGC=25"},
                .shared = {clients.descriptor(), peers.descriptor(), certificate.descriptor()}};
  if (proxy != nullptr) {
    flags["listen-peer-urls"] = etcd_url(PeerProxy::kAddress, proxy->port_of_etcd());
    launch.environment->push_back("HTTPS_PROXY=http://" +
                                  with_port(PeerProxy::kAddress, proxy->port_for_etcd()));
    // Its gateway dials its own client port.
    launch.environment->push_back("NO_PROXY=" + listen_address(context.self.latest()));
  }
  for (const auto& [name, value] : flags) {
    launch.arguments.push_back(fmt::format("--{}={}", name, value));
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

// A full quota would refuse the next run's settings, which must be stored before the last run is
// deleted, so `run` limits the size of a run instead. But nothing else makes etcd map less.
std::int64_t etcd_quota(std::optional<std::uint64_t> address_space) {
  constexpr std::uint64_t kMappedWithoutQuota = std::uint64_t{10} << 30;
  constexpr std::uint64_t kBesideTheDatabase = std::uint64_t{2} << 30;
  constexpr std::uint64_t kLeastMapped = std::uint64_t{256} << 20;
  if (!address_space || *address_space >= kMappedWithoutQuota + kBesideTheDatabase) return -1;
  const std::uint64_t mapped =
      std::max(*address_space, kBesideTheDatabase + kLeastMapped) - kBesideTheDatabase;
  // It maps a tenth more than its quota, unless that is exactly its default of 2 GiB.
  return static_cast<std::int64_t>(mapped / 11 * 10);
}

EtcdFlags tuning_flags(std::string_view version) {
  EtcdFlags flags{
      // A leader's death stops writes for about a second.
      {"heartbeat-interval", "100"},
      {"election-timeout", "500"},
      {"pre-vote", "true"},
      // The ledgers make records durable.
      {"unsafe-no-fsync", "true"},
      {"backend-batch-interval", "2s"},
      // These bound the log in memory, where etcd keeps 5,000 entries more, and on disk.
      {"snapshot-count", "500"},
      {"max-wals", "2"},
      // The check delays a rejoin by 5 s. Ours can only remove a member that is dead for good.
      {"strict-reconfig-check", "false"},
      {"logger", "zap"},
      // It has a warning for every request through its gateway.
      {"log-level", "error"},
      {"log-outputs", "stderr"},
  };
  // A member's connections may leave from another address than the one in its certificate.
  const bool before_3_6 =
      version.starts_with("etcd Version: 3.4.") || version.starts_with("etcd Version: 3.5.");
  flags[std::string(before_3_6 ? "experimental-" : "") + "peer-skip-client-san-verification"] =
      "true";
  return flags;
}

EtcdFlags address_flags(const Node& self, Port client, Port peer) {
  return {
      {"name", self.name()},
      {"listen-client-urls", etcd_url(listen_address(self), self.port(client))},
      {"listen-peer-urls", etcd_url(listen_address(self), self.port(peer))},
      {"advertise-client-urls", etcd_url(self.address, self.port(client))},
      {"initial-advertise-peer-urls", etcd_url(self.address, self.port(peer))},
  };
}

EtcdProcess::EtcdProcess(const NodeContext& context, EtcdFlags flags,
                         const std::string& members_themselves)
    : files_(files_in(context.data_directory)),
      output_(context.data_directory / kOutput),
      clients_(authority_for_clients(context.layout, context.keys)),
      peers_(authority_for_peers(context.layout, context.keys) + members_themselves),
      certificate_(certificate_for_peers(context)),
      proxy_(proxy_if_needed(context, flags)),
      child_(prepare(context, std::move(flags), clients_, peers_, certificate_, proxy_.get())) {}

EtcdFlags member_flags(const NodeContext& context, const std::string& token, bool bootstrap) {
  ensure(!exists(EtcdProcess::files_in(context.data_directory)));
  std::vector<std::string> members;
  for (const Node& member : context.layout.with_role(RoleKind::kStore)) {
    members.push_back(member.name() + "=" + peer_url(member));
  }
  EtcdFlags flags = address_flags(context.self.latest(), Port::kEtcdClient, Port::kEtcdPeer);
  flags["initial-cluster"] = fmt::to_string(fmt::join(members, ","));
  flags["initial-cluster-state"] = bootstrap ? "new" : "existing";
  // etcd derives the identities of the cluster and its first members from this.
  flags["initial-cluster-token"] = token;
  return flags;
}

bool EtcdProcess::has_started() const {
  std::error_code ignored;
  return exists(files_ / "member/wal", ignored);
}

// etcd appends, so it goes on at the new end.
void EtcdProcess::bound_output() const {
  std::error_code failed;
  if (file_size(output_, failed) < kMostOutputBytes || failed) return;
  copy_file(output_, earlier(output_), std::filesystem::copy_options::overwrite_existing, failed);
  resize_file(output_, 0, failed);
}

void EtcdProcess::set_frozen(bool frozen) {
  if (std::exchange(frozen_, frozen) || frozen) child_.signal(frozen ? SIGSTOP : SIGCONT);
}

std::optional<std::string> EtcdProcess::ending() {
  const std::optional<Ending> ending = child_.poll();
  if (!ending) return std::nullopt;
  std::string what = "etcd " + ending->describe();
  if (const auto limit = address_space_limit()) {
    what += fmt::format(" under ulimit -v {}", *limit >> 10);
  }
  if (ending->signal != 0) return what;
  return fmt::format("{}: {} (see {})", what, cause_of_death(output_), output_.string());
}

}  // namespace layercast::inline store
