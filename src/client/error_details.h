// The messages that an error carries for programs.
#pragma once

#include <algorithm>
#include <optional>

#include "base/error.h"
#include "base/ids.h"
#include "client/routing.pb.h"
#include "kestrel/v1/kestrel.pb.h"

namespace kestrel::client {

template <typename Message>
std::optional<Message> detail_of(const Error& error) {
  Message message;
  const auto found = std::ranges::find(error.details, message.GetTypeName(), &Error::Detail::type);
  if (found == error.details.end() || !message.ParseFromString(found->value)) return std::nullopt;
  return message;
}

// Takes the place of any detail of its type.
template <typename Message>
void set_detail(Error& error, const Message& message) {
  std::erase_if(error.details, [&](const Error::Detail& detail) { return detail.type == message.GetTypeName(); });
  error.details.push_back({message.GetTypeName(), message.SerializeAsString()});
}

using Reason = pb::Refusal::Reason;

inline Error with_reason(Reason reason, Error error) {
  pb::Refusal refusal;
  refusal.set_reason(reason);
  set_detail(error, refusal);
  return error;
}

inline Reason reason_of(const Error& error) {
  return error.details.empty() ? pb::Refusal::REASON_UNSPECIFIED
                               : detail_of<pb::Refusal>(error).value_or(pb::Refusal{}).reason();
}

// What a call with `refuse_degraded` gets in place of an answer that cites this snapshot.
inline Error refusal_of_degraded(const v1::Snapshot& snapshot) {
  return with_reason(pb::Refusal::WOULD_BE_DEGRADED,
                     {Code::kUnavailable, "the answer would be degraded: " + snapshot.degraded_reason()});
}

// The snapshot of an answer, which "no route" is too. Any other error has none.
template <typename Response>
std::optional<SnapshotId> snapshot_id_of(const Result<Response>& reply) {
  if (reply) return reply->snapshot().id();
  const std::optional<v1::Snapshot> snapshot = detail_of<v1::Snapshot>(reply.error());
  return snapshot ? std::optional{snapshot->id()} : std::nullopt;
}
inline std::optional<SnapshotId> snapshot_id_of(const Result<v1::BatchResponse>& reply) {
  return reply ? std::optional{reply->snapshot_id()} : std::nullopt;
}

}  // namespace kestrel::client
