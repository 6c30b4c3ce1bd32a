#include "query/engine/glance.h"

#include <algorithm>
#include <cstring>
#include <protozero/pbf_reader.hpp>

#include "client/methods.h"

namespace kestrel::query {
namespace {

constexpr auto kNested = protozero::pbf_wire_type::length_delimited;

bool is_matching_in_proto(std::string_view body, bool is_batch) try {
  protozero::pbf_reader message{body.data(), body.size()};
  if (is_batch) {
    if (!message.next(v1::BatchRequest::kCallsFieldNumber, kNested)) return false;
    message = message.get_message();
    if (!message.next(v1::BatchCall::kMatrixFieldNumber, kNested)) return false;
    message = message.get_message();
  }
  int sources = 0, targets = 0;
  for (; targets < 2 && message.next(); message.skip()) {
    sources += message.tag() == v1::MatrixRequest::kSourcesFieldNumber ? 1 : 0;
    targets += message.tag() == v1::MatrixRequest::kTargetsFieldNumber ? 1 : 0;
  }
  return sources > 1 && targets == 1;
} catch (const protozero::exception&) {
  return false;
}

// Returns how many sources the call has, if it is a matrix with one target that cannot be a large call.
std::optional<uint32_t> sources_of_small_call(protozero::pbf_reader call) {
  constexpr uint32_t kMostStarts = 100;
  if (!call.next(v1::BatchCall::kMatrixFieldNumber, kNested)) return std::nullopt;
  protozero::pbf_reader matrix = call.get_message();
  uint32_t sources = 0, targets = 0, via = 0;
  while (matrix.next()) {
    if (matrix.tag_and_type() == protozero::tag_and_type(v1::MatrixRequest::kSourcesFieldNumber, kNested)) {
      ++sources;
      for (protozero::pbf_reader point = matrix.get_message(); point.next(v1::Point::kViaFieldNumber); point.skip())
        ++via;
    } else {
      targets +=
          matrix.tag_and_type() == protozero::tag_and_type(v1::MatrixRequest::kTargetsFieldNumber, kNested) ? 1 : 0;
      matrix.skip();
    }
  }
  if (call.next() || targets != 1 || sources > kMostStarts || via > kMostStarts) return std::nullopt;
  return sources;
}

// What follows the first `key`, or nothing.
std::string_view text_after(std::string_view text, std::string_view key) {
  const auto* found = static_cast<const char*>(memmem(text.data(), text.size(), key.data(), key.size()));
  return found != nullptr ? text.substr(found - text.data() + key.size()) : std::string_view{};
}

// Counts the objects in the list that `json` begins with, up to two.
int objects_in_list(std::string_view json) {
  int objects = 0, depth = 0;
  for (const char next : json) {
    if (next == '{' && depth++ == 0 && ++objects == 2) break;
    if (next == '}') --depth;
    if (next == ']' && depth == 0) break;
  }
  return objects;
}

bool is_matching_in_json(std::string_view body) {
  constexpr std::string_view kSources = "\"sources\"", kTargets = "\"targets\"";
  // The target nearly always comes last, and finding it there saves reading through the sources.
  constexpr size_t kEndBytes = 192;
  if (objects_in_list(text_after(body, kSources)) < 2) return false;
  const std::string_view at_end = text_after(body.substr(body.size() - std::min(body.size(), kEndBytes)), kTargets);
  return objects_in_list(at_end.empty() ? text_after(body, kTargets) : at_end) == 1;
}

// A table of two coordinates is a trip.
bool is_matching_in_osrm(std::string_view target) {
  const std::string_view rest = text_after(target, "destinations=");
  if (!net::parse_unsigned(rest.substr(0, rest.find('&')))) return false;
  return std::ranges::count(target, ';') > 1 || !text_after(target, "%3B").empty() ||
         !text_after(target, "polyline").empty();
}

bool is_matching_call(const net::Request& request) {
  if (request.target.starts_with("/table/")) return is_matching_in_osrm(request.target);
  if (request.target == client::kPlace.path) return true;
  const bool is_batch = request.target == client::kBatch.path;
  if (!is_batch && request.target != client::kMatrix.path) return false;
  if (is_batch && Origin::is_urgent_in(request.headers)) return true;
  return request.has_type(net::kProtoType) ? is_matching_in_proto(request.body, is_batch)
                                           : is_matching_in_json(request.body);
}

}  // namespace

Urgency urgency_at_a_glance(const net::Request& request) {
  if (has_large_body(request)) return is_matching_call(request) ? Urgency::kExempt : Urgency::kBulk;
  return is_matching_call(request) ? Urgency::kMatching : Urgency::kOrdinary;
}

bool is_surely_round(const net::Request& request) try {
  constexpr size_t kMostBytes = 2 << 20;
  constexpr uint32_t kSourcesInUnitOfWork = 7;
  if (request.target != client::kBatch.path || !request.has_type(net::kProtoType) || request.body.size() > kMostBytes ||
      request.headers.find(client::kOnlySmallHeader))
    return false;
  uint32_t least_work = 0;
  protozero::pbf_reader batch{request.body.data(), request.body.size()};
  while (batch.next(v1::BatchRequest::kCallsFieldNumber, kNested)) {
    const std::optional<uint32_t> sources = sources_of_small_call(batch.get_message());
    if (!sources) return false;
    least_work += 1 + *sources / kSourcesInUnitOfWork;
  }
  return least_work > client::kMostQuickWork;
} catch (const protozero::exception&) {
  return false;
}

bool has_large_body(const net::Request& request) {
  constexpr size_t kLargestBatchBytes = 48 << 10, kLargestPlaceBytes = 192 << 10, kLargestCallBytes = 1 << 20;
  const size_t bytes = request.body.size();
  if (bytes > kLargestPlaceBytes && request.target == client::kPlace.path) return true;
  return bytes > kLargestBatchBytes && (bytes > kLargestCallBytes || request.target == client::kBatch.path);
}

}  // namespace kestrel::query
