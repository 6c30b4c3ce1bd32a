#include "fuzz/parsers.h"

#include <fstream>

#include "api/osrm/nearest.h"
#include "api/osrm/route.h"
#include "api/osrm/table.h"
#include "client/fixes.h"
#include "closures/arrival_copies.h"
#include "fuzz/built_requests.h"
#include "fuzz/wire.h"
#include "ingest/intake/probes.h"
#include "ingest/intake/receipt.h"
#include "ingest/overrides/speed_file.h"
#include "map/geometry.h"
#include "net/json.h"
#include "overlay/all_costs.h"
#include "overlay/search.h"
#include "probes/probe_reader.h"
#include "query/limits.h"
#include "query/navigate/navigate_job.h"
#include "snapshot/format.h"
#include "support/maps.h"
#include "support/temp_dir.h"
#include "web/road_tile.h"
#include "web/tile_path.h"

namespace kestrel::fuzz {
namespace {

constexpr int64_t kNowUnixMs = 1'800'000'000'000;
constexpr RegionId kRegion{0};

// A map of several regions, and its file.
struct World {
  World() : map(build(folder / "map")), costs(test::all_costs(map, test::free_flow_weights(map))) {}

  static map::Map build(const std::filesystem::path& file) {
    prepare::build_map(test::grid_network(6, 6), {.region_segments = 40}, file);
    return map::Map::open(file);
  }

  test::TempDir folder;
  map::Map map;
  overlay::Costs costs;
  std::array<map::Position, 1> somewhere{map::Position{map.region(kRegion).segments.first}};
};

const World& world() {
  static const World one;
  return one;
}

// For parsers that refuse by throwing. Any other exception would end a node, and so it ends the fuzzer.
template <typename Refusal, typename Work>
bool accepted(Work work) try {
  work();
  return true;
} catch (const Refusal&) {
  return false;
}

template <typename Message>
bool parse_json_as(std::string_view text) {
  Message message;
  std::ignore = net::from_json(text, message, net::UnknownFields::kSkip);
  message.Clear();
  Message again;
  const net::QuickParser declines = [](std::string_view, google::protobuf::Message&) { return false; };
  const bool is_sound = net::from_json(text, message).has_value();
  KESTREL_CHECK(net::from_json(text, again, net::UnknownFields::kRefuse, declines).has_value() == is_sound);
  if (!is_sound) return false;
  const std::string written = net::to_json(message);
  KESTREL_CHECK(net::to_json(again) == written);
  KESTREL_CHECK(net::from_json(written, again));
  KESTREL_CHECK(net::to_json(again) == written);
  if constexpr (std::is_same_v<Message, v1::PushProbesRequest>) {
    std::ignore = ingest::pack_batch(world().map, message, kNowUnixMs);
  } else if constexpr (!std::is_same_v<Message, v1::SetOverrideRequest>) {
    std::ignore = query::check_request(message);
  }
  return true;
}

bool parse_json(std::string_view text) {
  std::ignore = ingest::pack_encoded_batch(world().map, text, kNowUnixMs);
  return parse_json_as<v1::MatrixRequest>(text) || parse_json_as<v1::NavigateRequest>(text) ||
         parse_json_as<v1::PushProbesRequest>(text) || parse_json_as<v1::SetOverrideRequest>(text);
}

template <typename Service>
bool parse_osrm_as(std::string_view target) {
  return accepted<api::osrm::Refusal>([&] {
    const net::Request request{.verb = "GET", .target = std::string{target}};
    std::ignore = query::check_request(Service{api::osrm::Url{request}}.request);
  });
}

bool parse_osrm(std::string_view target) {
  if (target.starts_with("/table/")) return parse_osrm_as<api::osrm::Table>(target);
  if (target.starts_with("/route/")) return parse_osrm_as<api::osrm::Route>(target);
  return target.starts_with("/nearest/") && parse_osrm_as<api::osrm::Nearest>(target);
}

bool parse_tile_path(std::string_view rest) {
  static const web::Atlas atlas{world().map, {}};
  const Result<web::TileRequest> request = web::parse_tile_path(fmt::format("{}{}", web::kTilePath, rest));
  if (!request) return false;
  web::draw_cells(world().map, atlas, request->tile);
  web::draw_speeds(world().map, atlas, request->tile, [](SegmentId) { return map::Speed::from_kmh(30); });
  return true;
}

// A driver who has set off on a route with a stop, and that route's token.
v1::NavigateRequest drive_with_a_stop() {
  const auto point_on = [](uint32_t segment) {
    v1::Point point;
    client::write_fix({kNowUnixMs + segment, map::pose_at(world().map, {SegmentId{segment}, 30'000}).place}, point);
    return point;
  };
  v1::RouteRequest asked;
  v1::NavigateRequest call;
  *asked.add_points() = point_on(0);
  *asked.add_points() = *call.add_stops() = point_on(50);
  *asked.add_points() = *call.mutable_destination() = point_on(100);
  asked.set_with_positions(true);
  overlay::Search search;
  query::RouteJob job{world().costs, asked};
  KESTREL_CHECK(job.solve_here(world().costs, search));
  const v1::RouteResponse route = value_or_fail(job.reply());
  *call.mutable_position() = point_on(route.segments(1));
  *call.mutable_segments() = route.segments();
  call.set_map(world().map.id());
  call.set_progress(route.progress());
  return call;
}

// Whatever the token says, the call is answered. Returns whether it belongs to the route.
bool parse_progress(std::string_view text) {
  static const v1::NavigateRequest usual = drive_with_a_stop();
  v1::NavigateRequest call = usual;
  call.set_progress(std::string{text});
  overlay::Search search;
  query::NavigateJob job{world().costs, call};
  KESTREL_CHECK(job.solve_here(world().costs, search) && job.reply());
  return query::read_token(world().map, call.progress(), closures::all_on_map(world().map, call.segments()))
      .has_value();
}

// Anyone can give a token's fields the right checksum.
bool parse_progress_fields(std::string_view bytes) {
  query::pb::Token token;
  return token.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) &&
         parse_progress(query::text_of(world().map, token));
}

std::string progress_fields() {
  const v1::NavigateRequest call = drive_with_a_stop();
  return query::read_token(world().map, call.progress(), closures::all_on_map(world().map, call.segments()))
      ->token.SerializeAsString();
}

bool parse_polyline(std::string_view text) {
  std::ignore = map::decode_polyline(text, 5);
  const Result<std::vector<Coordinate>> line = map::decode_polyline(text);
  KESTREL_CHECK(!line || map::decode_polyline(map::encode_polyline(*line)));
  return line.has_value();
}

bool parse_probe_file(std::string_view text) {
  return accepted<Failure>([&] {
    probes::ProbeReader reader{LineReader::of_text(std::string{text})};
    while (const std::optional<Result<v1::Probe>> probe = reader.next()) {
      if (*probe) std::ignore = ingest::to_fix(**probe, kNowUnixMs);
    }
  });
}

bool parse_speed_file(std::string_view text) {
  return ingest::read_speed_file(world().map, std::string{text}).has_value();
}

bool parse_fixes(std::string_view part) {
  std::vector<traffic::Fix> fixes;
  return traffic::unpack_fixes(part, fixes).has_value();
}

bool parse_entry(std::string_view bytes) {
  const Result<store::Entry> entry = store::Entry::parse(std::string{bytes});
  for (size_t i = 0; entry && i < entry->part_count(); ++i) {
    const store::Part part = entry->part(i);
    KESTREL_CHECK(entry->find(part.region) == part.bytes);
    parse_fixes(part.bytes);
  }
  return entry.has_value();
}

bool parse_label(std::string_view bytes) {
  const Result<overlay::Label> label = overlay::Label::from_bytes(world().map, bytes);
  if (!label || label->region == kRegion) return label.has_value();
  std::array ends{overlay::End{.label = &*label}, overlay::End{.positions = world().somewhere}};
  if (label->direction == overlay::Direction::kToTarget) std::swap(ends[0], ends[1]);
  overlay::Search{}.matrix(world().costs, {ends.data(), 1}, {&ends[1], 1}, !label->lengths_cm.empty());
  return true;
}

bool parse_border(std::string_view bytes) {
  return overlay::BorderCosts::from_bytes(world().map, kRegion, bytes).has_value();
}

bool parse_speeds(std::string_view blob) {
  std::ignore = snapshot::decode_evidence(world().map, kRegion, blob);
  return snapshot::decode_speeds(world().map, kRegion, blob).has_value();
}

bool parse_receipt(std::string_view text) {
  const Result<ingest::BatchReceipt> receipt = ingest::BatchReceipt::parse(text);
  KESTREL_CHECK(!receipt || value_or_fail(ingest::BatchReceipt::parse(receipt->text())).text() == receipt->text());
  return receipt.has_value();
}

bool parse_region_grid(std::string_view bytes) {
  const Result<map::RegionGrid> grid = map::RegionGrid::from_bytes(bytes);
  if (grid) grid->at(world().map.junction(JunctionId{0}));
  return grid.has_value();
}

bool parse_map(std::string_view bytes) {
  const std::filesystem::path file = world().folder / "input";
  std::ofstream{file} << bytes;
  return accepted<Failure>([&] { map::Map::open(file); });
}

std::string packed_fixes() {
  std::string part;
  traffic::pack_fix({.driver = 7, .unix_ms = kNowUnixMs, .place = Coordinate::from_degrees(10, 45)}, kNowUnixMs, part);
  return part;
}

std::string label_bytes(overlay::Direction direction) {
  const std::array elsewhere{map::Position{world().map.region(kRegion.next()).segments.first}};
  return overlay::Search{}.label(world().costs, elsewhere, direction, true).to_bytes();
}

std::string map_bytes() {
  std::ifstream file{world().folder / "map"};
  return {std::istreambuf_iterator<char>{file}, {}};
}

std::vector<Parser> text_parsers() {
  const std::span<const int64_t> nodes = world().map.point_nodes(RoadId{0});
  return {
      {"json",
       parse_json,
       {R"({"sources":[{"lon":10.5,"lat":-4e1,"curb":true}],"targets":[{"radiusM":null}],"minSnapshot":"12"})",
        R"({"position":{"heading":90,"lon":-0.0},"segments":[1,2],"map":"\u00e9\n"})",
        R"({"probes":[{"driver":"d","unixMs":"1800000000000","lon":10.001,"lat":45,"speed":3,"accuracy":5}]})",
        R"({"name":"a","roads":{"ways":["5"],"boxes":[{"west":1}]},"speedKmh":30})"}},
      {"osrm_url",
       parse_osrm,
       {"/table/v1/car/10,45;10.1,45.1.json?sources=0&annotations=duration,distance&fallback_speed=9&radiuses=;30",
        "/route/v1/car/polyline(_p~iF~ps%7CU_ulLnnqC)?steps=true&bearings=90,20;&waypoints=0;1&approaches=curb;",
        "/nearest/v1/car/10,45?number=3"}},
      {"tile_path", parse_tile_path, {"speeds/0/0/0", "cells/14/8647/5893"}},
      {"polyline", parse_polyline, {"_p~iF~ps|U_ulLnnqC"}},
      {"probe_file",
       parse_probe_file,
       {"driver;time;lon;lat\r\n\"a\"\"b\";2027-01-04T12:00:00.5+01:00;10,5;45\r\n", "a,1800000000,10,45,90,NA\n",
        R"({"driver":"d","unixMs":1800000000000,"lon":10,"lat":45})"}},
      {"speed_file", parse_speed_file, {fmt::format("from,to,kmh\n{},{},12.5\n", nodes[0], nodes[1])}},
      {"progress", parse_progress, {drive_with_a_stop().progress()}},
      {"receipt", parse_receipt, {"00000001-2a-7~24"}},
  };
}

std::vector<Parser> binary_parsers() {
  const map::Map& map = world().map;
  const std::string fixes = packed_fixes();
  const std::array parts{store::Part{kRegion, fixes}, store::Part{kRegion.next(), fixes}};
  const std::vector<map::Speed> speeds(map.region(kRegion).segments.size(), map::Speed::from_kmh(30));
  return {
      {"progress_fields", parse_progress_fields, {progress_fields()}},
      {"fixes", parse_fixes, {fixes}},
      {"entry", parse_entry, {store::Entry{parts}.bytes()}},
      {"label",
       parse_label,
       {label_bytes(overlay::Direction::kFromSource), label_bytes(overlay::Direction::kToTarget)}},
      {"border", parse_border, {border_costs(*world().costs.regions[kRegion]).to_bytes()}},
      {"speeds", parse_speeds, {snapshot::encode_speeds(map, kRegion, speeds)}},
      {"region_grid", parse_region_grid, {map.region_grid().to_bytes()}},
      {"map", parse_map, {map_bytes()}},
  };
}

}  // namespace

std::span<const Parser> parsers() {
  static const std::vector<Parser> all = [] {
    std::vector<Parser> joined = text_parsers();
    std::ranges::move(binary_parsers(), std::back_inserter(joined));
    std::ranges::move(wire_parsers(), std::back_inserter(joined));
    joined.push_back(built_requests());
    return joined;
  }();
  return all;
}

}  // namespace kestrel::fuzz
