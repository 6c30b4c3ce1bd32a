// The messages that an error carries for programs.
#pragma once

#include <algorithm>
#include <optional>

#include "base/error.h"
#include "base/ids.h"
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
