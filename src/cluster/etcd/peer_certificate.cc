#include "cluster/etcd/peer_certificate.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <array>
#include <fstream>
#include <memory>

#include "cluster/etcd/pass.h"
#include "net/http.h"

namespace kestrel::cluster::etcd {
namespace {

template <typename T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

Owned<EVP_PKEY> derive_key(const std::string& secret) {
  const auto seed = derive_from(secret, "kestrel etcd peer key 1");
  return {EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()), EVP_PKEY_free};
}

void add_extension(X509* certificate, int kind, const std::string& value) {
  const Owned<X509_EXTENSION> extension{X509V3_EXT_conf_nid(nullptr, nullptr, kind, value.c_str()),
                                        X509_EXTENSION_free};
  if (!extension) fail(Code::kInvalidArgument, "cannot put '{}' in a certificate", value);
  X509_add_ext(certificate, extension.get(), -1);
}

Owned<X509> make_certificate(EVP_PKEY* key, std::span<const std::string> hosts) {
  Owned<X509> certificate{X509_new(), X509_free};
  X509* fields = certificate.get();
  X509_set_version(fields, X509_VERSION_3);
  ASN1_INTEGER_set(X509_get_serialNumber(fields), 1);
  // Valid at all times, so that no step of a clock can break etcd.
  ASN1_TIME_set_string_X509(X509_getm_notBefore(fields), "19700101000000Z");
  ASN1_TIME_set_string_X509(X509_getm_notAfter(fields), "99991231235959Z");
  X509_NAME* name = X509_get_subject_name(fields);
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const uint8_t*>("kestrel etcd"), -1, -1, 0);
  X509_set_issuer_name(fields, name);
  X509_set_pubkey(fields, key);

  std::string names;
  for (const std::string& host : hosts) {
    names += fmt::format("{}{}:{}", names.empty() ? "" : ",", net::Address{host}.is_numeric() ? "IP" : "DNS", host);
  }
  add_extension(fields, NID_subject_alt_name, names);
  add_extension(fields, NID_basic_constraints, "critical,CA:TRUE");
  KESTREL_CHECK(X509_sign(fields, key, nullptr) > 0);
  return certificate;
}

template <typename Write>
void write_privately(const std::filesystem::path& file, Write write) {
  std::ofstream{file}.close();
  std::filesystem::permissions(file, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  const Owned<BIO> out{BIO_new_file(file.c_str(), "w"), BIO_free_all};
  if (!out || write(out.get()) != 1 || BIO_flush(out.get()) != 1)
    fail(Code::kFailedPrecondition, "cannot write {}", file.string());
}

}  // namespace

PeerFiles write_peer_certificate(const std::filesystem::path& folder, std::string_view secret,
                                 std::span<const std::string> hosts) {
  PeerFiles files{folder / "peer-certificate.pem", folder / "peer-key.pem"};
  const Owned<EVP_PKEY> key = derive_key(std::string{secret});
  const Owned<X509> certificate = make_certificate(key.get(), hosts);
  std::filesystem::create_directories(folder);
  write_privately(files.certificate, [&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); });
  write_privately(files.key, [&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  return files;
}

}  // namespace kestrel::cluster::etcd
