#include "cluster/store/etcd/access.h"

#include <gmock/gmock.h>

#include "cluster/layout/authority.h"
#include "cluster/layout/openssl_objects.h"
#include "cluster/layout/placement.h"
#include "support/temporary_directory.h"

namespace layercast {
namespace {

using testing::ElementsAre;

Layout with_machines(const std::string& member, const std::string& tower, const std::string& host) {
  return place_nodes({{RoleKind::kStore, {member, "a", "b"}},
                      {RoleKind::kTower, {tower, "a"}},
                      {RoleKind::kHost, {host}},
                      {RoleKind::kCollector, {"c", "d", "e"}}},
                     kDefaultPort);
}

std::vector<std::string> admitted(const ClusterDirectory& cluster, const std::string& authority) {
  write_file(cluster.path() / "narrowed.pem", authority);
  const auto trusted = openssl::own(X509_STORE_new());
  openssl::check(X509_STORE_load_file(trusted.get(), (cluster.path() / "narrowed.pem").c_str()) ==
                 1);
  std::vector<std::string> names;
  for (const char* name : {kOperator, "store-1", "tower-1", "host-1", "collector-1"}) {
    const auto certificate = openssl::read_certificate(cluster.keys_of(name).certificate);
    X509_STORE_CTX* check = X509_STORE_CTX_new();
    X509_STORE_CTX_init(check, trusted.get(), certificate.get(), nullptr);
    if (X509_verify_cert(check) == 1) names.emplace_back(name);
    X509_STORE_CTX_free(check);
  }
  return names;
}

TEST(EtcdAccess, LetsAMembersKeyAloneVouchForItsNewAddress) {
  const TemporaryDirectory folder;
  const auto cluster = ClusterDirectory::create(folder.path(), with_machines("f", "g", "h"));
  const auto trusted = openssl::own(X509_STORE_new());
  const std::string anchor =
      as_own_authority("store-1", read_file(cluster.keys_of("store-1").certificate));
  X509_STORE_add_cert(trusted.get(), openssl::parse_certificate(anchor).get());
  for (const std::string signer : {"store-1", "tower-1"}) {
    write_file(folder / "moved.pem",
               issue_to_itself("store-1", cluster.keys_of(signer).private_key, "192.0.2.9"));
    EXPECT_TRUE(is_issued_for(folder / "moved.pem", "192.0.2.9"));
    const auto certificate = openssl::read_certificate(folder / "moved.pem");
    X509_STORE_CTX* check = X509_STORE_CTX_new();
    X509_STORE_CTX_init(check, trusted.get(), certificate.get(), nullptr);
    EXPECT_EQ(X509_verify_cert(check) == 1, signer == "store-1");
    X509_STORE_CTX_free(check);
  }
}

TEST(EtcdAccess, GoesByRoleWhateverTheMachinesAreCalled) {
  for (const Layout& layout : {with_machines("tower-1", "host-1", "store-1"),
                               with_machines("rack.Collector-1", "store-1", kOperator)}) {
    const TemporaryDirectory folder;
    const auto cluster = ClusterDirectory::create(folder.path(), layout);
    const Keys own = cluster.keys_of("store-2");
    EXPECT_THAT(admitted(cluster, authority_for_clients(layout, own)),
                ElementsAre(kOperator, "store-1"));
    EXPECT_THAT(admitted(cluster, authority_for_peers(layout, own)), ElementsAre("store-1"));
    EXPECT_NO_THROW(refuse_ambiguous_keys(layout, own));
  }
}

TEST(EtcdAccess, KeysThatStateNoRoleAreRefusedOnlyWhereANameWouldLetAnotherMachineIn) {
  const Keys unmarked;
  EXPECT_THROW(refuse_ambiguous_keys(with_machines("Host-1", "t", "h"), unmarked), BadInput);
  EXPECT_NO_THROW(refuse_ambiguous_keys(with_machines("s", "Host-1", "h"), unmarked));
  EXPECT_THROW(refuse_ambiguous_keys(with_machines("tower-1", "t", "h"), unmarked), BadInput);
  EXPECT_NO_THROW(refuse_ambiguous_keys(with_machines("host-1", "t", "host-1"), unmarked));
  EXPECT_NO_THROW(refuse_ambiguous_keys(with_machines("store-1", "tower-1", "host-1"), unmarked));
}

}  // namespace
}  // namespace layercast
