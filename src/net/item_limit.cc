#include "net/item_limit.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

namespace kestrel::net {
namespace {

using google::protobuf::io::CodedInputStream;
using WireFormat = google::protobuf::internal::WireFormatLite;

// A smaller body cannot have too many.
constexpr size_t kSafeBytes = 2 * kMostItems;

// Goes only as deep as the types do. Stops at the first damage, as the decoder will.
size_t count_items(CodedInputStream& input, const google::protobuf::Descriptor& type) {
  size_t items = 0;
  while (const uint32_t tag = input.ReadTag()) {
    const auto* field = type.FindFieldByNumber(WireFormat::GetTagFieldNumber(tag));
    const WireFormat::WireType wire_type = WireFormat::GetTagWireType(tag);
    const bool has_length = wire_type == WireFormat::WIRETYPE_LENGTH_DELIMITED;
    if (field != nullptr && field->message_type() != nullptr && has_length) {
      const CodedInputStream::Limit outer = input.ReadLengthAndPushLimit();
      items += 1 + count_items(input, *field->message_type());
      input.PopLimit(outer);
      continue;
    }
    const int start = input.CurrentPosition();
    const bool skipped = WireFormat::SkipField(&input, tag);
    // A group, which no proto3 sender makes, may be full of unknown fields.
    if (wire_type == WireFormat::WIRETYPE_START_GROUP) items += input.CurrentPosition() - start;
    // A field of the wrong type is kept as an unknown one.
    items += field == nullptr ||
             wire_type != WireFormat::WireTypeForFieldType(static_cast<WireFormat::FieldType>(field->type()));
    if (!skipped) break;
  }
  return items;
}

Result<> check_count(size_t items) {
  if (items <= kMostItems) return {};
  return error(Code::kInvalidArgument, "a request of {} items is over the limit of {}; split it", items, kMostItems);
}

}  // namespace

Result<> check_proto_items(std::string_view body, const google::protobuf::Descriptor& type) {
  if (body.size() <= kSafeBytes) return {};
  CodedInputStream input{reinterpret_cast<const uint8_t*>(body.data()), static_cast<int>(body.size())};
  return check_count(count_items(input, type));
}

Result<> check_json_items(std::string_view body) {
  if (body.size() <= kSafeBytes) return {};
  size_t objects = 0;
  bool in_string = false;
  for (size_t at = 0; at < body.size(); ++at) {
    if (body[at] == '\\') {
      ++at;
    } else if (body[at] == '"') {
      in_string = !in_string;
    } else {
      objects += !in_string && body[at] == '{';
    }
  }
  return check_count(objects);
}

}  // namespace kestrel::net
