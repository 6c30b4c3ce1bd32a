#include "tools/check/explain.h"

#include <cmath>

#include "cli/arguments.h"
#include "cli/command.h"
#include "net/json.h"

namespace kestrel::cli::explain_command {
namespace {

struct Options {
  std::string id;
  std::filesystem::path archive;
  std::string metric;
  std::string from;
  std::string to;
  bool json = false;
};

// Callers have their points as JSON, which can also hold a radius and the kerb side.
v1::Point point_of(const std::string& text) {
  v1::Point point = text.starts_with('{') ? v1::Point{} : parse_point(text);
  if (text.starts_with('{')) value_or_fail(net::from_json(text, point));
  if (!Coordinate::in_range(point.lon(), point.lat()) || !std::isfinite(point.heading() + point.radius_m())) {
    fail(Code::kInvalidArgument, "'{}' has a number out of range", text);
  }
  return point;
}

int explain(const Options& options) {
  const v1::Point from = point_of(options.from);
  const v1::Point to = point_of(options.to);
  const MetricId metric = value_or_fail(MetricId::parse(options.metric));
  const snapshot::Archived archived = snapshot::read_archived(options.archive, parse_snapshot_id(options.id), metric);
  const check::pb::Explanation explanation = value_or_fail(check::explain(archived, from, to, metric.profile));
  fmt::print("{}", options.json ? net::to_json(explanation) + '\n' : check::explanation_text(explanation));
  return kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("ID", options.id, "The snapshot that the answer named")->required();
  app.add_option("--archive", options.archive, "The folder of `kestrel snapshot archive`")->required();
  app.add_option("--metric", options.metric, "The metric that the answer named, if any");
  app.add_option("--from", options.from, "LON,LAT[,HEADING], or the call's point as JSON")->required();
  app.add_option("--to", options.to, "Likewise")->required();
  app.add_flag("--json", options.json, "Print JSON");
}

const Command kExplain{"explain", "Recompute an old answer from an archive, and show each road and its speed",
                       add_options, explain};

}  // namespace
}  // namespace kestrel::cli::explain_command
