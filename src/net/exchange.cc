#include "net/exchange.h"

#include <algorithm>

#include "net/callers.h"
#include "net/item_limit.h"
#include "net/json.h"
#include "net/mishaps.h"
#include "net/unknown_fields.h"

namespace kestrel::net {
namespace {

// Nothing if the header is malformed.
std::optional<Duration> timeout_of(const Request& request) {
  constexpr uint64_t kDefaultMs = 60'000;
  constexpr uint64_t kLongestMs = 3'600'000;
  const std::optional<std::string_view> header = request.headers.find(kTimeoutHeader);
  const std::optional<uint64_t> asked_ms = header ? parse_unsigned(*header) : kDefaultMs;
  if (!asked_ms) return std::nullopt;
  return std::chrono::milliseconds{std::min(*asked_ms, kLongestMs)};
}

void watch(Loop& loop, std::shared_ptr<Session> session, uint64_t call, std::weak_ptr<std::atomic<bool>> flag) {
  constexpr Duration kWatchPeriod = 50ms;
  loop.after(kWatchPeriod, [&loop, session = std::move(session), call, flag = std::move(flag)]() mutable {
    const auto has_gone = flag.lock();
    if (!has_gone) return;
    *has_gone = session->presence_of(call, true) == Presence::kGone;
    if (!*has_gone) watch(loop, std::move(session), call, std::move(flag));
  });
}

}  // namespace

Exchange::Exchange(Loop& loop, Request request, std::shared_ptr<Session> session, Instant arrived,
                   Callback<void(Response)> deliver, uint64_t call)
    : loop_(loop),
      request_(std::move(request)),
      session_(std::move(session)),
      call_(call),
      arrived_(arrived),
      timeout_(timeout_of(request_)),
      caller_(&Caller::unnamed()),
      deliver_(std::move(deliver)) {}

Exchange::~Exchange() {
  if (!answered_) fail(broken_off("the node gave the call up, as it does when it stops"));
}

Result<> Exchange::check_timeout() const {
  if (timeout_) return {};
  return error(Code::kInvalidArgument, "{} is '{}'; send a whole number of milliseconds", kTimeoutHeader,
               request_.headers.find(kTimeoutHeader)->substr(0, 40));
}

void Exchange::respond(Response response) {
  if (answered_.exchange(true)) return;
  response.waited = waited_;
  response.passed_on_after = passed_on_after_;
  deliver_(std::move(response));
}

void Exchange::confirm_caller(Confirmed done) {
  loop_.post([ask = std::exchange(ask_caller_, nullptr), done = std::move(done)]() mutable {
    ask ? ask(std::move(done)) : done(Result<>{});
  });
}

std::shared_ptr<const std::atomic<bool>> Exchange::watch_caller() const {
  auto has_gone = std::make_shared<std::atomic<bool>>(false);
  watch(loop_, session_, call_, has_gone);
  return has_gone;
}

Result<> Exchange::charge_decoded(size_t bytes) {
  if (!decoded_ || decoded_->try_set(bytes)) return {};
  return tl::unexpected{Error{Code::kResourceExhausted, "the node is working on too many large requests at once", 1s}};
}

Result<> Exchange::decode(google::protobuf::Message& message, QuickParser quick) {
  const google::protobuf::Arena* const arena = message.GetArena();
  return parse(message, quick).and_then([&] { return charge_decoded(arena != nullptr ? arena->SpaceAllocated() : 0); });
}

Result<> Exchange::parse(google::protobuf::Message& message, QuickParser quick) {
  json_ = request_.has_type(kJsonType);
  if (is_strict_) {
    const Result<> has_room = (json_ ? weigh_json(request_.body) : weigh_proto(request_.body, *message.GetDescriptor()))
                                  .and_then([this](size_t bytes) { return charge_decoded(bytes); });
    if (!has_room) return has_room;
  }
  if (json_)
    return from_json(request_.body, message, UnknownFields::kRefuse, quick, is_strict_ ? Items::kLimited : Items::kAny);
  if (quick != nullptr && quick(request_.body, message)) return {};
  if (!message.ParseFromString(request_.body)) {
    return error(Code::kInvalidArgument, "the body is not a valid {}", message.GetTypeName());
  }
  return is_strict_ ? check_all_fields_known(message, request_.body) : Result<>{};
}

void Exchange::respond(const google::protobuf::Message& message, Headers headers) {
  headers.add("Content-Type", json_ ? kJsonType : kProtoType);
  respond({.headers = std::move(headers), .body = json_ ? to_json(message) : message.SerializeAsString()});
}

}  // namespace kestrel::net
