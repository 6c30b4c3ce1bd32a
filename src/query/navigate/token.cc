#include "query/navigate/token.h"

#include <cstring>

#include "base/hash.h"
#include "map/open_turns.h"
#include "match/tidy.h"
#include "net/base64.h"

namespace kestrel::query {
namespace {

// The 499 legs that a route may have take half of this, and a tour's stops another quarter.
constexpr size_t kLongestTokenText = 32'768;

uint64_t token_checksum(const map::Map& map, std::string_view fields) { return hash64(fields, hash64(map.id())); }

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
  const uint64_t checksum = token_checksum(map, bytes);
  bytes.append(reinterpret_cast<const char*>(&checksum), sizeof checksum);
  return net::to_base64(bytes);
}

std::optional<Remembered> read_token(const map::Map& map, const std::string& text, std::span<const SegmentId> route) {
  if (text.empty() || text.size() > kLongestTokenText) return std::nullopt;
  std::optional<std::string> bytes = net::from_base64(text);
  uint64_t checksum = 0;
  if (!bytes || bytes->size() < sizeof checksum) return std::nullopt;
  std::memcpy(&checksum, bytes->data() + bytes->size() - sizeof checksum, sizeof checksum);
  bytes->resize(bytes->size() - sizeof checksum);
  Remembered read;
  if (checksum != token_checksum(map, *bytes) || !read.token.ParseFromString(*bytes) || read.token.legs().empty() ||
      std::max(read.token.legs(0).tail().segments(), read.token.sent().segments()) < route.size()) {
    return std::nullopt;
  }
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

pb::Token token_at_start(const map::Map& map, const map::MapBarriers& barriers, std::span<const map::Path> legs,
                         const match::Fix& fix, bool continue_straight) {
  pb::Token token;
  set_legs(legs, token);
  token.set_continue_straight(continue_straight);
  token.set_stops(legs.size() - 1);
  set_last_fix(fix, token);
  *token.mutable_origin() = token.fix();
  const uint32_t segments = token.legs(0).tail().segments();
  pb::Token::Place& start = *token.add_places();
  start.set_segments(segments);
  start.set_offset(legs.front().start_offset);
  if (barriers.any()) {
    const std::span<const SegmentId> first = legs.front().segments;
    const auto is_stuck = [&](SegmentId id) { return map::is_stuck(map, barriers, map.original_of(id)); };
    if (const auto way_out = std::ranges::find_if_not(first, is_stuck) - first.begin(); way_out > 0)
      token.set_after_way_out(segments - way_out);
  }
  return token;
}

}  // namespace kestrel::query
