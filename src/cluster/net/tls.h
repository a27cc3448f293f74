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

// The common name in the other end's certificate, after a handshake.
std::string peer_name(const SSL* session);

// Keys that only the two ends of this handshake know (RFC 8446, section 7.5).
DatagramKeys export_datagram_keys(SSL* session);

}  // namespace layercast::inline net
