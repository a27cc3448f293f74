// OpenSSL's objects with owners, for the code that handles keys.
#pragma once

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
// After pem.h, or it leaves out its PEM functions.
#include <openssl/cms.h>

#include <memory>
#include <string>
#include <string_view>

#include "core/base/files.h"

namespace layercast::inline layout::openssl {

struct FreeObject {
  void operator()(BIO* stream) const { BIO_free(stream); }
  void operator()(CMS_ContentInfo* signature) const { CMS_ContentInfo_free(signature); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(STACK_OF(X509) * borrowed) const { sk_X509_free(borrowed); }
  void operator()(X509* certificate) const { X509_free(certificate); }
  void operator()(X509_EXTENSION* extension) const { X509_EXTENSION_free(extension); }
  void operator()(X509_STORE* store) const { X509_STORE_free(store); }
  void operator()(X509_STORE_CTX* inquiry) const { X509_STORE_CTX_free(inquiry); }
};

template <typename T>
using Owned = std::unique_ptr<T, FreeObject>;

inline void check(bool succeeded) {
  if (succeeded) return;
  throw MachineFailure(fmt::format("cannot make or use the cluster's keys: {}",
                                   ERR_error_string(ERR_get_error(), nullptr)));
}

template <typename T>
Owned<T> own(T* made) {
  check(made != nullptr);
  return Owned<T>(made);
}

template <typename Write>
std::string to_pem(const Write& write) {
  const Owned<BIO> stream = own(BIO_new(BIO_s_mem()));
  check(write(stream.get()) == 1);
  char* text = nullptr;
  const long length = BIO_get_mem_data(stream.get(), &text);
  return {text, static_cast<std::size_t>(length)};
}

inline Owned<BIO> stream_of(std::string_view text) {
  return own(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

inline Owned<X509> parse_certificate(std::string_view text) {
  return own(PEM_read_bio_X509(stream_of(text).get(), nullptr, nullptr, nullptr));
}

inline Owned<EVP_PKEY> read_private_key(const Path& file) {
  return own(PEM_read_bio_PrivateKey(own(BIO_new_file(file.c_str(), "r")).get(), nullptr, nullptr,
                                     nullptr));
}

// Null if the file holds none.
inline Owned<X509> read_certificate(const Path& file) {
  const Owned<BIO> stream(BIO_new_file(file.c_str(), "r"));
  return Owned<X509>(stream ? PEM_read_bio_X509(stream.get(), nullptr, nullptr, nullptr) : nullptr);
}

}  // namespace layercast::inline layout::openssl
