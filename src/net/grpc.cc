#include "net/grpc.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <utility>

#include "net/base64.h"
#include "net/grpc.pb.h"
#include "net/gzip.h"

namespace kestrel::net::grpc {
namespace {

constexpr std::string_view kTypeUrlPrefix = "type.googleapis.com/";
// Stock clients refuse trailers of over 8 KiB, and an escaped byte takes three.
constexpr size_t kLongestErrorMessage = 1024;

// gRPC's codes are in the order of Code, after 0 for success.
int number_of(Code code) { return static_cast<int>(code) + 1; }
Code code_numbered(uint64_t number) {
  return number >= 1 && std::cmp_less_equal(number, number_of(Code::kUnauthenticated)) ? static_cast<Code>(number - 1)
                                                                                       : Code::kUnknown;
}

size_t announced_length(std::string_view body) {
  size_t length = 0;
  for (const char byte : body.substr(1, kPrefixBytes - 1)) length = length << 8 | static_cast<uint8_t>(byte);
  return length;
}

std::string_view shortened(std::string_view text) {
  size_t length = std::min(text.size(), kLongestErrorMessage);
  while (length > 0 && length < text.size() && (text[length] & 0xC0) == 0x80) --length;  // Within a UTF-8 character.
  return text.substr(0, length);
}

std::string escaped(std::string_view text) {
  const auto is_plain = [](char c) { return c >= ' ' && c <= '~' && c != '%'; };
  std::string out;
  // A field may not end in a space.
  for (text = text.substr(0, text.find_last_not_of(' ') + 1); !text.empty();) {
    const size_t plain = std::ranges::find_if_not(text, is_plain) - text.begin();
    plain > 0 ? out += text.substr(0, plain) : out += fmt::format("%{:02X}", static_cast<uint8_t>(text[0]));
    text.remove_prefix(std::max<size_t>(plain, 1));
  }
  return out;
}

std::string unescaped(std::string_view text) {
  std::string out;
  while (!text.empty()) {
    uint8_t byte = 0;
    const bool is_escape =
        text.size() >= 3 && text[0] == '%' && std::from_chars(&text[1], &text[2] + 1, byte, 16).ptr == &text[2] + 1;
    out += is_escape ? static_cast<char>(byte) : text[0];
    text.remove_prefix(is_escape ? 3 : 1);
  }
  return out;
}

}  // namespace

std::optional<std::string_view> connect_type(std::string_view type) {
  if (!type.starts_with(kType)) return std::nullopt;
  const std::string_view codec = type.substr(kType.size(), type.find(';') - kType.size());
  if (codec.empty() || codec == "+proto") return kProtoType;
  return codec == "+json" ? std::optional{kJsonType} : std::nullopt;
}

std::string with_prefix(std::string_view message) {
  std::string body;
  body.reserve(kPrefixBytes + message.size());
  body += '\0';
  for (const int shift : {24, 16, 8, 0}) body += static_cast<char>(message.size() >> shift);
  body += message;
  return body;
}

Result<bool> read_prefix(std::string_view body, bool may_be_compressed) {
  if (body.size() < kPrefixBytes || announced_length(body) != body.size() - kPrefixBytes) {
    return error(Code::kInvalidArgument, "the body is not exactly one gRPC message");
  }
  const bool is_compressed = body[0] != 0;
  if (is_compressed && (body[0] != 1 || !may_be_compressed)) {
    return error(Code::kInvalidArgument, "the message is marked as compressed, but no grpc-encoding says how");
  }
  return is_compressed;
}

Result<> unwrap(std::string& body, bool may_be_compressed, size_t max_bytes) {
  const Result<bool> is_compressed = read_prefix(body, may_be_compressed);
  if (!is_compressed) return error_of(is_compressed);
  if (!*is_compressed) {
    body.erase(0, kPrefixBytes);
    return {};
  }
  return inflated(std::string_view{body}.substr(kPrefixBytes), max_bytes).map([&](std::string message) {
    body = std::move(message);
  });
}

std::optional<uint64_t> timeout_ms(std::string_view field) {
  constexpr std::string_view kUnits = "numSMH";
  constexpr std::array<double, kUnits.size()> kUnitsInMs{1e6, 1e3, 1, 1e-3, 1 / 60e3, 1 / 3600e3};
  constexpr size_t kLongestField = 9;
  if (field.empty() || field.size() > kLongestField) return std::nullopt;
  const size_t unit = kUnits.find(field.back());
  const std::optional<uint64_t> count = parse_unsigned(field.substr(0, field.size() - 1));
  if (!count || unit == std::string_view::npos) return std::nullopt;
  return static_cast<uint64_t>(std::ceil(static_cast<double>(*count) / kUnitsInMs[unit] - 1e-7));
}

std::chrono::milliseconds pushback(std::chrono::milliseconds advised, uint64_t timeout_ms) {
  constexpr uint64_t kWaitsInATimeout = 10;
  return std::min(advised, std::chrono::milliseconds{std::max<uint64_t>(timeout_ms / kWaitsInATimeout, 1)});
}

Headers trailers_of(const Error& error) {
  const std::string_view message = shortened(error.message);
  Headers trailers;
  trailers.add("grpc-status", std::to_string(number_of(error.code)));
  trailers.add("grpc-message", escaped(message));
  if (error.retry_after > 0ms) trailers.add("grpc-retry-pushback-ms", std::to_string(error.retry_after.count()));
  if (error.details.empty()) return trailers;
  pb::Status status;
  status.set_code(number_of(error.code));
  status.set_message(std::string{message});
  for (const auto& [type, value] : error.details) {
    pb::Status::Detail& detail = *status.add_details();
    detail.set_type_url(std::string{kTypeUrlPrefix} + type);
    detail.set_value(value);
  }
  const std::string padded = to_base64(status.SerializeAsString());
  trailers.add("grpc-status-details-bin", padded.substr(0, padded.find('=')));
  return trailers;
}

Error error_in_trailers(const Headers& trailers) {
  const auto field = [&](std::string_view name) { return trailers.find(name).value_or(""); };
  Error error{code_numbered(parse_unsigned(field("grpc-status")).value_or(0)), unescaped(field("grpc-message")),
              std::chrono::milliseconds{parse_unsigned(field("grpc-retry-pushback-ms")).value_or(0)}};
  pb::Status status;
  if (!status.ParseFromString(from_base64(std::string{field("grpc-status-details-bin")}).value_or(""))) return error;
  for (const pb::Status::Detail& detail : status.details()) {
    error.details.push_back({detail.type_url().substr(detail.type_url().rfind('/') + 1), detail.value()});
  }
  return error;
}

}  // namespace kestrel::net::grpc
