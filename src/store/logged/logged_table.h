// A Disk's table, kept as a plain log.
//
// A write is one record at the end of the newest *segment*, and one sync. Bulk values are never moved: an index in
// memory says where they lie. Every few seconds a *checkpoint* starts a new segment, and gives the medium's rows, in
// one write, the small rows that have changed and the index. A segment is deleted once a checkpoint has no row in it.
//
// An opening replays the segments since the checkpoint. A record that is not sound ends its segment. That was a torn
// write, unless a later record or the mark, which follows each sync, shows that it had been synced.
#pragma once

#include <atomic>
#include <mutex>
#include <shared_mutex>

#include "store/logged/bulk_index.h"

namespace kestrel::store::logged {

// One opening. Its calls block, and mean what those of Disk do. After open(), any threads may make them. No write waits
// for a checkpoint's syncs. Borrows the medium.
class LoggedTable {
 public:
  using Rows = std::vector<Disk::Row>;

  // A new table takes `salt`, which must differ from that of any earlier one on this disk.
  LoggedTable(Medium& medium, uint64_t salt) : medium_(medium), end_{.salt = salt} {}

  // Fails with `failed_precondition`, and changes nothing, if the format is a later release's.
  Result<> open();
  // It is said again at each opening, until the next write.
  bool lost_writes() const { return lost_writes_; }
  // It rises when an opening finds that the segments are copies, even ones that were written over the originals.
  uint64_t times_copied() const { return times_copied_; }

  // After a write or a checkpoint has failed, all writes do.
  Result<> write(const std::vector<Disk::Change>& changes);
  Result<Rows> scan(const std::string& from, const std::string& until, size_t max_bytes);
  void purge();

 private:
  Result<> check_format();
  Result<> load_checkpoint();
  Result<> look_for_copies(uint64_t stored_place);
  Result<> replay();
  // False if its records do not follow those so far.
  Result<bool> replay(SegmentNumber segment);
  void apply(Record& record);

  Result<> checkpoint();
  Result<> remove_segments_before(SegmentNumber first_replayed);
  std::vector<Disk::Change> take_unsaved();
  Result<> look_for_old_bulk();
  Result<> note_outcome(Result<> outcome);

  Result<Rows> scan_rows(const std::string& from, const std::string& until, size_t max_bytes);
  Result<Rows> scan_log(const std::string& from, const std::string& until, size_t max_bytes);

  Medium& medium_;
  // Releases up to 0.8.0 kept bulk rows among the medium's, where they stay until they are erased.
  std::atomic<bool> has_old_bulk_{false};
  std::atomic<bool> lost_writes_{false};
  uint64_t times_copied_ = 0;

  // The mutexes are taken in this order.
  std::mutex rows_mutex_;
  uint64_t purges_ = 0;
  bool has_checkpoint_ = false;

  std::mutex write_mutex_;
  Place end_;
  uint64_t sequence_ = 0;
  Result<> outcome_;

  // Keeps segments from being removed.
  std::shared_mutex read_mutex_;

  std::mutex memory_mutex_;
  BulkIndex index_;
  bool has_news_ = true;
  // What the medium's rows lack. The erasures come first.
  std::vector<Disk::Change> unsaved_erasures_;
  std::map<std::string, Bytes> unsaved_rows_;
};

}  // namespace kestrel::store::logged
