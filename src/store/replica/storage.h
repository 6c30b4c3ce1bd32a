#pragma once

#include <array>
#include <deque>
#include <functional>

#include "net/scope.h"
#include "store/disk.h"

namespace kestrel::store {

// The first byte of every key in the table.
namespace keys {
constexpr char kRoster = 'N';
constexpr char kSequence = 'S';
constexpr char kLogBounds = 'B';
constexpr char kEntry = Disk::kBulkPrefix;
constexpr char kPutByBounds = 'P';
constexpr char kManifest = 'M';
constexpr char kLeftBehind = 'X';
constexpr char kReadByLeftBehind = 'Y';

// The kind and then each number as eight bytes, big-endian, so that keys sort as their numbers do.
std::string make(char kind, std::initializer_list<uint64_t> numbers = {});
uint64_t number_in(std::string_view key, size_t index);
// Above every key that starts with `prefix`.
std::string after_all(const std::string& prefix);
// The lowest key above `key`.
inline std::string after(const std::string& key) { return key + '\0'; }
}  // namespace keys

// The table, as the rest of a replica uses it. Changes made soon after a write began go together into the next one,
// so one sync serves many. After the first failure nothing here finishes any more: no caller has to handle it, and
// none can act on a write that may be lost.
class Storage {
 public:
  using Rows = std::vector<Disk::Row>;

  Storage(net::Scope& scope, Disk& disk, std::function<void(const Error&)> on_failure);

  net::Task<Disk::Opened> open(bool afresh);
  net::Future<Rows> scan(std::string from, std::string until, size_t max_bytes);
  net::Future<Rows> scan_all(char kind);
  void fail(const Error& cause);

  // Changes made in one turn of the loop are atomic.
  void put(std::string key, Bytes value);
  void put(std::string key, std::string value);
  void erase(std::string from, std::string until);
  // For what vouches for nothing. It leaves the sequence alone.
  void put_hint(std::string key, std::string value);

  // Runs `work` once every change so far is synced, which may be at once. So are their marks, in an anchor on
  // another disk that neither fails nor stalls.
  void after_sync(Callback<void()> work);
  net::Future<std::monostate> synced();

  // Counts the synced writes over the life of the disk. An old copy of the disk has a lower one.
  uint64_t sequence() const { return sequence_; }
  // Until then no write counts, or those that a start makes as it loads would pass for the last that an old disk lacks.
  // From then on, each write that counts leaves this mark in the anchor, with its sequence. The mark's epoch must be
  // stored in the same turn of the loop.
  void resume_sequence(const AnchorMark& start) { mark_ = start; }
  // Ends once the anchor has synced the marks of all finished writes, or has failed to.
  net::Future<Result<>> sync_anchor();
  // So much is waiting for the disk that no more probes should be taken.
  bool is_congested() const;
  uint64_t unwritten_bytes() const { return next_.bytes + (writing_ ? writing_->bytes : 0); }
  // For how long a write has been under way.
  Duration busy_for() const;
  // The median of the last few writes.
  Duration usual_sync_time() const;
  // A write has been under way for so long that the disk must be taken to have failed, until it ends.
  bool hangs() const;

 private:
  struct Group {
    std::vector<Disk::Change> changes;
    std::vector<Callback<void()>> waiters;
    uint64_t bytes = 0;
    bool advances_sequence = false;
  };

  void add(Disk::Change change);
  void schedule_write();
  void write_next();
  void on_written(const Result<>& result);
  void finish_write();

  // A callback for the disk that passes on only success.
  template <typename T>
  Disk::Done<T> deliver_to(net::Future<T> future) {
    return scope_.guard([this, future](Result<T> result) {
      if (!result) fail(result.error());
      if (!failed_) future.set(std::move(*result));
    });
  }

  net::Scope& scope_;
  Disk& disk_;
  std::function<void(const Error&)> on_failure_;
  bool failed_ = false;
  uint64_t sequence_ = 0;
  std::optional<AnchorMark> mark_;
  bool anchor_can_vouch_ = false;
  bool is_anchor_prompt_ = true;
  // The last sequence for which the wait for the anchor has ended.
  uint64_t anchored_through_ = 0;
  std::optional<Group> writing_;
  Group next_;
  Instant last_write_;
  std::array<Duration, 5> sync_times_{};
  size_t syncs_ = 0;
  Duration sync_interval_{0};
};

}  // namespace kestrel::store
