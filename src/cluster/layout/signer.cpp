#include "cluster/layout/signer.h"

#include <array>

#include "cluster/layout/openssl_objects.h"

namespace layercast::inline layout {
namespace {

using namespace openssl;

constexpr std::string_view kSignatureMark = "-----BEGIN CMS-----";

[[noreturn]] void refuse() {
  ERR_clear_error();
  throw BadInput("no node of this cluster has signed it");
}

std::string name_in(const X509* certificate) {
  std::array<char, 256> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(),
                            name.size());
  return name.data();
}

// With no password given, an encrypted block would make OpenSSL ask the terminal for one.
template <typename T>
Owned<T> read_pem(T* (*read)(BIO*, T**, pem_password_cb*, void*), std::string_view text) {
  std::array<char, 1> no_password{};
  Owned<T> object(read(stream_of(text).get(), nullptr, nullptr, no_password.data()));
  if (!object) refuse();
  return object;
}

}  // namespace

struct Signer::Loaded {
  Owned<X509> certificate;
  Owned<EVP_PKEY> key;
  Owned<X509_STORE> authority = own(X509_STORE_new());
};

Signer::Signer(const Keys& keys) : keys_(std::make_unique<Loaded>()) {
  keys_->certificate = own(read_certificate(keys.certificate).release());
  keys_->key = read_private_key(keys.private_key);
  check(X509_STORE_load_file(keys_->authority.get(), keys.authority.c_str()) == 1);
  // The keys are issued for TLS.
  check(X509_STORE_set_purpose(keys_->authority.get(), X509_PURPOSE_SSL_CLIENT) == 1);
}

Signer::~Signer() = default;

std::string Signer::sign(std::string_view text) const {
  const auto signature = own(CMS_sign(keys_->certificate.get(), keys_->key.get(), nullptr,
                                      stream_of(text).get(), CMS_DETACHED | CMS_BINARY));
  return std::string(text) +
         to_pem([&](BIO* out) { return PEM_write_bio_CMS(out, signature.get()); });
}

Signer::Verified Signer::verify(std::string_view signed_text) const {
  const std::size_t mark = signed_text.rfind(kSignatureMark);
  if (mark == std::string_view::npos) refuse();
  const std::string_view text = signed_text.substr(0, mark);
  const auto signature = read_pem(PEM_read_bio_CMS, signed_text.substr(mark));
  if (CMS_verify(signature.get(), nullptr, keys_->authority.get(), stream_of(text).get(), nullptr,
                 CMS_BINARY) != 1) {
    refuse();
  }
  const auto signers = own(CMS_get0_signers(signature.get()));
  return {text, name_in(sk_X509_value(signers.get(), 0))};
}

std::string Signer::owner_of(std::string_view certificate) const {
  const Owned<X509> read = read_pem(PEM_read_bio_X509, certificate);
  const auto inquiry = own(X509_STORE_CTX_new());
  check(X509_STORE_CTX_init(inquiry.get(), keys_->authority.get(), read.get(), nullptr) == 1);
  if (X509_verify_cert(inquiry.get()) != 1) refuse();
  return name_in(read.get());
}

}  // namespace layercast::inline layout
