// The options for secrets, tokens and TLS, which every command spells alike. Tokens come from files, since a command
// line is visible to every user of a machine.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/command.h"
#include "net/security.h"

namespace kestrel::cli {

// For commands that call a cluster.
struct CredentialOptions {
  void add_to(CLI::App& app);
  // Without a token file, this user's local secret if there is one. Throws a Failure if a token would go to one of
  // `urls` in clear beyond loopback, unless that network is trusted. Calls to URLs that are learned later fail
  // likewise.
  net::Credentials read(const std::vector<std::string>& urls) const;

  std::string token_file;
  std::string ca_file;
  bool trusted_network = false;
};

// For commands that serve.
struct SecurityOptions {
  void add_to(CLI::App& app);
  // For a server at `listen` that calls `peer_urls`. Throws a Failure if positions or secrets would cross a network in
  // clear, unless that network is trusted.
  void check_private(const std::string& listen, const std::vector<std::string>& peer_urls) const;
  // Likewise if anyone on the network could query.
  void check_queries_guarded(const std::string& listen) const;
  // Without a secret file, these two use the local secret, and make it if it is missing.
  net::Security security() const;
  // For the node's own calls to other nodes.
  net::Credentials credentials() const;
  // Empty without its file.
  std::string previous_secret() const;
  bool uses_tls() const { return !certificate_file.empty(); }
  // The same options, for another process.
  std::vector<std::string> flags() const;

  std::string secret_file;
  std::string previous_secret_file;
  std::string local_secret_file;
  std::string query_token_file;
  std::string ingest_token_file;
  std::string admin_token_file;
  std::string callers_file;
  std::string certificate_file;
  std::string key_file;
  std::string ca_file;
  std::vector<std::string> allowed_origins;
  std::vector<std::string> allowed_hosts;
  bool trusted_network = false;
};

}  // namespace kestrel::cli
