#pragma once

#include <map>
#include <span>
#include <unordered_map>

#include "net/shared_fetches.h"
#include "store/manifest.h"
#include "store/replica/member_links.h"

namespace kestrel::store {

// The blobs that this node holds, a file each, and the fetching of those that it lacks.
class Blobs {
 public:
  Blobs(net::Scope& scope, Disk& disk, const MemberLinks& peers, const Budgets& budgets)
      : scope_(scope), disk_(disk), peers_(peers), budgets_(budgets) {}

  void load(const std::vector<Disk::File>& files);

  // True once it is synced, and this start has seen that its bytes match its name.
  bool has(BlobHash hash) const { return held_.contains(hash) && held_.at(hash).is_checked; }
  // The next three count unchecked files too.
  uint64_t size_of(BlobHash hash) const { return held_.contains(hash) ? held_.at(hash).bytes : 0; }
  uint64_t bytes() const { return bytes_; }
  std::vector<BlobHash> hashes() const;

  net::Task<Result<BlobHash>> put(std::string bytes);
  // While the caller keeps the bytes, get() and hold() take them from memory.
  void offer(BlobHash hash, const Bytes& bytes);
  // A file that turns out damaged is dropped, and so fetched again later.
  net::Task<Result<std::string>> get(BlobHash hash);
  // Checks the blob, or else fetches it, asking `first` first. Keeps it for at least the time of an unnamed one.
  net::Task<Result<>> hold(BlobHash hash, MemberId first = {});

  // Reads those again that it has not checked lately, slowly. One that fails no longer counts as held.
  net::Task<> scrub(std::vector<BlobHash> hashes);
  // Why writes have failed for some seconds on end. Empty if they have not.
  std::string failure() const;
  // After a failed write, finds out whether the disk works again.
  net::Task<> retry_writing();

  // Removes the blobs that are not named and have had their time.
  void trim(const std::vector<BlobHash>& named);

  // A blob that would leave less than this free is refused. It depends on how much room the logs take.
  uint64_t least_free_bytes() const;
  void note_probe_bytes(uint64_t bytes) { probe_bytes_ = bytes; }

 private:
  struct Held {
    uint64_t bytes = 0;
    Instant wanted;
    bool is_checked = false;
    Instant scrubbed = wanted;
  };
  struct Failing {
    Instant since;
    std::string cause;
  };

  bool renew(BlobHash hash);
  Bytes on_offer(BlobHash hash) const { return offered_.contains(hash) ? offered_.at(hash).lock() : nullptr; }
  net::Task<Result<>> store(BlobHash hash, Bytes bytes);
  net::Task<Result<>> write(BlobHash hash, Bytes bytes);
  net::Task<Result<>> write_file(std::string name, Bytes bytes);
  net::Task<Result<>> fetch(BlobHash hash, MemberId first);
  void remove(BlobHash hash);

  net::Scope& scope_;
  Disk& disk_;
  const MemberLinks& peers_;
  const Budgets& budgets_;
  std::unordered_map<BlobHash, Held> held_;
  std::map<BlobHash, Bytes::weak_type> offered_;
  uint64_t bytes_ = 0;
  uint64_t unsynced_bytes_ = 0;
  uint64_t probe_bytes_ = 0;
  std::optional<Failing> failing_;
  net::SharedFetches<BlobHash, Result<>> fetches_;
  net::SharedFetches<BlobHash, Result<>> writes_;
};

}  // namespace kestrel::store
