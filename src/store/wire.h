// The calls that a replica serves. Internal to the store.
#pragma once

#include "net/method.h"
#include "store/coverage.h"
#include "store/wire.pb.h"

namespace kestrel::store::wire {

using net::Access;
using net::Lane;
using net::Method;

// Between members. Each request and reply has a Header.
constexpr Method<pb::PushRequest, pb::PeerReply> kPush{"/kestrel.store.pb.Peer/Push"};
constexpr Method<pb::PullRequest, pb::PullReply> kPull{"/kestrel.store.pb.Peer/Pull", Access::kNode, Lane::kBulk};
constexpr Method<pb::ShareRequest, pb::ShareReply> kShare{"/kestrel.store.pb.Peer/Share", Access::kNode, Lane::kBulk};
constexpr Method<pb::HoldRequest, pb::PeerReply> kHold{"/kestrel.store.pb.Peer/Hold"};
constexpr Method<pb::ProposeRequest, pb::PeerReply> kPropose{"/kestrel.store.pb.Peer/Propose"};
constexpr Method<pb::CatchUpRequest, pb::PeerReply> kCatchUp{"/kestrel.store.pb.Peer/CatchUp"};

// From a node that is about to be salvaged: the receiver promises not to be.
constexpr Method<pb::Nothing, pb::Nothing> kGiveWay{"/kestrel.store.pb.Store/GiveWay"};
// From a node that is being salvaged: the page of a log after this place.
constexpr Method<pb::Receipt, pb::Page> kGetPage{"/kestrel.store.pb.Store/GetPage", Access::kNode, Lane::kBulk};

// From Clients.
constexpr Method<pb::ReadRequest, pb::ReadReply> kRead{"/kestrel.store.pb.Store/Read", Access::kNode, Lane::kBulk};
constexpr Method<pb::Blob, pb::BlobName> kPutBlob{"/kestrel.store.pb.Store/PutBlob"};
constexpr Method<pb::BlobName, pb::Blob> kGetBlob{"/kestrel.store.pb.Store/GetBlob", Access::kNode, Lane::kBulk};
constexpr Method<pb::Nothing, pb::AcceptedReply> kAccepted{"/kestrel.store.pb.Store/Accepted"};
constexpr Method<pb::Manifest, pb::Nothing> kCommit{"/kestrel.store.pb.Store/Commit"};
constexpr Method<pb::ManifestName, pb::Manifest> kCommitted{"/kestrel.store.pb.Store/Committed", Access::kAdmin};
constexpr Method<pb::Nothing, pb::ManifestNames> kCommittedIds{"/kestrel.store.pb.Store/CommittedIds", Access::kAdmin};
// Hello, for which only the nodes of the caller's own cluster will do.
constexpr Method<pb::Nothing, pb::HelloReply> kRollCall{"/kestrel.store.pb.Store/RollCall", Access::kAdmin};

// From operators.
constexpr Method<pb::Nothing, pb::HelloReply> kHello{"/kestrel.store.pb.Store/Hello", Access::kAdmin};
constexpr Method<pb::InitRequest, pb::Nothing> kInit{"/kestrel.store.pb.Store/Init", Access::kAdmin};
constexpr Method<pb::Members, pb::Nothing> kChangeMembers{"/kestrel.store.pb.Store/ChangeMembers", Access::kAdmin};
constexpr Method<pb::Nothing, pb::Nothing> kSalvage{"/kestrel.store.pb.Store/Salvage", Access::kAdmin};

inline Position position_in(const pb::Position& stored) { return {stored.epoch(), stored.index()}; }

inline void save(Position position, pb::Position& stored) {
  stored.set_epoch(position.epoch);
  stored.set_index(position.index);
}

inline Receipt receipt_in(const pb::Receipt& stored) {
  return {MemberId{stored.writer()}, {stored.epoch(), stored.index()}};
}

inline void save(const Receipt& receipt, pb::Receipt& stored) {
  stored.set_writer(receipt.writer.value);
  stored.set_epoch(receipt.position.epoch);
  stored.set_index(receipt.position.index);
}

inline Gap gap_in(const pb::Loss& stored) {
  return {position_in(stored.before()), position_in(stored.after()), MemberId{stored.writer()}};
}

inline void save(const Gap& loss, pb::Loss& stored) {
  stored.set_writer(loss.writer.value);
  save(loss.after, *stored.mutable_after());
  save(loss.before, *stored.mutable_before());
}

}  // namespace kestrel::store::wire
