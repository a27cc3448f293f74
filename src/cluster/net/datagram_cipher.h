// Seals datagrams with AES-128-GCM, under a key for each direction of one connection.
//
// A sealed datagram is its number (8 bytes, little-endian), the encrypted bytes, and a 16-byte tag.
// The number is the nonce, and each is accepted once. Every 4,096 numbers have a key of their own,
// derived from the direction's, so no key comes near the usage limit of AES-GCM.
#pragma once

#include <openssl/types.h>

#include <array>
#include <bitset>
#include <cstdint>
#include <initializer_list>
#include <memory>
#include <optional>

#include "cluster/net/path_gauge.h"
#include "core/base/bytes.h"

namespace layercast::inline net {

struct DatagramKeys {
  // Each copy is wiped from memory as it ends.
  struct Key : std::array<std::uint8_t, 16> {
    ~Key();
  };
  Key sending{};
  Key receiving{};
};

class DatagramCipher {
 public:
  static constexpr std::size_t kNumberBytes = sizeof(std::uint64_t);
  static constexpr std::size_t kTagBytes = 16;
  static constexpr std::size_t kOverhead = kNumberBytes + kTagBytes;
  // A datagram that this many have overtaken counts as lost.
  static constexpr std::size_t kWindow = 2048;

  struct Opened {
    std::uint64_t number = 0;
    ByteView bytes;
  };

  // No two ciphers may be given the same sending key.
  explicit DatagramCipher(const DatagramKeys& keys);

  // Appends the next datagram, which carries these parts end to end.
  void seal(std::initializer_list<ByteView> parts, Bytes& out);

  // Decrypts in place. Nothing if it is forged, damaged, repeated or too old.
  std::optional<Opened> open(ByteSpan datagram);

  // Of what has been opened.
  DatagramReceipt receipt() const { return receipt_; }

 private:
  // One direction.
  class Context {
   public:
    Context(const DatagramKeys::Key& secret, bool encrypts);
    // Ready for the datagram of that number.
    EVP_CIPHER_CTX* begin(std::uint64_t number);

   private:
    DatagramKeys::Key secret_;
    std::optional<std::uint64_t> epoch_;
    std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher_;
  };

  bool is_new(std::uint64_t number) const;
  void note(std::uint64_t number);

  Context sending_;
  Context receiving_;
  std::uint64_t sealed_ = 0;
  DatagramReceipt receipt_;
  std::bitset<kWindow> seen_;  // Bit n stands for the number n below the highest.
};

}  // namespace layercast::inline net
