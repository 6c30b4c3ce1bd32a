#include "api/osrm/steps.h"

namespace kestrel::api::osrm {
namespace {

void write_unless_empty(Writer& json, std::string_view key, std::string_view text) {
  if (!text.empty()) json.key(key).text(text);
}

// Only the maneuver's own, with the roads driven.
void write_intersection(Writer& json, const v1::Step& step, Coordinate place) {
  std::vector<uint32_t> bearings;
  if (step.type() != "depart") json.key("in").plain(0), bearings.push_back((step.bearing_before() + 180) % 360);
  if (step.type() != "arrive") json.key("out").plain(bearings.size()), bearings.push_back(step.bearing_after());
  json.key("location").location(place);
  json.key("bearings").array(bearings, [&](uint32_t degrees) { json.plain(degrees); });
  json.key("entry").plain(bearings.size() == 2 ? "[false,true]" : "[true]");
}

void write_step(Writer& json, const v1::Step& step, std::span<const Coordinate> line,
                std::string_view geometry_format) {
  write_totals(json, step.duration_ms(), step.distance_m());
  json.key("name").text(step.name());
  write_unless_empty(json, "ref", step.ref());
  write_unless_empty(json, "exits", step.exits());
  write_unless_empty(json, "destinations", step.destinations());
  write_unless_empty(json, "rotary_name", step.rotary_name());
  json.key("mode").text(step.mode());
  json.key("driving_side").text(step.driving_side());
  write_geometry(json.key("geometry"), line, geometry_format);
  json.key("maneuver").object([&] {
    json.key("type").text(step.type());
    write_unless_empty(json, "modifier", step.modifier());
    if (step.exit() > 0) json.key("exit").plain(step.exit());
    json.key("location").location(line[0]);
    json.key("bearing_before").plain(step.bearing_before());
    json.key("bearing_after").plain(step.bearing_after());
  });
  json.key("intersections").array([&] { json.object([&] { write_intersection(json, step, line[0]); }); });
}

}  // namespace

void write_steps(Writer& json, std::span<const directions::Step> steps, std::string_view geometry_format) {
  json.array(steps, [&](const directions::Step& step) {
    json.object([&] { write_step(json, step.words, step.line, geometry_format); });
  });
}

}  // namespace kestrel::api::osrm
