#include "cli/arguments.h"
#include "cli/cluster_options.h"
#include "cli/output.h"

namespace kestrel::cli::eta_command {
namespace {

struct Options {
  ClusterOptions cluster;
  std::vector<std::string> sources;
  std::string target;
  std::string profile;
  std::vector<std::string> avoid;
  std::string depart;
  bool json = false;
};

void print(const Options& options, const v1::MatrixResponse& answer) {
  for (int row = 0; row < answer.durations_ms_size(); ++row) {
    const int seconds = (answer.durations_ms(row) + 500) / 1000;
    const std::string time =
        fmt::format("{} min {:02} s, {:.1f} km", seconds / 60, seconds % 60, answer.distances_m(row) / 1000);
    fmt::print("{}  {}\n", options.sources[row], answer.durations_ms(row) < 0 ? "no answer" : time);
  }
  const auto note = [&](const auto& point, std::string_view text) {
    fmt::print("{}: {}\n", point.side() == "source" ? options.sources[point.index()] : options.target, text);
  };
  for (const v1::Moved& point : answer.moved()) {
    note(point, fmt::format("its road is closed{}, so it was moved {:.0f} m, to {:.6f},{:.6f}",
                            options.avoid.empty() ? "" : " or avoided", point.distance_m(), point.lon(), point.lat()));
  }
  for (const v1::OffRoad& point : answer.off_road())
    note(point, fmt::format("{:.0f} m from its road, which the times leave out", point.distance_m()));
  for (const auto* points : {&answer.unplaced(), &answer.unreachable()}) {
    for (const v1::Unplaced& point : *points) note(point, point.reason());
  }
  if (answer.unplaced_size() > answer.durations_ms_size()) fmt::print("No point is on the map. Is longitude first?\n");
  const v1::Snapshot& snapshot = answer.snapshot();
  fmt::print("Snapshot {}{}{}, {:.1f} s old{}{}\n", snapshot.id(), snapshot.metric().empty() ? "" : ", metric ",
             snapshot.metric(), static_cast<double>(snapshot.age_ms()) / 1000,
             snapshot.degraded() ? ". DEGRADED: " : "", snapshot.degraded_reason());
}

int run(const Options& options) {
  v1::MatrixRequest request;
  for (const std::string& source : options.sources) *request.add_sources() = parse_point(source);
  *request.add_targets() = parse_point(options.target);
  request.set_profile(options.profile);
  request.mutable_avoid()->Add(options.avoid.begin(), options.avoid.end());
  request.set_depart_unix_ms(parse_time(options.depart));
  request.set_with_distances(true);
  client::Options patient = options.cluster.for_client();
  patient.query_deadline = 5s;
  const v1::MatrixResponse answer = value_or_fail(client::Client{patient}.matrix(request));
  if (options.json) {
    print_json(answer);
  } else {
    print(options, answer);
  }
  return std::ranges::max(answer.durations_ms()) >= 0 ? kExitOk : kExitFailed;
}

void add_options(CLI::App& app, Options& options) {
  options.cluster.add_to(app)->default_val(kLocalUrl);
  app.add_option("--from", options.sources, "LON,LAT or LON,LAT,HEADING; one or more")->required();
  app.add_option("--to", options.target, "LON,LAT")->required();
  app.add_option("--profile", options.profile, "One of car, taxi, motorbike and bicycle; by default car");
  app.add_option("--avoid", options.avoid, "Any of toll, motorway and ferry")->delimiter(',');
  app.add_option("--depart", options.depart, "When to leave, such as 2027-01-09T08:00:00+01:00; by default now");
  app.add_flag("--json", options.json, "Print the Matrix call's reply");
  app.footer("Exits with 1 if no --from has a way there.");
}

const Command kEta{"eta", "Ask how long it takes to drive to a place", add_options, run};

}  // namespace
}  // namespace kestrel::cli::eta_command
