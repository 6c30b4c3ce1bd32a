#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>

namespace kestrel::cluster::etcd {

// Writes a self-signed certificate for `hosts` and its key, as one PEM file that only this user can read. The key is
// derived from `secret`, so etcd members that share the secret trust each other and nobody else, with no certificate
// to hand out or renew.
void write_peer_certificate(const std::filesystem::path& file, std::string_view secret,
                            std::span<const std::string> hosts);

}  // namespace kestrel::cluster::etcd
