// What an operator does to the set of ingest nodes. From a thread that is no loop's, use LoopThread and `wait_for`.
#pragma once

#include <future>
#include <string>
#include <vector>

#include "net/scope.h"
#include "store/origin.h"

namespace kestrel::store {

// Makes a cluster of the ingest nodes at `urls`, which must all be up within `timeout`, and waits until they count.
// Gives false, and changes nothing, if any of them already holds a cluster's data; so it is safe to repeat.
// A cluster that is to begin with a backup has part of its hash in its id, and this fails if theirs has not.
// Unless it `accepts_unsafe_disks`, it makes no cluster on a disk from which a power cut can take synced writes.
net::Task<Result<bool>> init(net::Scope& scope, std::vector<std::string> urls, Duration timeout,
                             std::optional<uint64_t> backup_hash = {}, bool accepts_unsafe_disks = true);

// Makes `members` the ingest nodes, under load, through any of the present ones at `urls`. It needs a majority of the
// old and of the new, and every added node. If it is interrupted, run it again. The timeout starts again
// for as long as they have fewer blobs left to copy. It refuses the same disks as init().
net::Task<Result<>> change_members(net::Scope& scope, std::vector<std::string> urls, std::vector<std::string> members,
                                   Duration timeout, bool accepts_unsafe_disks = true);

struct MemberState {
  std::string url;
  // "voter", or during a change "learner", "joining" or "leaving".
  std::string role;
  bool counts = false;
  std::string state;
  uint64_t blobs_to_copy = 0;
};

// The ingest nodes as the ones at `urls` know them, each with what it says of itself.
net::Task<Result<std::vector<MemberState>>> list_members(net::Scope& scope, std::vector<std::string> urls);

// The last resort when a majority of the disks is gone for good: makes the node at `url` the only ingest node, with
// whatever it holds. Batches and snapshots that only the others held are lost. Refused while it hears a majority,
// or a node with later snapshots. Returns once the node counts.
//
// If a majority is up, but stopped for snapshots that it has lost, this gives those up and keeps the members.
net::Task<Result<>> salvage(net::Scope& scope, std::string url);

// Blocks until the task has run on the scope's loop:
//
//   net::LoopThread thread{"init", credentials};
//   net::Scope scope{thread.loop()};
//   const Result<bool> made = wait_for(scope, init(scope, urls, 30s));
//   thread.stop();
template <typename T>
T wait_for(net::Scope& scope, net::Task<T> task) {
  std::promise<T> result;
  std::future<T> awaited = result.get_future();
  const auto run = [](net::Task<T> work, std::promise<T> done) -> net::Task<> { done.set_value(co_await work); };
  scope.spawn(run(std::move(task), std::move(result)));
  return awaited.get();
}

}  // namespace kestrel::store
