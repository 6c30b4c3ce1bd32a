#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "ingest/owner/shared_reads.h"
#include "snapshot/snapshot.pb.h"

namespace kestrel::ingest {

// Regions that are behind read as fast as they can, mostly from the disk. They have calls of their own, so that the
// others neither wait for them nor are hurried into small, costly reads. A replay or a lasting backlog is read from
// other ingest nodes, too, as it can fill one's link. All else is read in the node's own zone.
struct ReadLanes {
  using enum SharedReads::Calls;

  ReadLanes(net::Loop& loop, store::StoreClient& store)
      : live(loop, store, 0),
        briefly_behind(loop, store, 0, kInStep),
        behind{{{loop, store, 1, kInStep}, {loop, store, 2, kInStep}}} {}

  SharedReads live;
  SharedReads briefly_behind;
  std::array<SharedReads, 2> behind;
};

// A start for a reader that goes on where a tracker's reads ended, and can do without no batch after that.
snapshot::pb::Seal start_after(const store::Coverage& taken, const snapshot::pb::Seal& last);

// Reads one region's probes, from where a seal says to replay, into a queue.
//
// Belongs to its loop. Borrows the lanes.
class RegionReader {
 public:
  RegionReader(net::Loop& loop, ReadLanes& lanes, RegionId region, const snapshot::pb::Seal& start);

  // Which parts of the batches are the region's, from the next read on.
  void select(const store::pb::Selection& selection) { selection_ = selection; }
  // Adds one read to the queue, or none if the store does not answer. Fails if probes since the checkpoint of `start`
  // have been trimmed, after which it is of no use. Only the first read may pass over some that `start` itself covers.
  net::Task<Result<>> read(bool urgent);
  // Returns whether the first read passed over trimmed probes in that way.
  bool has_gap() const { return has_gap_; }
  // Whether there is more to read at once, and room for it. The queue is short, unless it may have so many bytes.
  bool can_read_ahead(size_t room_bytes = 0) const;
  // Returns the batches that `start` covers.
  const store::Coverage& sealed() const { return sealed_; }
  bool has_reads() const { return !queue_.empty(); }
  // About that many fixes at most, from the start of the queue. The last says that there is more if any stay behind.
  std::vector<store::RegionRead> take_reads(size_t most_fixes);

  // Since when every read has left more to read, or every taking has left some in the queue.
  std::optional<Instant> behind_since() const { return behind_since_ ? behind_since_ : left_over_since_; }
  // Probes that are stored, and not yet taken from the queue.
  uint64_t backlog() const;

 private:
  ReadLanes& lanes_;
  const RegionId region_;
  const store::Coverage sealed_;
  const Instant started_;
  // What the owner can do without.
  store::Coverage dispensable_;
  bool is_first_read_ = true;
  bool has_gap_ = false;
  store::Coverage cursor_;
  store::pb::Selection selection_;
  std::deque<store::RegionRead> queue_;
  size_t queued_bytes_ = 0;
  uint64_t unread_bytes_ = 0;
  Instant last_read_;
  std::optional<Instant> behind_since_;
  std::optional<Instant> left_over_since_;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
