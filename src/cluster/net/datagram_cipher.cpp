#include "cluster/net/datagram_cipher.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "core/base/error.h"

namespace layercast::inline net {
namespace {

constexpr std::size_t kNonceBytes = 12;
constexpr int kSameDirection = -1;
constexpr std::uint64_t kDatagramsPerKey = 4096;

void transform(EVP_CIPHER_CTX* context, ByteView from, std::uint8_t* to) {
  int written = 0;
  ensure(EVP_CipherUpdate(context, to, &written, from.data(), static_cast<int>(from.size())) == 1);
}

// GCM holds no bytes back, so this only makes the tag or checks it.
bool finish(EVP_CIPHER_CTX* context) {
  std::uint8_t none = 0;
  int written = 0;
  return EVP_CipherFinal_ex(context, &none, &written) == 1;
}

}  // namespace

DatagramKeys::Key::~Key() { OPENSSL_cleanse(data(), size()); }

DatagramCipher::Context::Context(const DatagramKeys::Key& secret, bool encrypts)
    : secret_(secret), cipher_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  ensure(cipher_ && EVP_CipherInit_ex(cipher_.get(), EVP_aes_128_gcm(), nullptr, nullptr, nullptr,
                                      encrypts ? 1 : 0) == 1);
}

EVP_CIPHER_CTX* DatagramCipher::Context::begin(std::uint64_t number) {
  std::array<std::uint8_t, EVP_MAX_MD_SIZE> derived{};  // The key is its first 16 bytes.
  const std::uint8_t* new_key = nullptr;
  if (const std::uint64_t epoch = number / kDatagramsPerKey;
      std::exchange(epoch_, epoch) != epoch) {
    new_key =
        HMAC(EVP_sha256(), secret_.data(), secret_.size(),
             reinterpret_cast<const std::uint8_t*>(&epoch), sizeof epoch, derived.data(), nullptr);
    ensure(new_key != nullptr);
  }
  std::array<std::uint8_t, kNonceBytes> nonce{};
  std::memcpy(nonce.data(), &number, sizeof number);
  ensure(EVP_CipherInit_ex(cipher_.get(), nullptr, nullptr, new_key, nonce.data(),
                           kSameDirection) == 1);
  if (new_key != nullptr) OPENSSL_cleanse(derived.data(), derived.size());
  return cipher_.get();
}

DatagramCipher::DatagramCipher(const DatagramKeys& keys)
    : sending_(keys.sending, /*encrypts=*/true), receiving_(keys.receiving, /*encrypts=*/false) {}

void DatagramCipher::seal(std::initializer_list<ByteView> parts, Bytes& out) {
  const auto append = [&out](std::size_t bytes) {
    out.resize(out.size() + bytes);
    return out.data() + out.size() - bytes;
  };
  ++sealed_;
  std::memcpy(append(kNumberBytes), &sealed_, kNumberBytes);
  EVP_CIPHER_CTX* cipher = sending_.begin(sealed_);
  for (const ByteView part : parts) transform(cipher, part, append(part.size()));
  ensure(finish(cipher));
  EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, kTagBytes, append(kTagBytes));
}

std::optional<DatagramCipher::Opened> DatagramCipher::open(ByteSpan datagram) {
  if (datagram.size() < kOverhead) return std::nullopt;
  std::uint64_t number = 0;
  std::memcpy(&number, datagram.data(), kNumberBytes);
  if (!is_new(number)) return std::nullopt;

  const ByteSpan bytes = datagram.subspan(kNumberBytes, datagram.size() - kOverhead);
  EVP_CIPHER_CTX* cipher = receiving_.begin(number);
  transform(cipher, bytes, bytes.data());
  EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_SET_TAG, kTagBytes, datagram.last(kTagBytes).data());
  if (!finish(cipher)) return std::nullopt;
  note(number);
  return Opened{number, bytes};
}

bool DatagramCipher::is_new(std::uint64_t number) const {
  if (number > receipt_.highest) return true;
  const std::uint64_t age = receipt_.highest - number;
  return age < kWindow && !seen_[age];
}

void DatagramCipher::note(std::uint64_t number) {
  const std::uint64_t highest = std::max(receipt_.highest, number);
  seen_ <<= highest - receipt_.highest;
  seen_.set(highest - number);
  receipt_ = {highest, receipt_.count + 1};
}

}  // namespace layercast::inline net
