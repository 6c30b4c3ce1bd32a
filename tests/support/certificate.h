#pragma once

#include <filesystem>
#include <string>

namespace kestrel::test {

struct CertificateFiles {
  std::string certificate;
  std::string key;
};

// Writes a new key and a self-signed certificate for 127.0.0.1 into `folder`, as PEM files.
CertificateFiles write_certificate(const std::filesystem::path& folder, const char* algorithm = "ED25519");

}  // namespace kestrel::test
