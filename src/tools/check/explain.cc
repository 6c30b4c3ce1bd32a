#include "tools/check/explain.h"

#include <algorithm>

#include "base/printable.h"
#include "tools/check/placing.h"

namespace kestrel::check {
namespace {

pb::Step step_of(const snapshot::Archived& archived, const Weights& weights, const Path& path, size_t index) {
  const map::Map& map = archived.map;
  const SegmentId id = closures::on_map(map, path.segments[index]);
  const map::Segment& segment = map.segment(id);
  const map::Weight weight = archived.weight(id);
  const uint16_t from = index == 0 ? path.start.offset : 0;
  const uint16_t to = index + 1 == path.segments.size() ? path.end.offset : map::Position::kEnd;

  uint32_t turn_ms = 0;
  if (index > 0) {
    const SegmentId before = path.segments[index - 1];
    turn_ms = weights(before).wait_ms() + weights.turn_ms(map, before, path.segments[index]).value();
  }

  pb::Step step;
  step.set_segment(path.segments[index].value);
  step.set_osm_way(map.road(segment.road).osm_way);
  step.set_name(std::string{map.name(segment.road)});
  step.set_metres((map::part_cm(segment, to) - map::part_cm(segment, from)) / 100.0);
  step.set_kmh(archived.speeds[id].kmh());
  step.set_free_flow_kmh(segment.free_flow.kmh());
  step.set_turn_ms(turn_ms);
  step.set_drive_ms(weight.part_ms(to) - weight.part_ms(from));
  return step;
}

}  // namespace

Result<pb::Explanation> explain(const snapshot::Archived& archived, const v1::Point& from, const v1::Point& to,
                                Profile profile) {
  if (!archived.map.has(profile)) return error(Code::kInvalidArgument, "the map has no profile {}", name_of(profile));
  const map::SnapRule& rule = *archived.rule;
  const Positions source = departures_at(archived.map.of(profile), from, rule, archived.barriers);
  const Positions target = arrivals_at(archived.map.of(profile), to, rule, archived.barriers);
  if (source.empty() || target.empty()) {
    const v1::Point& point = source.empty() ? from : to;
    return error(Code::kNotFound, "no road is near lon {}, lat {}", point.lon(), point.lat());
  }
  const Arrivals arrivals{archived.map};
  const Weights weights{archived};
  const std::optional<Path> path = Dijkstra{arrivals}.path(weights, source, target);
  if (!path) return error(Code::kNotFound, "no open roads lead from the first point to the second");

  pb::Explanation explanation;
  explanation.set_snapshot(archived.overrides.snapshot_id());
  explanation.set_map(archived.map.id());
  for (size_t index = 0; index < path->segments.size(); ++index) {
    const pb::Step& step = *explanation.add_steps() = step_of(archived, weights, *path, index);
    explanation.set_duration_ms(explanation.duration_ms() + step.turn_ms() + step.drive_ms());
    explanation.set_distance_m(std::round((explanation.distance_m() + step.metres()) * 100) / 100);
  }
  for (const v1::Override& listed : archived.overrides.overrides()) explanation.add_overrides(listed.name());
  return explanation;
}

std::string explanation_text(const pb::Explanation& explanation) {
  std::string text = fmt::format("{} ms over {:.1f} m under snapshot {} of map {}\n", explanation.duration_ms(),
                                 explanation.distance_m(), explanation.snapshot(), explanation.map());
  if (!explanation.overrides().empty()) {
    text += fmt::format("Overrides in that snapshot: {}\n",
                        printable(fmt::to_string(fmt::join(explanation.overrides(), ", "))));
  }
  text += "\n  TURN s  DRIVE s   METRES    KM/H  FREE FLOW      OSM WAY  ROAD\n";
  for (const pb::Step& step : explanation.steps()) {
    text += fmt::format("{:8.3f} {:8.3f} {:8.1f} {:>7} {:10} {:12}  {}\n", step.turn_ms() / 1e3, step.drive_ms() / 1e3,
                        step.metres(), step.kmh() > 0 ? fmt::to_string(step.kmh()) : "closed", step.free_flow_kmh(),
                        step.osm_way(), printable(step.name()));
  }
  return text;
}

}  // namespace kestrel::check
