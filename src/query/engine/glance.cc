#include "query/engine/glance.h"

#include <google/protobuf/wire_format_lite.h>

#include <algorithm>

#include "client/methods.h"

namespace kestrel::query {
namespace {

bool has_one_source(std::string_view body) {
  using Wire = google::protobuf::internal::WireFormatLite;
  google::protobuf::io::CodedInputStream input{reinterpret_cast<const uint8_t*>(body.data()),
                                               static_cast<int>(body.size())};
  int sources = 0;
  while (const uint32_t tag = input.ReadTag()) {
    sources += Wire::GetTagFieldNumber(tag) == v1::MatrixRequest::kSourcesFieldNumber ? 1 : 0;
    if (sources > 1 || !Wire::SkipField(&input, tag)) return false;
  }
  return sources == 1;
}

}  // namespace

bool is_surely_no_matching_call(const net::Request& request) {
  constexpr size_t kLargestBytes = 1024;
  // The request, a source and a target.
  constexpr int kObjectsOfATrip = 3;
  if (request.target == client::kRoute.path) return true;
  if (request.target != client::kMatrix.path || request.body.size() > kLargestBytes) return false;
  if (request.has_type(net::kProtoType)) return has_one_source(request.body);
  return std::ranges::count(request.body, '{') == kObjectsOfATrip;
}

}  // namespace kestrel::query
