#include <fmt/chrono.h>
#include <simdjson.h>

#include <algorithm>
#include <thread>

#include "base/line_reader.h"
#include "base/printable.h"
#include "base/timers.h"
#include "cli/any_node.h"
#include "cli/arguments.h"
#include "cli/cluster_options.h"
#include "cli/output.h"
#include "client/changes.h"
#include "client/methods.h"
#include "cluster/methods.h"
#include "net/loop_thread.h"
#include "probes/timestamp.h"

namespace kestrel::cli::override_command {
namespace {

constexpr Duration kPatience = 30s;

// All the override commands share these options. Each takes those that it needs.
struct Options {
  NodeUrlOptions any;
  bool json = false;
  std::string name;
  double duration_s = 0;
  std::string start;
  std::string note;
  std::vector<std::string> profiles;
  std::vector<int64_t> ways;
  std::vector<std::string> paths;
  std::vector<std::string> points;
  std::vector<std::string> boxes;
  double kmh = 0;
  std::string file;
  std::string measured;
};

template <typename In, typename Out, typename Print>
int call(const Options& options, const net::Method<In, Out>& method, In request, Print print) {
  constexpr bool kIsChange = requires { request.version(); };
  const net::LoopThread thread{"override", options.any.credentials.read({options.any.url})};
  if constexpr (kIsChange) {
    request.set_version(
        value_or_fail(call_any(thread, options.any.url, client::kDrawVersion, {}, kPatience)).version());
  }
  Result<Out> outcome = call_any(thread, options.any.url, method, request, kPatience);
  if (kIsChange && !outcome) client::note_open_outcome(outcome.error());
  const Out reply = value_or_fail(std::move(outcome));
  if (options.json) {
    print_json(reply);
  } else {
    print(reply);
  }
  return kExitOk;
}

v1::Roads roads_of(const Options& options) {
  v1::Roads roads;
  roads.mutable_ways()->Add(options.ways.begin(), options.ways.end());
  for (const std::string& text : options.paths) {
    const auto nodes = parse_list<int64_t>(text, 2, SIZE_MAX, "NODE,NODE[,NODE...]");
    roads.add_paths()->mutable_nodes()->Add(nodes.begin(), nodes.end());
  }
  for (const std::string& text : options.points) *roads.add_points() = parse_point(text);
  for (const std::string& text : options.boxes) {
    const auto edges = parse_list<double>(text, 4, 4, "WEST,SOUTH,EAST,NORTH");
    v1::Box& box = *roads.add_boxes();
    box.set_west(edges[0]);
    box.set_south(edges[1]);
    box.set_east(edges[2]);
    box.set_north(edges[3]);
  }
  return roads;
}

// A request must be UTF-8, but a comment in the file may be in any encoding.
std::string utf8_text_of(const std::string& file) {
  constexpr char kNoBreakSpace = '\xA0';
  std::string text;
  LineReader lines = LineReader::open(file);
  while (const std::optional<std::string_view> line = lines.next()) {
    const bool is_utf8 = simdjson::validate_utf8(*line);
    for (const char byte : *line) text += is_utf8 || isascii(byte) != 0 ? byte : byte == kNoBreakSpace ? ' ' : '?';
    // The node must see that a file may have been cut short.
    if (!lines.lacks_line_end()) text += '\n';
  }
  return text;
}

std::string describe(const v1::Override& about) {
  return fmt::format(
      "{}: {}{}{} on {} segments{} until {:%F %T} UTC{}", printable(about.name()), about.action(),
      about.speed_kmh() > 0 ? fmt::format(" {} km/h", about.speed_kmh()) : "",
      about.profiles().empty() ? "" : fmt::format(" for {}", fmt::join(about.profiles(), ", ")), about.segments(),
      about.start_unix_ms() == 0 ? "" : fmt::format(" from {:%F %T}", fmt::gmtime(about.start_unix_ms() / 1000)),
      fmt::gmtime(about.expires_unix_ms() / 1000), about.note().empty() ? "" : " (" + printable(about.note()) + ")");
}

// Says why a vendor's file is left out at that time. It is empty if the file is young enough.
std::string too_old(const v1::Override& about, int64_t unix_ms) {
  if (about.measured_unix_ms() == 0 || unix_ms - about.measured_unix_ms() <= to_ms(timers::kOldestSealed)) return "";
  return fmt::format(", NOT IN EFFECT, as it was measured too long ago, at {:%F %T} UTC",
                     fmt::gmtime(about.measured_unix_ms() / 1000));
}

void print_listed(const v1::Override& about) {
  std::string lack = too_old(about, unix_now_ms());
  if (lack.empty()) lack = about.segments() > 0 ? ", NOT YET IN EFFECT" : ", NOT IN EFFECT";
  fmt::print("{}{}\n", describe(about), about.in_effect() ? "" : lack);
  for (const v1::MissingRoads& missing : about.missing()) {
    fmt::print("  {} map {} LACKS {} of its roads, wholly or in part{}\n",
               missing.staged() ? "the staged" : "the served", missing.map(), missing.count(),
               missing.ways().empty() ? "" : fmt::format(", as on OSM way {}", fmt::join(missing.ways(), ", ")));
  }
}

int set(const Options& options, v1::SetOverrideRequest request) {
  request.set_name(options.name);
  request.set_duration_s(static_cast<uint32_t>(options.duration_s));
  request.set_start_unix_ms(parse_time(options.start));
  request.set_note(options.note);
  for (const std::string& name : options.profiles) request.add_profiles(name);
  *request.mutable_roads() = roads_of(options);
  return call(options, client::kSetOverride, std::move(request), [](const v1::SetOverrideResponse& reply) {
    fmt::print("{}{}\n", describe(reply.override()), too_old(reply.override(), reply.override().set_unix_ms()));
    if (reply.rows_used() > 0) fmt::print("{} rows used\n", reply.rows_used());
    for (const v1::SkippedRows& rows : reply.skipped()) {
      fmt::print("{} rows skipped, the first on line {}: {}\n", rows.count(), rows.first_line(), rows.reason());
    }
  });
}

int close_roads(const Options& options) {
  v1::SetOverrideRequest request;
  request.set_close(true);
  return set(options, request);
}

int set_speed(const Options& options) {
  v1::SetOverrideRequest request;
  request.set_speed_kmh(options.kmh);
  return set(options, request);
}

int ignore_live(const Options& options) {
  v1::SetOverrideRequest request;
  request.set_ignore_live(true);
  return set(options, request);
}

int load_speeds(const Options& options) {
  v1::SetOverrideRequest request;
  request.set_speed_file(utf8_text_of(options.file));
  return set(options, std::move(request));
}

int lay_beneath(const Options& options) {
  const std::optional<int64_t> measured = options.measured.empty() ? 0 : probes::parse_unix_ms(options.measured);
  if (!measured) fail(Code::kInvalidArgument, "--measured {}", probes::kNotATime);
  v1::SetOverrideRequest request;
  request.mutable_vendor()->set_speed_file(utf8_text_of(options.file));
  request.mutable_vendor()->set_measured_unix_ms(*measured);
  return set(options, std::move(request));
}

int remove_one(const Options& options) {
  v1::RemoveOverrideRequest request;
  request.set_name(options.name);
  return call(options, client::kRemoveOverride, request, [&](const v1::RemoveOverrideResponse& reply) {
    fmt::print("{}: {}\n", printable(options.name),
               reply.was_listed() ? "removed" : "not in the list; if it was only just set, it is now removed");
  });
}

int list(const Options& options) {
  return call(options, client::kListOverrides, {}, [](const v1::ListOverridesResponse& reply) {
    fmt::print("Overrides in snapshot {}: {}\n", reply.snapshot_id(), reply.overrides_size());
    for (const v1::Override& about : reply.overrides()) print_listed(about);
  });
}

void add_common(CLI::App& app, Options& options) {
  options.any.add_to(app);
  app.add_flag("--json", options.json, "Print JSON");
}

void add_set_options(CLI::App& app, Options& options) {
  const std::map<std::string, double> units{{"s", 1}, {"m", 60}, {"min", 60}, {"h", 3600}, {"d", 86400}};
  app.add_option("NAME", options.name, "Replaces any override of this name")->required();
  app.add_option("--for", options.duration_s, "How long it lasts, such as 90s, 30m, 2h or 7d")
      ->transform(CLI::AsNumberWithUnit(units, CLI::AsNumberWithUnit::UNIT_REQUIRED).description(""))
      ->check(between(1, 4e9))
      ->type_name("TIME")
      ->required();
  app.add_option("--from", options.start, "When it starts, such as 2027-01-09T08:00:00+01:00; by default now");
  app.add_option("--note", options.note, "Shown in the list");
  app.add_option("--profiles", options.profiles,
                 "Whom it is for, such as car,taxi. By default a closure stops all, and a speed spares bicycles")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_common(app, options);
}

void add_road_options(CLI::App& app, Options& options) {
  add_set_options(app, options);
  const auto add = [&app](const char* flag, auto& values, const char* help) {
    return app.add_option(flag, values, help)->allow_extra_args(false)->group("Roads (repeat and mix at will)");
  };
  add("--way", options.ways, "OSM ways, in both directions")->delimiter(',');
  add("--nodes", options.paths, "NODE,NODE[,NODE...]: OSM nodes in driving order");
  add("--at", options.points, "LON,LAT[,HEADING]: the road there, between two junctions");
  add("--box", options.boxes, "WEST,SOUTH,EAST,NORTH: every road that touches it");
}

void add_speed_options(CLI::App& app, Options& options) {
  add_road_options(app, options);
  app.add_option("--kmh", options.kmh, "The speed")->required();
}

void add_load_options(CLI::App& app, Options& options) {
  add_set_options(app, options);
  app.add_option("FILE", options.file, "Rows of from_osm_node,to_osm_node,km/h; - is standard input")->required();
}

void add_vendor_options(CLI::App& app, Options& options) {
  add_load_options(app, options);
  app.add_option("--measured", options.measured,
                 "When the speeds were measured, as Unix or ISO 8601 time. Without it they date no place");
}

void add_remove_options(CLI::App& app, Options& options) {
  app.add_option("NAME", options.name, "The override to end")->required();
  add_common(app, options);
}

const Command kClose{"override close", "Close roads for a stated time", add_road_options, close_roads};
const Command kSpeed{"override speed", "Set the speed of roads for a stated time", add_speed_options, set_speed};
const Command kIgnore{"override ignore", "Ignore live traffic on roads, or in an area, for a stated time",
                      add_road_options, ignore_live};
const Command kLoad{"override load", "Use the speeds of an OSRM speed file for a stated time", add_load_options,
                    load_speeds};
const Command kVendor{"override vendor", "Lay a vendor's live speeds beneath the probes for a stated time",
                      add_vendor_options, lay_beneath};
const Command kRemove{"override remove", "End an override", add_remove_options, remove_one};
const Command kList{"override list", "List the overrides of the newest snapshot", add_common, list};

}  // namespace
}  // namespace kestrel::cli::override_command
