// The calls by which snapshots are made and spread.
#pragma once

#include "net/method.h"
#include "snapshot/bulletin.pb.h"

namespace kestrel::snapshot {

// Every node serves these four, and admins' tools may call them.
constexpr net::Method<pb::NewsRequest, pb::News> kWatch{"/kestrel.snapshot.pb.Snapshots/Watch", net::Access::kAdmin};
constexpr net::Method<pb::GetSnapshotRequest, pb::SnapshotReply> kGetSnapshot{
    "/kestrel.snapshot.pb.Snapshots/GetSnapshot", net::Access::kAdmin};
constexpr net::Method<pb::Empty, pb::SnapshotIds> kListSnapshots{"/kestrel.snapshot.pb.Snapshots/ListSnapshots",
                                                                 net::Access::kAdmin};
constexpr net::Method<pb::GetBlobRequest, pb::GetBlobReply> kGetBlob{"/kestrel.snapshot.pb.Snapshots/GetBlob",
                                                                     net::Access::kAdmin, net::Lane::kBulk};

// Any node passes it on to an ingest node. The reply means that the order is durable.
constexpr net::Method<pb::OrderMapRequest, pb::Empty> kOrderMap{"/kestrel.snapshot.pb.Snapshots/OrderMap",
                                                                net::Access::kAdmin};

constexpr net::Method<pb::SealRequest, pb::SealReply> kSeal{"/kestrel.snapshot.pb.Snapshots/Seal"};
// The owner's last seal again, with the request's overrides. Releases up to 0.7.0 do not serve it.
constexpr net::Method<pb::SealRequest, pb::SealReply> kReseal{"/kestrel.snapshot.pb.Snapshots/Reseal"};
// Even a busy node answers this soon if the call needs none of its workers.
constexpr Duration kInReachWithin = 3s;
constexpr net::Method<pb::Empty, pb::GetTimeReply> kGetTime{"/kestrel.snapshot.pb.Snapshots/GetTime"};

}  // namespace kestrel::snapshot
