#pragma once

#include "net/method.h"
#include "snapshot/snapshot.pb.h"
#include "snapshot/week.pb.h"

namespace kestrel::snapshot {

// `history import` stores a week's blobs, and then offers it. Any node passes both on, and both may be repeated.
constexpr net::Method<pb::PutWeekBlobRequest, pb::Empty> kPutWeekBlob{"/kestrel.snapshot.pb.History/PutBlob",
                                                                      net::Access::kAdmin, net::Lane::kBulk};
constexpr net::Method<pb::WeekOffer, pb::Empty> kOfferWeek{"/kestrel.snapshot.pb.History/Offer", net::Access::kAdmin};

}  // namespace kestrel::snapshot
