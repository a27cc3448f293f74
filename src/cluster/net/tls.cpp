#include "cluster/net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <string_view>

#include "cluster/layout/openssl_objects.h"
#include "cluster/net/release.h"
#include "core/base/error.h"

namespace layercast::inline net {
namespace {

// A list of one name, which follows its length.
const std::string& own_protocols() {
  static const std::string name = "layercast/" + release_name();
  static const std::string list = static_cast<char>(name.size()) + name;
  return list;
}

int choose_protocol(SSL* /*session*/, const unsigned char** chosen, unsigned char* chosen_size,
                    const unsigned char* offer, unsigned offer_size, void* /*context*/) {
  const ByteView own = as_bytes(own_protocols());
  const int found = SSL_select_next_proto(const_cast<unsigned char**>(chosen), chosen_size,
                                          own.data(), own.size(), offer, offer_size);
  return found == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_NOACK;
}

void check(int result, const Path& file) {
  if (result == 1) return;
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  throw BadInput("cannot use the key file " + file.string() + ": " +
                 (reason != nullptr ? reason : "it is unreadable"));
}

DatagramKeys::Key export_key(SSL* session, std::string_view label) {
  DatagramKeys::Key key{};
  ensure(SSL_export_keying_material(session, key.data(), key.size(), label.data(), label.size(),
                                    nullptr, 0, 0) == 1);
  return key;
}

}  // namespace

void use_cluster_keys(SSL_CTX* context, const Keys& keys) {
  check(SSL_CTX_load_verify_file(context, keys.authority.c_str()), keys.authority);
  check(SSL_CTX_use_certificate_chain_file(context, keys.certificate.c_str()), keys.certificate);
  check(SSL_CTX_use_PrivateKey_file(context, keys.private_key.c_str(), SSL_FILETYPE_PEM),
        keys.private_key);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  // Every connection shows its certificate anew, and the other end has the authority's already.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
}

void offer_version(SSL_CTX* context) {
  const ByteView own = as_bytes(own_protocols());
  ensure(SSL_CTX_set_alpn_protos(context, own.data(), own.size()) == 0);
  SSL_CTX_set_alpn_select_cb(context, choose_protocol, nullptr);
}

std::string version_conflict(const SSL* session) {
  const unsigned char* chosen = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(session, &chosen, &size);
  if (size > 0) return {};
  return peer_name(session) + " runs another version of Layercast than this one, " +
         release_name() + ". Install the same version on every machine";
}

std::string peer_name(const SSL* session) {
  const X509* certificate = SSL_get0_peer_certificate(session);
  ensure(certificate != nullptr);
  std::array<char, 256> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(),
                            name.size());
  return name.data();
}

std::string peer_certificate(const SSL* session) {
  return openssl::to_pem(
      [&](BIO* out) { return PEM_write_bio_X509(out, SSL_get0_peer_certificate(session)); });
}

DatagramKeys export_datagram_keys(SSL* session) {
  const auto listener = export_key(session, "EXPERIMENTAL layercast datagrams from the listener");
  const auto dialler = export_key(session, "EXPERIMENTAL layercast datagrams from the dialler");
  return SSL_is_server(session) == 1 ? DatagramKeys{listener, dialler}
                                     : DatagramKeys{dialler, listener};
}

}  // namespace layercast::inline net
