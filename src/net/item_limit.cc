#include "net/item_limit.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>

#include "net/plain_text.h"

namespace kestrel::net {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::io::CodedInputStream;
using WireFormat = google::protobuf::internal::WireFormatLite;

// A smaller body cannot have too many.
constexpr size_t kSafeBytes = 2 * kMostItems;
// Protobuf's decoder has the same limit, and no sound request comes near it.
constexpr size_t kMostNesting = 100;

// These are about what an item and a value of JSON take once they are read.
constexpr size_t kItemBytes = 100;
constexpr size_t kJsonValueBytes = 32;
// A list doubles as it is read, and keeps its earlier copies.
constexpr size_t kListGrowth = 2;
// Only numbers of one or two bytes each can reach this in a whole body, which no list of ids has.
constexpr size_t kMostNumberBytes = size_t{120} << 20;

struct ItemCount {
  size_t items = 0;
  // The numbers in lists take this much.
  size_t number_bytes = 0;
  bool is_too_deep = false;
};

Result<size_t> bytes_of(const ItemCount& count) {
  if (count.is_too_deep) return error(Code::kInvalidArgument, "the body is nested too deeply");
  if (count.items <= kMostItems) return count.items * kItemBytes + count.number_bytes;
  return error(Code::kInvalidArgument, "a request of {} items is over the limit of {}; split it", count.items,
               kMostItems);
}

// The bytes are those of one field after its tag. A whole number ends with the first byte whose top bit is clear.
size_t numbers_in(std::string_view bytes, WireFormat::WireType type) {
  if (type != WireFormat::WIRETYPE_VARINT) return bytes.size() / (type == WireFormat::WIRETYPE_FIXED32 ? 4 : 8);
  return std::ranges::count_if(bytes, [](char byte) { return static_cast<uint8_t>(byte) < 0x80; });
}

// This counts a field that is not a nested message.
void count_value(const FieldDescriptor* field, WireFormat::WireType sent, std::string_view bytes, ItemCount& count) {
  // A group, which no proto3 sender makes, may be full of unknown fields.
  if (sent == WireFormat::WIRETYPE_START_GROUP) count.items += bytes.size();
  if (field == nullptr) return void(++count.items);
  const WireFormat::WireType own = WireFormat::WireTypeForFieldType(static_cast<WireFormat::FieldType>(field->type()));
  if (field->is_packable() && (sent == own || sent == WireFormat::WIRETYPE_LENGTH_DELIMITED)) {
    const bool is_wide = field->cpp_type() == FieldDescriptor::CPPTYPE_INT64 ||
                         field->cpp_type() == FieldDescriptor::CPPTYPE_UINT64 || own == WireFormat::WIRETYPE_FIXED64;
    count.number_bytes += numbers_in(bytes, own) * (is_wide ? 8 : 4) * kListGrowth;
  } else if (sent != own || field->is_repeated() || field->real_containing_oneof() != nullptr) {
    // A field of the wrong type is kept as an unknown one, and a choice is made anew each time that it changes.
    ++count.items;
  }
}

// It returns false at the first damage, where the decoder will stop too.
bool count_fields(std::string_view body, CodedInputStream& input, const google::protobuf::Descriptor& type,
                  size_t depth, ItemCount& count) {
  count.is_too_deep = depth > kMostNesting;
  if (count.is_too_deep) return false;
  while (const uint32_t tag = input.ReadTag()) {
    const FieldDescriptor* field = type.FindFieldByNumber(WireFormat::GetTagFieldNumber(tag));
    const WireFormat::WireType sent = WireFormat::GetTagWireType(tag);
    if (field != nullptr && field->message_type() != nullptr && sent == WireFormat::WIRETYPE_LENGTH_DELIMITED) {
      const CodedInputStream::Limit outer = input.ReadLengthAndPushLimit();
      ++count.items;
      if (!count_fields(body, input, *field->message_type(), depth + 1, count)) return false;
      input.PopLimit(outer);
      continue;
    }
    const int start = input.CurrentPosition();
    const bool is_whole = WireFormat::SkipField(&input, tag);
    // The decoder reads a list to the body's end before it finds that the list is cut short.
    count_value(field, sent, body.substr(start, is_whole ? input.CurrentPosition() - start : body.size()), count);
    if (!is_whole) return false;
  }
  return true;
}

}  // namespace

Result<size_t> weigh_proto(std::string_view body, const google::protobuf::Descriptor& type) {
  if (body.size() <= kSafeBytes) return 0;
  CodedInputStream input{reinterpret_cast<const uint8_t*>(body.data()), static_cast<int>(body.size())};
  ItemCount count;
  count_fields(body, input, type, 0, count);
  if (count.number_bytes > kMostNumberBytes)
    return error(Code::kInvalidArgument, "the request's lists have too many numbers; split it");
  return bytes_of(count);
}

Result<size_t> weigh_json(std::string_view body) {
  if (body.size() <= kSafeBytes) return 0;
  size_t objects = 0;
  size_t values = 0;
  bool in_string = false;
  for (size_t at = 0; at < body.size(); ++at) {
    if (body[at] == '\\') {
      ++at;
    } else if (body[at] == '"') {
      in_string = !in_string;
      if (in_string) at += plain_letters_in(body.substr(at + 1));
    } else if (!in_string) {
      objects += body[at] == '{' ? 1 : 0;
      values += body[at] == ',' || body[at] == '[' ? 1 : 0;
    }
  }
  if (values > kMostJsonValues && objects <= kMostItems) {
    return error(Code::kInvalidArgument, "a request of {} values is over the limit of {}; split it", values,
                 kMostJsonValues);
  }
  return bytes_of({.items = objects, .number_bytes = values * kJsonValueBytes});
}

}  // namespace kestrel::net
