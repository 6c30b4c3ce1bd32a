// The text of a `progress`, and what ties it to one route on one map. Its checksum is no secret, so whoever reads a
// token holds each of its numbers against the route.
#pragma once

#include <optional>

#include "kestrel/v1/kestrel.pb.h"
#include "map/barriers.h"
#include "map/library.h"
#include "map/path.h"
#include "match/fix.h"
#include "query/navigate/token.pb.h"

namespace kestrel::query {

std::string text_of(const map::Map& map, const pb::Token& token);

// A token that belongs to the route that it came with.
struct Remembered {
  pb::Token token;
  // So many of the route's last segments are known to be those of the token.
  size_t known_segments = 0;
};

// Nothing if the text is damaged, or of another map or route. `route` has the map's own segments in place of arrival
// copies, as everywhere in this folder.
std::optional<Remembered> read_token(const map::Map& map, const std::string& text, std::span<const SegmentId> route);

// Takes legs that follow each other in one array.
void set_legs(std::span<const map::Path> legs, pb::Token& token);
// Takes the segments of the call, of which the next one may leave out so many. The token must have its legs.
void set_sent(std::span<const SegmentId> segments, size_t passed, pb::Token& token);
void set_last_fix(const match::Fix& fix, pb::Token& token);

// Whether the token has the driver at two places, far apart along the route, that are about equally likely.
bool has_rival_places(const map::Map& map, const pb::Token& token, std::span<const SegmentId> route);

// How a route was asked for and begins.
struct RouteStart {
  match::Fix fix;
  // So many of its first segments are the way out of a closure.
  size_t way_out = 0;
  bool continue_straight = false;
  Avoid avoid;
};
size_t segments_of_way_out(const map::Map& map, const map::MapBarriers& barriers, std::span<const SegmentId> first_leg);

// For a driver who has just asked for a route, and so is at its start. A reply must have its segments.
pb::Token token_at_start(std::span<const map::Path> legs, const RouteStart& start);
pb::Token token_at_start(const map::Map& map, const v1::RouteResponse& route, const RouteStart& start);
// Takes the request of a route with dwells.
void set_asked_stops(const v1::RouteRequest& tour, pb::Token& token);

// Gives a call that has no `avoid` that of its route, which its `progress` remembers. That decides the call's metric,
// so it comes before any job. The route's map may be among `maps`.
void recall_avoid(const map::Library& maps, v1::NavigateRequest& request);
void recall_avoid(const map::Library& maps, v1::BatchRequest& batch);
void recall_avoid(const map::Library& /*maps*/, auto& /*request*/) {}

}  // namespace kestrel::query
