// The text of a `progress`, and what ties it to one route on one map. Its checksum is no secret, so whoever reads a
// token holds each of its numbers against the route.
#pragma once

#include <optional>

#include "map/barriers.h"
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

// For a driver who has asked for a route with this fix, and so is at its start.
pb::Token token_at_start(const map::Map& map, const map::MapBarriers& barriers, std::span<const map::Path> legs,
                         const match::Fix& fix, bool continue_straight);

}  // namespace kestrel::query
