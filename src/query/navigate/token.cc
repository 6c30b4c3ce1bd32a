#include "query/navigate/token.h"

#include <cstring>

#include "base/hash.h"
#include "client/points.h"
#include "closures/arrival_copies.h"
#include "map/open_turns.h"
#include "match/tidy.h"
#include "net/base64.h"

namespace kestrel::query {
namespace {

// The 499 legs that a route may have take half of this, and a tour's stops another quarter.
constexpr size_t kLongestTokenText = 32'768;

uint64_t token_checksum(std::string_view map_id, std::string_view fields) { return hash64(fields, hash64(map_id)); }

// Nothing if the text is damaged, or of another map.
std::optional<pb::Token> token_in(std::string_view map_id, const std::string& text) {
  if (text.empty() || text.size() > kLongestTokenText) return std::nullopt;
  std::optional<std::string> bytes = net::from_base64(text);
  uint64_t checksum = 0;
  if (!bytes || bytes->size() < sizeof checksum) return std::nullopt;
  std::memcpy(&checksum, bytes->data() + bytes->size() - sizeof checksum, sizeof checksum);
  bytes->resize(bytes->size() - sizeof checksum);
  pb::Token token;
  if (checksum != token_checksum(map_id, *bytes) || !token.ParseFromString(*bytes)) return std::nullopt;
  return token;
}

// One for each length of tail, from 0 on.
std::vector<uint32_t> hashes_of_tails(std::span<const SegmentId> route) {
  std::vector<uint32_t> hashes(route.size() + 1);
  uint64_t hash = 1;
  for (size_t count = 1; count <= route.size(); ++count) {
    hash = mix64(hash + route[route.size() - count].value);
    hashes[count] = static_cast<uint32_t>(hash);
  }
  return hashes;
}

}  // namespace

std::string text_of(const map::Map& map, const pb::Token& token) {
  std::string bytes = token.SerializeAsString();
  const uint64_t checksum = token_checksum(map.id(), bytes);
  bytes.append(reinterpret_cast<const char*>(&checksum), sizeof checksum);
  return net::to_base64(bytes);
}

std::optional<Remembered> read_token(const map::Map& map, const std::string& text, std::span<const SegmentId> route) {
  std::optional<pb::Token> token = token_in(map.id(), text);
  if (!token || token->legs().empty() ||
      std::max(token->legs(0).tail().segments(), token->sent().segments()) < route.size()) {
    return std::nullopt;
  }
  Remembered read{std::move(*token)};
  // A caller may have left out any number of segments. Each tail that it has sent whole must be the token's.
  const std::vector<uint32_t> hashes = hashes_of_tails(route);
  const auto agrees = [&](const pb::Token::Tail& tail) {
    if (tail.segments() == 0 || tail.segments() > route.size()) return true;
    read.known_segments = std::max<size_t>(read.known_segments, tail.segments());
    return hashes[tail.segments()] == tail.hash();
  };
  if (!agrees(read.token.kept()) || !agrees(read.token.sent()) ||
      !std::ranges::all_of(read.token.legs(), agrees, &pb::Token::Leg::tail) || read.known_segments == 0) {
    return std::nullopt;
  }
  return read;
}

void set_sent(std::span<const SegmentId> segments, size_t passed, pb::Token& token) {
  const std::vector<uint32_t> hashes = hashes_of_tails(segments);
  const auto set = [&](size_t count, pb::Token::Tail& tail) {
    tail.set_segments(count);
    tail.set_hash(hashes[count]);
  };
  set(segments.size() - passed, *token.mutable_kept());
  if (segments.size() > token.legs(0).tail().segments()) set(segments.size(), *token.mutable_sent());
}

void set_legs(std::span<const map::Path> legs, pb::Token& token) {
  const SegmentId* const end = legs.back().segments.data() + legs.back().segments.size();
  const std::vector<uint32_t> hashes = hashes_of_tails({legs.front().segments.data(), end});
  for (const map::Path& leg : legs) {
    pb::Token::Leg& written = *token.add_legs();
    written.mutable_tail()->set_segments(end - leg.segments.data());
    written.mutable_tail()->set_hash(hashes[written.tail().segments()]);
    written.set_start_offset(leg.start_offset);
    written.set_end_offset(leg.end_offset);
  }
}

void set_last_fix(const match::Fix& fix, pb::Token& token) {
  token.mutable_fix()->set_x(fix.place.x);
  token.mutable_fix()->set_y(fix.place.y);
  token.set_unix_ms(fix.unix_ms > 0 ? match::in_ms(fix.unix_ms) : 0);
  if (fix.heading >= 0) token.set_heading(fix.heading);
}

bool has_rival_places(const map::Map& map, const pb::Token& token, std::span<const SegmentId> route) {
  // The first is in hundredths, as the places' costs are. journal/bugs/lone-fix-fits-two-passes.md has other values.
  constexpr uint32_t kRivalCost = 200;
  constexpr uint64_t kApartCm = 100'00;
  for (int at = 1; at < token.places_size(); ++at) {
    const pb::Token::Place &likeliest = token.places(0), &other = token.places(at);
    if (other.is_off_route() || other.cost() > likeliest.cost() + kRivalCost) continue;
    const auto [first, last] = std::minmax(likeliest, other, [](const auto& one, const auto& next) {
      return std::pair{next.segments(), one.offset()} < std::pair{one.segments(), next.offset()};
    });
    const map::Path between{route.last(first.segments()).first(first.segments() - last.segments() + 1),
                            static_cast<uint16_t>(first.offset()), static_cast<uint16_t>(last.offset())};
    if (between.length_cm(map) > kApartCm) return true;
  }
  return false;
}

size_t segments_of_way_out(const map::Map& map, const map::MapBarriers& barriers,
                           std::span<const SegmentId> first_leg) {
  if (!barriers.any()) return 0;
  const auto is_stuck = [&](SegmentId id) { return map::is_stuck(map, barriers, map.original_of(id)); };
  return std::ranges::find_if_not(first_leg, is_stuck) - first_leg.begin();
}

pb::Token token_at_start(std::span<const map::Path> legs, const RouteStart& start) {
  pb::Token token;
  set_legs(legs, token);
  token.set_continue_straight(start.continue_straight);
  token.set_avoid(start.avoid.kinds);
  token.set_stops(legs.size() - 1);
  set_last_fix(start.fix, token);
  *token.mutable_origin() = token.fix();
  const uint32_t segments = token.legs(0).tail().segments();
  pb::Token::Place& place = *token.add_places();
  place.set_segments(segments);
  place.set_offset(legs.front().start_offset);
  if (start.way_out > 0) token.set_after_way_out(segments - start.way_out);
  return token;
}

pb::Token token_at_start(const map::Map& map, const v1::RouteResponse& route, const RouteStart& start) {
  const std::vector<SegmentId> segments = closures::all_on_map(map, route.segments());
  boost::container::small_vector<map::Path, 1> legs;
  for (size_t first = 0; const v1::Leg& leg : route.legs()) {
    legs.push_back({std::span{segments}.subspan(first, leg.segment_count()), client::position_of(leg.start()).offset,
                    client::position_of(leg.end()).offset});
    first += leg.segment_count();
  }
  return token_at_start({legs.data(), legs.size()}, start);
}

void set_asked_stops(const v1::RouteRequest& tour, pb::Token& token) {
  for (int point = 1; point < tour.points_size(); ++point) {
    const Coordinate asked = client::place_of(tour.points(point));
    pb::Token::Spot& stop = *token.add_asked_stops();
    stop.set_x(asked.x);
    stop.set_y(asked.y);
  }
}

void recall_avoid(const map::Library& maps, v1::NavigateRequest& request) {
  if (!request.avoid().empty()) return;
  const std::optional<pb::Token> token = token_in(request.map(), request.progress());
  if (!token || token->avoid() == 0) return;
  // With the map gone, the token cannot be held against the route. The new route should still avoid those roads.
  const Result<map::Map> map = maps.find(request.map());
  if (map && !read_token(*map, request.progress(), closures::all_on_map(*map, request.segments()))) return;
  for (const char* name : {"toll", "motorway", "ferry"}) {
    if (Avoid kind; kind.add(name) && (token->avoid() & kind.kinds) != 0) request.add_avoid(name);
  }
}

void recall_avoid(const map::Library& maps, v1::BatchRequest& batch) {
  for (v1::BatchCall& call : *batch.mutable_calls()) {
    if (call.has_navigate()) recall_avoid(maps, *call.mutable_navigate());
  }
}

}  // namespace kestrel::query
