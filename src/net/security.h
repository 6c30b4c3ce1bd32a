// Who may call what.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "net/cluster_id.h"
#include "net/http.h"

namespace kestrel::net {

class Caller;
class Callers;

constexpr size_t kShortestToken = 16;

enum class Access {
  kOpen,    // Anyone: health checks and static pages.
  kView,    // Where the nodes are: for those who may query, and for holders of the ingest token.
  kQuery,   // Travel times.
  kIngest,  // Pushing probes.
  kAdmin,   // Operators' commands.
  kNode,    // Node to node.
};

// What a caller presents, and whom it trusts.
struct Credentials {
  // Sent as "Authorization: Bearer TOKEN". Nodes send the cluster's secret.
  std::string token;
  // Certificates that https servers are checked against; the system's if empty.
  std::filesystem::path ca_file;
  // The token is a local secret, and goes only to a loopback server of this user or of root.
  bool is_local = false;
  // The token never crosses a network in clear: a call that would carry it there fails.
  bool needs_tls = false;
  // Only a node has one.
  std::shared_ptr<const ClusterId> cluster;
};

// What a server demands. With no secret, which no node runs without, every program that reaches it may call anything.
struct Security {
  // Fails with `unauthenticated` or `permission_denied`.
  Result<> check(const Request& request, Access access) const;
  // Whose call it is. A holder of the secret may name the caller for whom it passes a call on.
  Caller& caller_of(const Request& request) const;
  bool presents_secret(const Request& request) const;
  // Whether the caller has any of the tokens, or needs none to query. Other callers are strangers.
  bool knows_caller(const Request& request) const;
  // The entry of `allowed_origins` that lets the calling page make a call of this class, or null.
  const std::string* allowed_origin(const Request& request, Access access) const;

  // Opens everything, and alone opens kNode.
  std::string secret;
  // No operator chose the secret. The server then listens on loopback only, and kIngest needs no token.
  bool is_secret_local = false;
  // Opens all but kNode. If empty, kAdmin needs the secret.
  std::string admin_token;
  // If empty, queries need no token.
  std::string query_token;
  // If empty, kIngest needs the admin token or the secret, because probes decide every answer.
  std::string ingest_token;
  // If set, their tokens count too, and queries and pushes need some token.
  std::shared_ptr<const Callers> callers;
  // A Server sets this. On loopback every caller without a token must use a name that no web site can point at the
  // server. Beyond it, only those must who may be a page.
  bool is_on_loopback = true;
  // Further such names, without a port, or "*" for all.
  std::vector<std::string> allowed_hosts;
  // Web sites whose pages may make query calls, such as "https://maps.example", or "*" for all.
  std::vector<std::string> allowed_origins;
  // PEM files. If set, the server speaks only TLS.
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

// Takes the same time wherever the two differ. Nothing matches an empty token.
bool is_token(std::string_view presented, std::string_view token);

// Reads a secret or a token from a file, without the white space round it. Throws a Failure if it is too short.
std::string read_token(const std::filesystem::path& file);

}  // namespace kestrel::net
