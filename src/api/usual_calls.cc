#include "api/usual_calls.h"

#include <google/protobuf/wire_format_lite.h>

#include <bit>
#include <cstring>
#include <optional>

#include "kestrel/v1/kestrel.pb.h"
#include "net/unknown_fields.h"

namespace kestrel::api {
namespace {

using Wire = google::protobuf::internal::WireFormatLite;

// Reads a message's fields in the order in which they are asked for. Each method gives nothing, and stays where it is,
// unless that field comes next.
class Fields {
 public:
  explicit Fields(std::string_view bytes) : rest_(bytes) {}

  std::string_view rest() const { return rest_; }

  std::optional<double> number(int field) {
    static_assert(std::endian::native == std::endian::little);
    double number = 0;
    if (rest_.size() <= sizeof number || byte(0) != Wire::MakeTag(field, Wire::WIRETYPE_FIXED64)) return std::nullopt;
    std::memcpy(&number, rest_.data() + 1, sizeof number);
    rest_.remove_prefix(1 + sizeof number);
    return number;
  }

  // Reads only integers below 2^63.
  std::optional<uint64_t> integer(int field) {
    constexpr size_t kMostBytes = 9;
    if (rest_.empty() || byte(0) != Wire::MakeTag(field, Wire::WIRETYPE_VARINT)) return std::nullopt;
    uint64_t integer = 0;
    for (size_t at = 1; at < rest_.size() && at <= kMostBytes; ++at) {
      integer |= uint64_t{byte(at) & 0x7F} << 7 * (at - 1);
      if (byte(at) >= 0x80) continue;
      rest_.remove_prefix(at + 1);
      return integer;
    }
    return std::nullopt;
  }

  // Reads only fields of fewer than 2^21 bytes.
  std::optional<std::string_view> bytes(int field) {
    if (rest_.size() < 4 || byte(0) != Wire::MakeTag(field, Wire::WIRETYPE_LENGTH_DELIMITED)) return std::nullopt;
    size_t start = 2, size = byte(1);
    if (size >= 1 << 7) size += (byte(start++) << 7) - (size_t{1} << 7);
    if (size >= 1 << 14) size += (byte(start++) << 14) - (size_t{1} << 14);
    if (size >= 1 << 21 || start + size > rest_.size()) return std::nullopt;
    const std::string_view own{rest_.data() + start, size};
    rest_.remove_prefix(start + size);
    return own;
  }

  // Likewise, if they are UTF-8.
  std::optional<std::string_view> text(int field) {
    const std::string_view before = rest_;
    const std::optional<std::string_view> own = bytes(field);
    if (!own || google::protobuf::internal::IsStructurallyValidUTF8(own->data(), static_cast<int>(own->size())))
      return own;
    rest_ = before;
    return std::nullopt;
  }

 private:
  uint32_t byte(size_t at) const { return static_cast<uint8_t>(rest_[at]); }

  std::string_view rest_;
};

// Leaves all other fields to the generated code.
[[gnu::noinline]] bool merge(std::string_view bytes, google::protobuf::Message& message) {
  google::protobuf::io::CodedInputStream input{reinterpret_cast<const uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size())};
  return message.MergeFromCodedStream(&input) && input.ConsumedEntireMessage() &&
         net::check_all_fields_known(message, bytes);
}

bool read_rest(Fields fields, google::protobuf::Message& message) {
  return fields.rest().empty() || merge(fields.rest(), message);
}

bool read(Fields fields, v1::Fix& fix);
bool read(Fields fields, v1::Point& point);
bool read(Fields fields, v1::BatchCall& call);

template <typename Item>
bool read_list(Fields& fields, int field, google::protobuf::RepeatedPtrField<Item>& items) {
  while (const auto bytes = fields.bytes(field)) {
    constexpr size_t kMostReserved = 128;
    // The others are likely as long.
    if (items.empty())
      items.Reserve(static_cast<int>(std::min(fields.rest().size() / (bytes->size() + 2) + 1, kMostReserved)));
    if (!read(Fields{*bytes}, *items.Add())) return false;
  }
  return true;
}

bool read(Fields fields, v1::Fix& fix) {
  fix.set_unix_ms(static_cast<int64_t>(fields.integer(v1::Fix::kUnixMsFieldNumber).value_or(0)));
  fix.set_lon(fields.number(v1::Fix::kLonFieldNumber).value_or(0));
  fix.set_lat(fields.number(v1::Fix::kLatFieldNumber).value_or(0));
  if (const auto heading = fields.number(v1::Fix::kHeadingFieldNumber)) fix.set_heading(*heading);
  if (const auto speed = fields.number(v1::Fix::kSpeedFieldNumber)) fix.set_speed(*speed);
  if (const auto accuracy = fields.number(v1::Fix::kAccuracyFieldNumber)) fix.set_accuracy(*accuracy);
  return read_rest(fields, fix);
}

[[gnu::always_inline]] inline void read_place(Fields& fields, v1::Point& point) {
  point.set_lon(fields.number(v1::Point::kLonFieldNumber).value_or(0));
  point.set_lat(fields.number(v1::Point::kLatFieldNumber).value_or(0));
  if (const auto heading = fields.number(v1::Point::kHeadingFieldNumber)) point.set_heading(*heading);
  if (const auto hint = fields.text(v1::Point::kHintFieldNumber)) point.set_hint(hint->data(), hint->size());
}

// A `via` within a `via` is left to the generated code, which limits their depth.
[[gnu::noinline]] bool read_as_driver(Fields fields, v1::Point& point) {
  if (!read_list(fields, v1::Point::kTrailFieldNumber, *point.mutable_trail())) return false;
  point.set_unix_ms(static_cast<int64_t>(fields.integer(v1::Point::kUnixMsFieldNumber).value_or(0)));
  if (const auto accuracy = fields.number(v1::Point::kAccuracyFieldNumber)) point.set_accuracy(*accuracy);
  if (const auto speed = fields.number(v1::Point::kSpeedFieldNumber)) point.set_speed(*speed);
  if (const auto name = fields.text(v1::Point::kProfileFieldNumber)) point.set_profile(name->data(), name->size());
  if (const auto hint = fields.text(v1::Point::kPreviousHintFieldNumber))
    point.set_previous_hint(hint->data(), hint->size());
  while (const auto bytes = fields.bytes(v1::Point::kViaFieldNumber)) {
    Fields own{*bytes};
    v1::Point& via = *point.add_via();
    read_place(own, via);
    via.set_dwell_ms(static_cast<uint32_t>(own.integer(v1::Point::kDwellMsFieldNumber).value_or(0)));
    if (!read_rest(own, via)) return false;
  }
  return read_rest(fields, point);
}

[[gnu::always_inline]] inline bool read(Fields fields, v1::Point& point) {
  read_place(fields, point);
  return fields.rest().empty() || read_as_driver(fields, point);
}

bool read(Fields fields, v1::MatrixRequest& request) {
  if (!read_list(fields, v1::MatrixRequest::kSourcesFieldNumber, *request.mutable_sources()) ||
      !read_list(fields, v1::MatrixRequest::kTargetsFieldNumber, *request.mutable_targets()))
    return false;
  request.set_min_snapshot(fields.integer(v1::MatrixRequest::kMinSnapshotFieldNumber).value_or(0));
  request.set_with_distances(fields.integer(v1::MatrixRequest::kWithDistancesFieldNumber).value_or(0) != 0);
  return read_rest(fields, request);
}

bool read(Fields fields, v1::PlaceRequest& request) {
  return read_list(fields, v1::PlaceRequest::kPointsFieldNumber, *request.mutable_points()) &&
         read_rest(fields, request);
}

bool read(Fields fields, v1::RouteRequest& request) {
  return read_list(fields, v1::RouteRequest::kPointsFieldNumber, *request.mutable_points()) &&
         read_rest(fields, request);
}

bool read(Fields fields, v1::BatchCall& call) {
  if (const auto matrix = fields.bytes(v1::BatchCall::kMatrixFieldNumber))
    return read(Fields{*matrix}, *call.mutable_matrix()) && read_rest(fields, call);
  if (const auto route = fields.bytes(v1::BatchCall::kRouteFieldNumber))
    return read(Fields{*route}, *call.mutable_route()) && read_rest(fields, call);
  return read_rest(fields, call);
}

bool read(Fields fields, v1::BatchRequest& batch) {
  return read_list(fields, v1::BatchRequest::kCallsFieldNumber, *batch.mutable_calls()) && read_rest(fields, batch);
}

template <typename Request>
bool read_as(std::string_view bytes, google::protobuf::Message& request) {
  return typeid(request) == typeid(Request) && read(Fields{bytes}, static_cast<Request&>(request));
}

}  // namespace

bool parse_usual_call(std::string_view bytes, google::protobuf::Message& request) {
  return read_as<v1::MatrixRequest>(bytes, request) || read_as<v1::RouteRequest>(bytes, request) ||
         read_as<v1::PlaceRequest>(bytes, request) || read_as<v1::BatchRequest>(bytes, request);
}

}  // namespace kestrel::api
