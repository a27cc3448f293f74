#include "cluster/layout/authority.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>

#include "cluster/layout/address.h"
#include "cluster/layout/openssl_objects.h"
#include "core/base/bytes.h"
#include "core/base/error.h"
#include "os/random_id.h"

namespace layercast::inline layout {
namespace {

using namespace openssl;

// etcd's members check each other's address. Layercast's own links check the common name.
std::string alternative_names(const std::string& name, const std::string& address) {
  std::string owner =
      fmt::format("email:{},DNS:{}", role_mark(name.substr(0, name.find('-'))), name);
  if (address.empty()) return owner;
  const bool named = kind_of_address(address) == AddressKind::kHostName;
  return fmt::format("{},{}:{}", owner, named ? "DNS" : "IP", without_final_dot(address));
}

Owned<EVP_PKEY> new_key() { return own(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")); }

std::string own_authority_of(const std::string& name) { return name + " itself"; }

}  // namespace

Credentials::~Credentials() { OPENSSL_cleanse(private_key.data(), private_key.size()); }

struct Identity {
  explicit Identity(const std::string& name, Owned<EVP_PKEY> own_key = new_key())
      : key(std::move(own_key)) {
    X509* draft = certificate.get();
    check(X509_set_version(draft, X509_VERSION_3) == 1);
    check(ASN1_INTEGER_set_uint64(X509_get_serialNumber(draft), random_id()) == 1);
    check(ASN1_TIME_set_string_X509(X509_getm_notBefore(draft), "19700101000000Z") == 1);
    check(ASN1_TIME_set_string_X509(X509_getm_notAfter(draft), "99991231235959Z") == 1);
    check(X509_NAME_add_entry_by_NID(X509_get_subject_name(draft), NID_commonName, MBSTRING_UTF8,
                                     as_bytes(name).data(), name.size(), -1, 0) == 1);
    check(X509_set_pubkey(draft, key.get()) == 1);
    extend(NID_subject_key_identifier, "hash");
  }

  Identity(Owned<EVP_PKEY> own_key, Owned<X509> issued)
      : key(std::move(own_key)), certificate(std::move(issued)) {}

  void extend(int kind, const std::string& value, X509* issuer = nullptr) const {
    X509V3_CTX context;
    X509V3_set_ctx(&context, issuer, certificate.get(), nullptr, nullptr, 0);
    const auto extension = own(X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
    check(X509_add_ext(certificate.get(), extension.get(), -1) == 1);
  }

  void sign(const Identity& subject, EVP_PKEY* with) const {
    X509* draft = subject.certificate.get();
    check(X509_set_issuer_name(draft, X509_get_subject_name(certificate.get())) == 1);
    check(X509_sign(draft, with, EVP_sha256()) > 0);
  }

  void make_authority(EVP_PKEY* signed_with) const {
    extend(NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
    extend(NID_key_usage, "critical,keyCertSign");
    sign(*this, signed_with);
  }

  void vouch_for(const Identity& member, const std::string& alternative_names) const {
    member.extend(NID_basic_constraints, "critical,CA:FALSE");
    member.extend(NID_key_usage, "critical,digitalSignature");
    member.extend(NID_ext_key_usage, "serverAuth,clientAuth");
    member.extend(NID_subject_alt_name, alternative_names);
    // Strict clients demand both key identifiers (RFC 5280, sections 4.2.1.1 and 4.2.1.2).
    member.extend(NID_authority_key_identifier, "keyid:always", certificate.get());
    sign(member, key.get());
  }

  std::string certificate_text() const {
    return to_pem([&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); });
  }

  Credentials credentials() const {
    return {certificate_text(), to_pem([&](BIO* out) {
              return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr,
                                              nullptr);
            })};
  }

  Owned<EVP_PKEY> key = new_key();
  Owned<X509> certificate = own(X509_new());
};

Authority::Authority(std::uint64_t cluster_id)
    : root_(std::make_unique<Identity>(fmt::format("Layercast cluster {:016x}", cluster_id))) {
  root_->make_authority(root_->key.get());
}

Authority::Authority(const Path& certificate, const Path& private_key) {
  Owned<X509> own_certificate = read_certificate(certificate);
  const Owned<BIO> file(BIO_new_file(private_key.c_str(), "r"));
  Owned<EVP_PKEY> key(file ? PEM_read_bio_PrivateKey(file.get(), nullptr, nullptr, nullptr)
                           : nullptr);
  if (!own_certificate || !key || X509_check_private_key(own_certificate.get(), key.get()) != 1) {
    ERR_clear_error();
    throw BadInput(private_key.string() + " is not the key of " + certificate.string());
  }
  root_ = std::make_unique<Identity>(std::move(key), std::move(own_certificate));
}

Authority::~Authority() = default;

Credentials Authority::credentials() const { return root_->credentials(); }

Credentials Authority::issue(const std::string& name, const std::string& address) const {
  const Identity member(name);
  root_->vouch_for(member, alternative_names(name, address));
  return member.credentials();
}

std::string role_mark(std::string_view role) { return fmt::format("{}@layercast.invalid", role); }

bool has_role_mark(const Path& certificate) {
  const Owned<X509> read = read_certificate(certificate);
  STACK_OF(OPENSSL_STRING)* marks = read ? X509_get1_email(read.get()) : nullptr;
  const bool found = marks != nullptr;
  X509_email_free(marks);
  ERR_clear_error();
  return found;
}

// A trust anchor is a name and a public key. Nobody checks its own signature (RFC 5280, section
// 6.1.1), so any key may make that, but its name constraints apply (section 4.2.1.10).
std::string narrow_authority(const Path& authority, NameRule rule,
                             std::span<const std::string> names) {
  const Owned<X509> anchor = read_certificate(authority);
  if (!anchor) throw BadInput("cannot use the key file " + authority.string());
  constexpr std::array kEntries{",permitted;email:", ",permitted;DNS:", ",excluded;DNS:"};
  const char* entry = kEntries.at(static_cast<std::size_t>(rule));
  const std::string list = fmt::format("critical{}{}", entry, fmt::join(names, entry));
  const auto limits =
      own(X509V3_EXT_conf_nid(nullptr, nullptr, NID_name_constraints, list.c_str()));
  check(X509_add_ext(anchor.get(), limits.get(), -1) == 1);
  check(X509_sign(anchor.get(), new_key().get(), EVP_sha256()) > 0);
  return to_pem([&](BIO* out) { return PEM_write_bio_X509(out, anchor.get()); });
}

std::string issue_to_itself(const std::string& name, const Path& private_key,
                            const std::string& address) {
  const Identity member(name, read_private_key(private_key));
  Identity(own_authority_of(name), read_private_key(private_key))
      .vouch_for(member, alternative_names(name, address));
  return member.certificate_text();
}

// As in narrow_authority(), any key may sign it.
std::string as_own_authority(const std::string& name, std::string_view certificate) {
  const Identity anchor(own_authority_of(name),
                        own(X509_get_pubkey(parse_certificate(certificate).get())));
  anchor.make_authority(new_key().get());
  return anchor.certificate_text();
}

bool is_issued_for(const Path& certificate, const std::string& address) {
  const Owned<X509> read = read_certificate(certificate);
  const std::string name = without_final_dot(address);
  const bool issued =
      read && (X509_check_ip_asc(read.get(), address.c_str(), 0) == 1 ||
               X509_check_host(read.get(), name.data(), name.size(), 0, nullptr) == 1);
  ERR_clear_error();
  return issued;
}

}  // namespace layercast::inline layout
