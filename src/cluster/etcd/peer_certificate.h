#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>

namespace kestrel::cluster::etcd {

struct PeerFiles {
  std::string certificate;
  std::string key;
};

// Writes a self-signed certificate for `hosts` and its key, as PEM files that only this user can read. The key is
// derived from `secret`, so etcd members that share the secret trust each other and nobody else, with no certificate
// to hand out or renew.
PeerFiles write_peer_certificate(const std::filesystem::path& folder, std::string_view secret,
                                 std::span<const std::string> hosts);

}  // namespace kestrel::cluster::etcd
