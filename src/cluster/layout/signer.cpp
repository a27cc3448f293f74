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
  // With no password given, an encrypted block would make OpenSSL ask the terminal for one.
  std::array<char, 1> no_password{};
  const Owned<CMS_ContentInfo> signature(PEM_read_bio_CMS(stream_of(signed_text.substr(mark)).get(),
                                                          nullptr, nullptr, no_password.data()));
  if (!signature || CMS_verify(signature.get(), nullptr, keys_->authority.get(),
                               stream_of(text).get(), nullptr, CMS_BINARY) != 1) {
    refuse();
  }
  const auto signers = own(CMS_get0_signers(signature.get()));
  std::array<char, 256> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(sk_X509_value(signers.get(), 0)), NID_commonName,
                            name.data(), name.size());
  return {text, name.data()};
}

}  // namespace layercast::inline layout
