#include "cli/cluster_options.h"

#include "cli/one_cluster.h"

namespace kestrel::cli {

void NodeUrlOptions::add_to(CLI::App& app) {
  app.add_option("--url", url, "Any node")->capture_default_str();
  credentials.add_to(app);
}

net::Credentials NodeUrlOptions::for_one_cluster() const {
  return cli::for_one_cluster({url}, credentials.read({url}));
}

CLI::Option* ClusterOptions::add_to(CLI::App& app) {
  CLI::Option* url = app.add_option("--url", urls, "Any node of the cluster, or several")->delimiter(',');
  url->allow_extra_args(false);  // Or it would swallow a file name that follows it.
  credentials.add_to(app);
  return url;
}

void ClusterOptions::add_zone_to(CLI::App& app) {
  app.add_option("--zone", zone, "The zone that this runs in, whose nodes the client library then prefers");
}

client::Options ClusterOptions::for_client() const {
  const net::Credentials read = credentials.read(urls);
  // Where the local secret is in use, queries and pushes need no token.
  return {.urls = urls,
          .token = read.is_local ? "" : read.token,
          .ca_file = read.ca_file,
          .zone = zone,
          .needs_tls = read.needs_tls};
}

net::Credentials ClusterOptions::for_one_cluster() const { return cli::for_one_cluster(urls, credentials.read(urls)); }

void add_map_option(CLI::App& app, std::filesystem::path& map) {
  app.add_option("--map", map, "The cluster's map")->required();
}

}  // namespace kestrel::cli
