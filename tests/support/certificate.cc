#include "support/certificate.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "base/error.h"

namespace kestrel::test {
namespace {

template <typename T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

void add_extension(X509* certificate, int kind, const char* value) {
  const Owned<X509_EXTENSION> extension{X509V3_EXT_conf_nid(nullptr, nullptr, kind, value), X509_EXTENSION_free};
  KESTREL_CHECK(X509_add_ext(certificate, extension.get(), -1) == 1);
}

Owned<X509> make_certificate(EVP_PKEY* key) {
  Owned<X509> certificate{X509_new(), X509_free};
  X509* fields = certificate.get();
  X509_set_version(fields, X509_VERSION_3);
  ASN1_INTEGER_set(X509_get_serialNumber(fields), 1);
  ASN1_TIME_set_string_X509(X509_getm_notBefore(fields), "19700101000000Z");
  ASN1_TIME_set_string_X509(X509_getm_notAfter(fields), "99991231235959Z");
  X509_NAME* name = X509_get_subject_name(fields);
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const uint8_t*>("kestrel test"), -1, -1, 0);
  X509_set_issuer_name(fields, name);
  X509_set_pubkey(fields, key);
  add_extension(fields, NID_subject_alt_name, "IP:127.0.0.1");
  add_extension(fields, NID_basic_constraints, "critical,CA:TRUE");
  KESTREL_CHECK(X509_sign(fields, key, nullptr) > 0);
  return certificate;
}

Owned<BIO> create(const std::string& file) { return {BIO_new_file(file.c_str(), "w"), BIO_free_all}; }

}  // namespace

CertificateFiles write_certificate(const std::filesystem::path& folder, const char* algorithm) {
  CertificateFiles files{folder / "certificate.pem", folder / "key.pem"};
  const Owned<EVP_PKEY> key{EVP_PKEY_Q_keygen(nullptr, nullptr, algorithm), EVP_PKEY_free};
  std::filesystem::create_directories(folder);
  KESTREL_CHECK(PEM_write_bio_X509(create(files.certificate).get(), make_certificate(key.get()).get()) == 1);
  KESTREL_CHECK(PEM_write_bio_PrivateKey(create(files.key).get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr));
  return files;
}

}  // namespace kestrel::test
