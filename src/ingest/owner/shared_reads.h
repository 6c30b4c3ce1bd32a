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
  enum class Calls : uint8_t { kOverlap, kInStep };

  // See store::StoreClient::read for `turn`.
  SharedReads(net::Loop& loop, store::StoreClient& store, size_t turn, Calls calls = Calls::kOverlap)
      : store_(store), turn_(turn), calls_(calls), scope_(loop) {}

  // Is sent with the next call, within half a second.
  net::Future<Result<store::RegionRead>> read(store::Cursor cursor);
  // Brings that call forward. With `kInStep`, it waits for the end of one that is under way, so that regions
  // which read one page after another fall into step and share the pages.
  void hurry();

 private:
  using Waiter = net::Future<Result<store::RegionRead>>;

  void send_within(Duration delay);
  net::Task<> send(std::vector<store::Cursor> cursors, std::vector<Waiter> waiters);

  store::StoreClient& store_;
  const size_t turn_;
  const Calls calls_;
  size_t calls_under_way_ = 0;
  std::vector<store::Cursor> cursors_;
  std::vector<Waiter> waiters_;
  std::optional<net::TimerId> next_call_;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
