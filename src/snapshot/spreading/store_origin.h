#pragma once

#include "snapshot/format.h"
#include "snapshot/spreading/relay.h"
#include "store/store_client.h"

namespace kestrel::snapshot {

// Fetches from the majority store, which it borrows. The store keeps no ages, so they are unknown.
class StoreOrigin : public Origin {
 public:
  explicit StoreOrigin(store::StoreClient& store) : store_(store) {}

  net::Task<Result<Snapshot>> snapshot(SnapshotId id) override {
    const Result<store::ManifestPtr> stored = co_await store_.committed(id);
    if (!stored) co_return error_of(stored);
    co_return from_stored(**stored).map([](pb::Manifest manifest) {
      IdVector<RegionId, Freshness> unknown(manifest.seals_size());
      return Snapshot{std::move(manifest), std::move(unknown)};
    });
  }

  net::Task<Result<pb::SnapshotIds>> ids() override {
    const Result<store::KeptIds> kept = co_await store_.committed_ids();
    if (!kept) co_return error_of(kept);
    pb::SnapshotIds reply;
    reply.mutable_ids()->Add(kept->ids.begin(), kept->ids.end());
    reply.set_may_lack_some(kept->may_lack_some);
    co_return reply;
  }

  net::Task<Result<std::string>> blob(pb::GetBlobRequest request) override { return store_.get_blob(request.hash()); }

 private:
  store::StoreClient& store_;
};

}  // namespace kestrel::snapshot
