// Mutual TLS under a cluster's own authority.
#pragma once

#include <openssl/types.h>

#include <string>

#include "cluster/layout/layout.h"
#include "cluster/net/datagram_cipher.h"

namespace layercast::inline net {

// Makes `context` show these keys, and trust only certificates that their authority signed.
// Throws BadInput if the keys are unusable.
void use_cluster_keys(SSL_CTX* context, const Keys& keys);

// Makes `context` name this program's version in its handshakes, as the application protocol
// "layercast/VERSION" (RFC 7301). Handshakes with other versions succeed, so both ends learn who
// it was.
void offer_version(SSL_CTX* context);

// After such a handshake: why the two ends must not talk, or nothing if they may.
std::string version_conflict(const SSL* session);

// The common name in the other end's certificate, after a handshake.
std::string peer_name(const SSL* session);
// The whole of it, as PEM text.
std::string peer_certificate(const SSL* session);

// Keys that only the two ends of this handshake know (RFC 8446, section 7.5).
DatagramKeys export_datagram_keys(SSL* session);

}  // namespace layercast::inline net
