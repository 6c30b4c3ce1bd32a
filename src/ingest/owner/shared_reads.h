#pragma once

#include <vector>

#include "net/scope.h"
#include "store/store_client.h"

namespace kestrel::ingest {

// Gathers the reads of a node's regions into one call, since they all walk the same batches.
//
// Belongs to its loop, apart from the constructor. Borrows the store.
class SharedReads {
 public:
  // See store::StoreClient::read for `turn`.
  SharedReads(net::Loop& loop, store::StoreClient& store, size_t turn) : store_(store), turn_(turn), scope_(loop) {}

  // Is sent with the next call, within half a second.
  net::Future<Result<store::RegionRead>> read(store::Cursor cursor);
  // Brings that call forward.
  void hurry();

 private:
  using Waiter = net::Future<Result<store::RegionRead>>;

  void send_within(Duration delay);
  net::Task<> send(std::vector<store::Cursor> cursors, std::vector<Waiter> waiters);

  store::StoreClient& store_;
  const size_t turn_;
  std::vector<store::Cursor> cursors_;
  std::vector<Waiter> waiters_;
  std::optional<net::TimerId> next_call_;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
