#include "cluster/net/datagram_cipher.h"

#include <openssl/evp.h>

#include <algorithm>
#include <cstring>

#include "core/base/error.h"

namespace layercast::inline net {
namespace {

enum class Direction { kDecrypt = 0, kEncrypt = 1 };

constexpr std::size_t kNonceBytes = 12;
constexpr int kSameDirection = -1;

EVP_CIPHER_CTX* make_context(const DatagramKeys::Key& key, Direction direction) {
  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
  ensure(context != nullptr && EVP_CipherInit_ex(context, EVP_aes_128_gcm(), nullptr, key.data(),
                                                 nullptr, static_cast<int>(direction)) == 1);
  return context;
}

void begin(EVP_CIPHER_CTX* context, std::uint64_t number) {
  std::array<std::uint8_t, kNonceBytes> nonce{};
  std::memcpy(nonce.data(), &number, sizeof number);
  ensure(EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce.data(), kSameDirection) == 1);
}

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

DatagramCipher::DatagramCipher(const DatagramKeys& keys)
    : sending_(make_context(keys.sending, Direction::kEncrypt), EVP_CIPHER_CTX_free),
      receiving_(make_context(keys.receiving, Direction::kDecrypt), EVP_CIPHER_CTX_free) {}

void DatagramCipher::seal(std::initializer_list<ByteView> parts, Bytes& out) {
  const auto append = [&out](std::size_t bytes) {
    out.resize(out.size() + bytes);
    return out.data() + out.size() - bytes;
  };
  ++sealed_;
  std::memcpy(append(kNumberBytes), &sealed_, kNumberBytes);
  begin(sending_.get(), sealed_);
  for (const ByteView part : parts) transform(sending_.get(), part, append(part.size()));
  ensure(finish(sending_.get()));
  EVP_CIPHER_CTX_ctrl(sending_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, append(kTagBytes));
}

std::optional<DatagramCipher::Opened> DatagramCipher::open(ByteSpan datagram) {
  if (datagram.size() < kOverhead) return std::nullopt;
  std::uint64_t number = 0;
  std::memcpy(&number, datagram.data(), kNumberBytes);
  if (!is_new(number)) return std::nullopt;

  const ByteSpan bytes = datagram.subspan(kNumberBytes, datagram.size() - kOverhead);
  begin(receiving_.get(), number);
  transform(receiving_.get(), bytes, bytes.data());
  EVP_CIPHER_CTX_ctrl(receiving_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes,
                      datagram.last(kTagBytes).data());
  if (!finish(receiving_.get())) return std::nullopt;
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
