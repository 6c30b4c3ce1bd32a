#include "cli/security_options.h"

#include <algorithm>
#include <array>
#include <fstream>

#include "cli/local_secret.h"

namespace kestrel::cli {
namespace {

constexpr const char* kGroup = "Security";

struct FileOption {
  const char* flag;
  std::string SecurityOptions::* file;
  const char* help;
};

// TLS and the tokens are off until their files are given, since a cluster on loopback should need no set-up. They keep
// positions and the secret from others on the network, so turn them on for any node beyond loopback. That gain is not
// measured. TLS took a matching call's transport from 4.8 to 8.0 µs of a server's CPU. See journal/defaults.md and
// journal/transport.md.
constexpr std::array<FileOption, 9> kFileOptions{{
    {"--secret-file", &SecurityOptions::secret_file, "The secret that all nodes share; needed beyond loopback"},
    {"--previous-secret-file", &SecurityOptions::previous_secret_file, "After a change of the secret: the one before"},
    {"--query-token-file", &SecurityOptions::query_token_file, "A token that queries must present"},
    {"--ingest-token-file", &SecurityOptions::ingest_token_file,
     "A token for senders of probes, in place of the secret"},
    {"--admin-token-file", &SecurityOptions::admin_token_file, "A token for operators, in place of the secret"},
    {"--callers-file", &SecurityOptions::callers_file,
     "TOML that names callers, with their tokens and shares; changes need no restart"},
    {"--tls-cert", &SecurityOptions::certificate_file, "Speak only TLS, with this PEM certificate chain"},
    {"--tls-key", &SecurityOptions::key_file, "The certificate's PEM key"},
    {"--ca-file", &SecurityOptions::ca_file, "PEM certificates to check other nodes against; the system's by default"},
}};

// Browsers compare origins letter by letter, so any other spelling would silently match nothing.
std::string check_origin(const std::string& origin) {
  const bool is_site =
      origin.starts_with("http") && std::ranges::count(origin, '/') == 2 && net::Address::parse(origin);
  return is_site || origin == "*" ? "" : "write it as https://maps.example or http://localhost:3000, with no path";
}

std::string check_host(const std::string& host) {
  const Result<net::Address> address = net::Address::parse(host);
  return address && address->host == host ? "" : "write it as kestrel.example, with no scheme or port";
}

net::Address address_of(const std::string& text) { return value_or_fail(net::Address::parse(text)); }

[[noreturn]] void refuse(const std::string& danger, std::string_view remedy) {
  fail(Code::kInvalidArgument, "{}: {}, or give --trusted-network if only your own machines can reach or tap it",
       danger, remedy);
}

void check_encrypted(const std::vector<std::string>& urls, std::string_view danger) {
  for (const std::string& url : urls) {
    const net::Address peer = address_of(url);
    if (!peer.tls && !peer.is_loopback()) refuse(fmt::format("calling {} {}", url, danger), "use https");
  }
}

std::string token_in(const std::string& file) { return file.empty() ? "" : net::read_token(file); }

std::string secret_of(const SecurityOptions& options) {
  if (!options.secret_file.empty()) return net::read_token(options.secret_file);
  make_secret_if_missing(options.local_secret_file);
  return net::read_token(options.local_secret_file);
}

}  // namespace

void CredentialOptions::add_to(CLI::App& app) {
  app.add_option("--token-file,--secret-file", token_file, "A token or the cluster's secret; by default the local one")
      ->envname("KESTREL_TOKEN_FILE")
      ->group(kGroup);
  app.add_option("--ca-file", ca_file, "PEM certificates to check https nodes against; the system's by default")
      ->envname("KESTREL_CA_FILE")
      ->group(kGroup);
  // Off, as whoever can watch the network could then use the token. Turn it on for nodes that have the same flag. See
  // journal/bugs/command-sends-token-in-clear.md.
  app.add_flag("--trusted-network", trusted_network, "Send the token to http URLs beyond loopback too")
      ->envname("KESTREL_TRUSTED_NETWORK")
      ->group(kGroup);
}

// The files are checked only here, because CLI11 checks the environment even for commands that are not being run.
net::Credentials CredentialOptions::read(const std::vector<std::string>& urls) const {
  if (!ca_file.empty() && !std::ifstream{ca_file}) fail(Code::kInvalidArgument, "cannot read {}", ca_file);
  if (token_file.empty() && std::ifstream{local_secret_path()}) {
    return {.token = net::read_token(local_secret_path()), .ca_file = ca_file, .is_local = true};
  }
  const net::Credentials given{
      .token = token_in(token_file), .ca_file = ca_file, .needs_tls = !token_file.empty() && !trusted_network};
  if (given.needs_tls) check_encrypted(urls, "would send the token over the network in clear");
  return given;
}

void SecurityOptions::add_to(CLI::App& app) {
  for (const FileOption& option : kFileOptions) {
    app.add_option(option.flag, this->*option.file, option.help)->check(CLI::ExistingFile)->group(kGroup);
  }
  app.add_option("--local-secret-file", local_secret_file,
                 "Without --secret-file: where the secret is, or is to be made")
      ->default_val(local_secret_path().string())
      ->group(kGroup);
  // Lets a page of another site call the node. Off, as any site that a user visits could otherwise read the node. Turn
  // it on for a dashboard of your own. The gain is not measured. See journal/bugs/wire-other-site-reads-node.md.
  app.add_option("--allow-origin", allowed_origins, "A web site whose pages may query, or * for all; may be repeated")
      ->allow_extra_args(false)
      ->check(check_origin, "ORIGIN")
      ->group(kGroup);
  // Lets callers with no token use another name for the node. Off, as a site can point its own name at the node. Turn
  // it on behind a proxy or an alias. The gain is not measured. See journal/bugs/wire-other-site-reads-node.md.
  app.add_option("--allow-host", allowed_hosts,
                 "A further name that callers with no token may use, or * for all; may be repeated")
      ->allow_extra_args(false)
      ->check(check_host, "NAME")
      ->group(kGroup);
  // Saves the certificates, a query token and the CPU of TLS: a matching call's transport costs a server 4.8 µs and
  // not 8.0. Off, as positions and the secret then go in clear. Turn it on only where nobody else can reach or watch
  // the network. See journal/defaults.md and journal/transport.md.
  app.add_flag("--trusted-network", trusted_network, "Beyond loopback, do without TLS or a query token")
      ->envname("KESTREL_TRUSTED_NETWORK")
      ->group(kGroup);
  app.get_option("--tls-cert")->needs("--tls-key");
  app.get_option("--tls-key")->needs("--tls-cert");
}

void SecurityOptions::check_private(const std::string& listen, const std::vector<std::string>& peer_urls) const {
  if (trusted_network) return;
  constexpr std::string_view kInClear = "would send drivers' positions or the secret over the network in clear";
  if (!uses_tls() && !address_of(listen).is_loopback()) {
    refuse(fmt::format("listening on {} {}", listen, kInClear), "give --tls-cert and --tls-key");
  }
  check_encrypted(peer_urls, kInClear);
}

void SecurityOptions::check_queries_guarded(const std::string& listen) const {
  if (trusted_network || !query_token_file.empty() || !callers_file.empty() || address_of(listen).is_loopback()) return;
  refuse(fmt::format("listening on {} would show anyone on the network where drivers have just been", listen),
         "give --query-token-file or --callers-file");
}

net::Security SecurityOptions::security() const {
  return {.secret = secret_of(*this),
          .is_secret_local = secret_file.empty(),
          .admin_token = token_in(admin_token_file),
          .query_token = token_in(query_token_file),
          .ingest_token = token_in(ingest_token_file),
          .allowed_hosts = allowed_hosts,
          .allowed_origins = allowed_origins,
          .certificate_file = certificate_file,
          .key_file = key_file};
}

net::Credentials SecurityOptions::credentials() const {
  return {
      .token = secret_of(*this), .ca_file = ca_file, .is_local = secret_file.empty(), .needs_tls = !trusted_network};
}

std::string SecurityOptions::previous_secret() const { return token_in(previous_secret_file); }

std::vector<std::string> SecurityOptions::flags() const {
  std::vector<std::string> words;
  for (const FileOption& option : kFileOptions) {
    const std::string& file = this->*option.file;
    if (!file.empty()) words.insert(words.end(), {option.flag, std::filesystem::absolute(file)});
  }
  // A node that is started again from another environment must find the same one.
  if (secret_file.empty())
    words.insert(words.end(), {"--local-secret-file", std::filesystem::absolute(local_secret_file)});
  for (const std::string& origin : allowed_origins) words.insert(words.end(), {"--allow-origin", origin});
  for (const std::string& host : allowed_hosts) words.insert(words.end(), {"--allow-host", host});
  if (trusted_network) words.emplace_back("--trusted-network");
  return words;
}

}  // namespace kestrel::cli
