// How gRPC writes what Connect also has: messages, time-outs and errors. Handlers see only Connect's forms.
#pragma once

#include "net/http.h"

namespace kestrel::net::grpc {

constexpr std::string_view kType = "application/grpc";
// A flag for compression, and the length.
constexpr size_t kPrefixBytes = 5;

// Connect's content type for a gRPC one, or nothing if `type` is not gRPC's.
std::optional<std::string_view> connect_type(std::string_view type);

std::string with_prefix(std::string_view message);
// Turns the body of a unary call into its one message, which may have been compressed with gzip or deflate if
// `may_be_compressed`. Fails with `invalid_argument` if the body is anything else or inflates beyond `max_bytes`.
Result<> unwrap(std::string& body, bool may_be_compressed, size_t max_bytes);

// Makes the same checks without inflating, and gives whether the message that follows the prefix is compressed.
Result<bool> read_prefix(std::string_view body, bool may_be_compressed);

// Reads a grpc-timeout, rounding up to milliseconds.
std::optional<uint64_t> timeout_ms(std::string_view field);
// The wait to ask of a refused call. gRPC waits that long before it tries even another node, so it must leave time.
std::chrono::milliseconds pushback(std::chrono::milliseconds advised, uint64_t timeout_ms);

// The trailers of a failed call, and back.
Headers trailers_of(const Error& error);
Error error_in_trailers(const Headers& trailers);

}  // namespace kestrel::net::grpc
