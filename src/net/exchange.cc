#include "net/exchange.h"

#include <algorithm>

#include "net/item_limit.h"
#include "net/json.h"

namespace kestrel::net {
namespace {

Duration timeout_of(const Request& request) {
  constexpr uint64_t kDefaultMs = 60'000;
  constexpr uint64_t kLongestMs = 3'600'000;
  const auto asked_ms = parse_unsigned(request.headers.find("Connect-Timeout-Ms").value_or(""));
  return std::chrono::milliseconds{std::min(asked_ms.value_or(kDefaultMs), kLongestMs)};
}

}  // namespace

Exchange::Exchange(Loop& loop, Request request, std::shared_ptr<Session> session, Instant arrived,
                   Callback<void(Response)> deliver)
    : loop_(loop),
      request_(std::move(request)),
      session_(std::move(session)),
      arrived_(arrived),
      deadline_(arrived + timeout_of(request_)),
      deliver_(std::move(deliver)) {}

Exchange::~Exchange() {
  if (!answered_) fail({Code::kUnavailable, "the node gave the call up, as it does when it stops"});
}

void Exchange::respond(Response response) {
  if (!answered_.exchange(true)) deliver_(std::move(response));
}

Result<> Exchange::decode(google::protobuf::Message& message) {
  json_ = request_.has_type(kJsonType);
  if (limits_items_) {
    Result<> few = json_ ? check_json_items(request_.body) : check_proto_items(request_.body, *message.GetDescriptor());
    if (!few) return few;
  }
  if (json_) return from_json(request_.body, message);
  if (!message.ParseFromString(request_.body)) {
    return error(Code::kInvalidArgument, "the body is not a valid {}", message.GetTypeName());
  }
  return {};
}

void Exchange::respond(const google::protobuf::Message& message, Headers headers) {
  headers.add("Content-Type", json_ ? kJsonType : kProtoType);
  respond({.headers = std::move(headers), .body = json_ ? to_json(message) : message.SerializeAsString()});
}

}  // namespace kestrel::net
