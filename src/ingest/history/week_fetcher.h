#pragma once

#include <map>

#include "ingest/history/week_keeper.h"
#include "store/store_client.h"

namespace kestrel::ingest {

// Gets a WeekKeeper its blobs. Live traffic does not wait long for them, so one that is slow goes on arriving between
// seals, and gets more time at each try. Belongs to its loop, and borrows the store.
class WeekFetcher {
 public:
  WeekFetcher(net::Loop& loop, store::StoreClient& store) : store_(store), scope_(loop) {}

  // Asks for what the keeper wants, and gives it all that has come within a few seconds. One call at a time.
  net::Task<> supply(WeekKeeper& keeper, const snapshot::pb::SealRequest& request);

 private:
  struct Fetch {
    bool is_under_way = false;
    Duration timeout{};
    std::optional<std::string> blob;
  };

  net::Task<> get(store::BlobHash hash);

  store::StoreClient& store_;
  std::map<store::BlobHash, Fetch> fetches_;
  net::Future<std::monostate> all_ended_;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
