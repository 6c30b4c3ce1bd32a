#include "query/limits.h"

#include <algorithm>

#include "base/clock.h"
#include "base/metric.h"
#include "client/methods.h"
#include "client/points.h"
#include "match/tidy.h"
#include "snapshot/snapshot.h"

namespace kestrel::query {
namespace {

using Points = google::protobuf::RepeatedPtrField<v1::Point>;

tl::unexpected<Error> wrong_time(int64_t asked_ms, bool is_departure, int64_t now_ms) {
  return error(Code::kInvalidArgument, "{} {} must be in milliseconds since 1970, from now ({}) to a year ahead",
               is_departure ? "departUnixMs" : "arriveUnixMs", asked_ms, now_ms);
}

// Any node checks this, so it goes by no clock. MetricCall does the rest.
Result<> check_time(const auto& request) {
  // The years 2001 and 2286.
  constexpr int64_t kEarliestMs = 1'000'000'000'000, kLatestMs = 10 * kEarliestMs;
  const int64_t asked_ms = asked_unix_ms(request);
  if (asked_ms == 0 || asks_for_live_costs(request)) return {};
  if constexpr (requires { request.arrive_unix_ms(); }) {
    if (request.arrive_unix_ms() != 0 && request.depart_unix_ms() != 0)
      return error(Code::kInvalidArgument, "give departUnixMs or arriveUnixMs, and not both");
  }
  if (asked_ms >= kEarliestMs && asked_ms < kLatestMs) return {};
  return wrong_time(asked_ms, request.depart_unix_ms() != 0, unix_now_ms());
}

Result<> check_metric(const auto& request) {
  return metric_of(request).and_then([&](const MetricId&) { return check_time(request); });
}

// Some fields are only for a matrix's source, or for a point of its `via`. Any point may repeat the call's `profile`,
// as those of a Fleet do.
Result<> check_is_plain(std::string_view field, const v1::Point& point, std::string_view profile,
                        bool may_dwell = false) {
  if ((!point.profile().empty() && point.profile() != profile) || !point.via().empty()) {
    return error(Code::kInvalidArgument, "{}: only a source of a matrix may have {}", field,
                 point.via().empty() ? "a profile of its own" : "a via");
  }
  if (point.dwell_ms() <= (may_dwell ? kMaxDwellMs : 0)) return {};
  return may_dwell
             ? error(Code::kInvalidArgument, "{}: dwellMs {} exceeds a day", field, point.dwell_ms())
             : error(Code::kInvalidArgument, "{}: only a point of a via, a Route or Navigate may have dwellMs", field);
}

Result<> check_are_plain(std::string_view field, const Points& points, std::string_view profile,
                         bool may_dwell = false) {
  for (const v1::Point& point : points) {
    if (Result<> plain = check_is_plain(field, point, profile, may_dwell); !plain) return plain;
  }
  return {};
}

Result<> check_sources(const Points& sources) {
  int all_via = 0;
  for (int i = 0; i < sources.size(); ++i) {
    const v1::Point& source = sources[i];
    if (source.profile().empty() && source.via().empty() && source.dwell_ms() == 0) continue;
    if (const Result<Profile> own = parse_profile(source.profile()); !own)
      return error(Code::kInvalidArgument, "sources[{}].{}", i, own.error().message);
    if (source.dwell_ms() != 0)
      return error(Code::kInvalidArgument, "sources[{}]: in a matrix, only a point of a via may have dwellMs", i);
    if (source.via_size() > kMaxViaOfSource)
      return error(Code::kInvalidArgument, "sources[{}].via: has {} points, and may have {}", i, source.via_size(),
                   kMaxViaOfSource);
    if (const Result<> plain = check_are_plain("via", source.via(), "", true); !plain)
      return error(Code::kInvalidArgument, "sources[{}].{}", i, plain.error().message);
    all_via += source.via_size();
  }
  if (all_via <= kMaxViaOfMatrix) return {};
  return error(Code::kInvalidArgument, "a matrix with {} points in via exceeds {}; split it", all_via, kMaxViaOfMatrix);
}

Result<> check_point(std::string_view field, bool given, const v1::Point& point, std::string_view profile,
                     bool may_dwell = false) {
  if (given && client::is_sound(point)) return check_is_plain(field, point, profile, may_dwell);
  return error(Code::kInvalidArgument, "{}: {}", field, given ? problem_with(point) : "is missing");
}

Result<> check_count(std::string_view field, const Points& points, int least, int most) {
  if (points.size() >= least && points.size() <= most) return {};
  return error(Code::kInvalidArgument, "{}: has {} points, and must have from {} to {}", field, points.size(), least,
               most);
}

Result<> check_side(std::string_view field, const Points& points) {
  if (Result<> counted = check_count(field, points, 1, kMaxMatrixSide); !counted) return counted;
  if (std::any_of(points.begin(), points.end(), client::is_sound)) return {};
  return error(Code::kInvalidArgument, "{}[0]: {}", field, problem_with(points[0]));
}

Result<> check_fix(const v1::Fix& fix, const v1::Fix& before) {
  // As seconds, the first two are the years 2001 and 2286.
  constexpr int64_t kFirstSeconds = 1e9, kLastSeconds = 1e10, kLastMs = 1e13;
  if (!Coordinate::in_range(fix.lon(), fix.lat()))
    return error(Code::kInvalidArgument, "lon {} and lat {} must be numbers within ±180 and ±90", fix.lon(), fix.lat());
  const int64_t ms = match::in_ms(fix.unix_ms()), before_ms = match::in_ms(before.unix_ms());
  const bool mixes_units = (ms == fix.unix_ms()) != (before_ms == before.unix_ms());
  if (mixes_units || ms < 0 || ms > kLastMs || (ms > kFirstSeconds && ms < kLastSeconds)) {
    return error(Code::kInvalidArgument,
                 "unixMs {}: times must all be in milliseconds since 1970, or all in seconds, µs or ns", fix.unix_ms());
  }
  return {};
}

}  // namespace

Result<> check_is_near(int64_t asked_ms, bool is_departure, const snapshot::pb::Manifest& manifest) {
  // Callers' clocks may be behind, and their calls late.
  constexpr Duration kFurthestBack = 1h, kFurthestAhead = 366 * 24h;
  const auto is_near = [&](int64_t now_ms) {
    return asked_ms >= now_ms - to_ms(kFurthestBack) && asked_ms <= now_ms + to_ms(kFurthestAhead);
  };
  if (asked_ms == 0 || is_near(unix_now_ms()) || is_near(snapshot::made_unix_ms_of(manifest))) return {};
  return wrong_time(asked_ms, is_departure, unix_now_ms());
}

std::string problem_with(const v1::Point& point) {
  if (!client::has_sound_radius(point))
    return fmt::format("radiusM {} must be from 0 to {}", point.radius_m(), map::Pin::kMaxRadiusM);
  return fmt::format("lon {} and lat {} must be numbers within ±180 and ±90", point.lon(), point.lat());
}

Result<> check_request(const v1::MatrixRequest& request) {
  if (int64_t{request.sources_size()} * request.targets_size() > kMaxMatrixPairs) {
    return error(Code::kInvalidArgument, "a matrix of {} by {} exceeds {} pairs; split it", request.sources_size(),
                 request.targets_size(), kMaxMatrixPairs);
  }
  if (Result<> sound = check_side("sources", request.sources()); !sound) return sound;
  if (Result<> sound = check_side("targets", request.targets()); !sound) return sound;
  if (Result<> sound = check_sources(request.sources()); !sound) return sound;
  if (Result<> sound = check_are_plain("targets", request.targets(), request.profile()); !sound) return sound;
  return check_metric(request);
}

Result<> check_request(const v1::PlaceRequest& request) {
  if (Result<> sound = check_side("points", request.points()); !sound) return sound;
  if (Result<> sound = check_are_plain("points", request.points(), request.profile()); !sound) return sound;
  return parse_profile(request.profile()).map([](Profile) {});
}

Result<> check_request(const v1::RouteRequest& request) {
  const Points& points = request.points();
  if (request.alternatives() > 0 && points.size() > 2)
    return error(Code::kInvalidArgument, "alternatives: are only for a route of two points");
  const int most = request.continue_straight() ? kMaxStraightRoutePoints : kMaxRoutePoints;
  if (Result<> counted = check_count("points", points, 2, most); !counted) return counted;
  if (Result<> sound = check_are_plain("points", points, request.profile(), true); !sound) return sound;
  if ((request.alternatives() > 0 || request.arrive_unix_ms() != 0) && client::has_dwells(request))
    return error(Code::kInvalidArgument, "a route with dwellMs may have neither alternatives nor arriveUnixMs");
  for (int i = 0; i < points.size(); ++i) {
    if (!client::is_sound(points[i]))
      return error(Code::kInvalidArgument, "points[{}]: {}", i, problem_with(points[i]));
  }
  return check_metric(request);
}

Result<> check_request(const v1::BatchRequest& request) {
  int64_t points = 0;
  int64_t pairs = 0;
  int64_t legs = 0;
  for (const v1::BatchCall& call : request.calls()) {
    const int64_t sources = call.matrix().sources_size();
    const int64_t targets = call.matrix().targets_size();
    const int stops = call.has_navigate() ? call.navigate().stops_size() + 2 : call.route().points_size();
    const bool fails_alone =
        sources * targets > kMaxMatrixPairs || std::max(sources, targets) > kMaxMatrixSide || stops > kMaxRoutePoints;
    if (fails_alone) continue;
    points += sources + targets + stops;
    pairs += sources * targets;
    legs += std::max(stops - 1, 0);
    const int64_t via = client::via_in(call.matrix());
    points += via <= kMaxViaOfMatrix ? via : 0;
  }
  using Count = std::tuple<const char*, int64_t, int64_t>;
  for (const auto& [what, count, most] :
       {Count{"calls", request.calls_size(), kMaxBatchCalls}, Count{"points", points, kMaxBatchPoints},
        Count{"pairs", pairs, kMaxMatrixPairs}, Count{"legs of routes", legs, kMaxBatchLegs}}) {
    if (count > most) return error(Code::kInvalidArgument, "a batch of {} {} exceeds {}; split it", count, what, most);
  }
  return {};
}

Result<> check_request(const v1::MatchRequest& request) {
  const auto& fixes = request.fixes();
  if (fixes.size() < 2 || fixes.size() > kMaxMatchFixes)
    return error(Code::kInvalidArgument, "fixes: has {}, and must have from 2 to {}", fixes.size(), kMaxMatchFixes);
  for (int i = 0; i < fixes.size(); ++i) {
    if (const Result<> sound = check_fix(fixes[i], fixes[std::max(0, i - 1)]); !sound)
      return error(Code::kInvalidArgument, "fixes[{}]: {}", i, sound.error().message);
  }
  return check_metric(request);
}

Result<> check_request(const v1::IsochroneRequest& request) {
  const auto is_sound = [](uint32_t seconds) { return seconds >= 1 && seconds <= kMaxIsochroneSeconds; };
  if (request.seconds().empty() || request.seconds_size() > kMaxIsochrones ||
      !std::ranges::all_of(request.seconds(), is_sound)) {
    return error(Code::kInvalidArgument, "seconds: must list 1 to {} times, each from 1 to {}", kMaxIsochrones,
                 kMaxIsochroneSeconds);
  }
  if (Result<> known = check_metric(request); !known) return known;
  return check_point("point", request.has_point(), request.point(), request.profile());
}

Result<> check_request(const v1::NavigateRequest& request) {
  if (Result<> counted = check_count("stops", request.stops(), 0, kMaxRoutePoints - 2); !counted) return counted;
  for (int i = 0; i < request.stops_size(); ++i) {
    if (Result<> sound = check_point(fmt::format("stops[{}]", i), true, request.stops(i), request.profile(), true);
        !sound)
      return sound;
  }
  if (request.segments().empty() || request.segments_size() > kMaxRouteSegments || request.map().empty()) {
    return error(Code::kInvalidArgument, "give the route's 1 to {} `segments`, and its snapshot's `map`",
                 kMaxRouteSegments);
  }
  if (Result<> known = check_metric(request); !known) return known;
  return check_point("position", request.has_position(), request.position(), request.profile(), true).and_then([&] {
    return check_point("destination", request.has_destination(), request.destination(), request.profile(), true);
  });
}

}  // namespace kestrel::query
