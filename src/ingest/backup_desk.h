#pragma once

#include <deque>

#include "ingest/orders.h"
#include "map/library.h"
#include "snapshot/archive/backup.h"

namespace kestrel::ingest {

// Gives out backups, and takes the one that a cluster begins with.
//
// A cluster's id says whether it was made for a restore. Such a cluster makes no snapshot until its leader has the
// backup, so no answer can lack a closure. Its blobs are stored as they arrive. The rest is kept only in memory, so it
// is sent again to a node that restarts.
//
// Belongs to its loop, apart from the constructor. Borrows its arguments.
class BackupDesk {
 public:
  BackupDesk(net::Loop& loop, net::Router& router, const map::Library& maps, const store::Replica& replica,
             store::StoreClient& store, const snapshot::Calendar& calendar, const snapshot::Bulletin& bulletin,
             OrderBook& book);

  // Enters the backup if this is the first manifest of a restored cluster, and else does nothing.
  Result<> restore_into(snapshot::pb::Manifest& manifest) const;

 private:
  // A backup, as far as it has come.
  struct Arrival {
    uint64_t cluster = 0;
    snapshot::BackupReader reader;
    std::deque<std::string> unstored;
    uint64_t unstored_bytes = 0;
    uint64_t blobs_stored = 0;
    // Why the last try to store a blob failed, if it did.
    Result<> storing;
    std::optional<snapshot::pb::Backup> whole;
  };

  net::Task<> answer(net::Call<snapshot::pb::Empty, snapshot::pb::Backup> call);
  net::Task<Result<snapshot::pb::Backup>> take();
  net::Task<> answer_restore(net::Call<snapshot::pb::RestoreRequest, snapshot::pb::RestoreReply> call);
  Result<snapshot::pb::RestoreReply> receive(const snapshot::pb::RestoreRequest& request, bool has_begun);
  Result<> take_part(const snapshot::pb::RestoreRequest& request);
  net::Task<> store_blobs(std::shared_ptr<Arrival> arrival);

  const map::Library& maps_;
  const store::Replica& replica_;
  store::StoreClient& store_;
  const snapshot::Calendar& calendar_;
  const snapshot::Bulletin& bulletin_;
  OrderBook& book_;
  std::shared_ptr<Arrival> arrival_;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
