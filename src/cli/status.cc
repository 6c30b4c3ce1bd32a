#include "cli/security_options.h"
#include "cluster/methods.h"
#include "cluster/status_text.h"
#include "net/json.h"
#include "net/loop_thread.h"

namespace kestrel::cli {
namespace {

constexpr size_t kRegionsShown = 10;

struct Options {
  std::string url = "http://127.0.0.1:8470";
  bool json = false;
  bool all_regions = false;
  CredentialOptions credentials;
};

int show_status(const Options& options) {
  const net::LoopThread caller{"status", options.credentials.read()};
  const auto status = value_or_fail(caller.call(options.url, cluster::kStatus, {}, 5s));
  fmt::print("{}", options.json ? net::to_json(status) + '\n'
                                : cluster::status_text(status, options.all_regions ? SIZE_MAX : kRegionsShown));
  return kExitOk;
}

const Command kStatus{"status", "Show a cluster's nodes, regions, snapshot and backlog", [](CLI::App& app) -> Action {
                        auto options = std::make_shared<Options>();
                        app.add_option("--url", options->url, "Any node")->capture_default_str();
                        app.add_flag("--json", options->json, "Print JSON");
                        app.add_flag("--regions", options->all_regions, "List every region, not only the busiest");
                        options->credentials.add_to(app);
                        return [options] { return show_status(*options); };
                      }};

}  // namespace
}  // namespace kestrel::cli
