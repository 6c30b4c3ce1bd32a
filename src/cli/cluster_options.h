// How a command is told which cluster to call.
#pragma once

#include <filesystem>

#include "cli/security_options.h"
#include "client/client.h"

namespace kestrel::cli {

// Where `kestrel up` answers by default.
constexpr const char* kLocalUrl = "http://127.0.0.1:8470";

// For a command that calls one node.
struct NodeUrlOptions {
  void add_to(CLI::App& app);
  // See one_cluster.h.
  net::Credentials for_one_cluster() const;

  std::string url = kLocalUrl;
  CredentialOptions credentials;
};

// For a command that may call any node.
struct ClusterOptions {
  // Returns --url, which has no default yet.
  CLI::Option* add_to(CLI::App& app);
  // For a command that sends much.
  void add_zone_to(CLI::App& app);
  client::Options for_client() const;
  // See one_cluster.h.
  net::Credentials for_one_cluster() const;

  std::vector<std::string> urls;
  std::string zone;
  CredentialOptions credentials;
};

void add_map_option(CLI::App& app, std::filesystem::path& map);

}  // namespace kestrel::cli
