#include "cli/cluster_options.h"
#include "cluster/methods.h"
#include "cluster/status_text.h"
#include "net/json.h"
#include "net/loop_thread.h"

namespace kestrel::cli::status_command {
namespace {

constexpr size_t kRegionsShown = 10;

struct Options {
  NodeUrlOptions any;
  bool json = false;
  bool all_regions = false;
};

int show_status(const Options& options) {
  const net::LoopThread caller{"status", options.any.credentials.read({options.any.url})};
  const auto status = value_or_fail(caller.call(options.any.url, cluster::kStatus, {}, 5s));
  fmt::print("{}", options.json ? net::to_json(status) + '\n'
                                : cluster::status_text(status, options.all_regions ? SIZE_MAX : kRegionsShown));
  return kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  options.any.add_to(app);
  app.add_flag("--json", options.json, "Print JSON");
  // Shows every region's nodes. Off, as the list is long on a large map. Turn it on to look up a quiet region. The
  // gain is not measured. No journal entry covers it.
  app.add_flag("--regions", options.all_regions, "List every region, not only the busiest");
}

const Command kStatus{"status", "Show a cluster's nodes, regions, snapshot and backlog", add_options, show_status};

}  // namespace
}  // namespace kestrel::cli::status_command
