#pragma once

#include <deque>
#include <map>

#include "simulation/world/checked_table.h"
#include "simulation/world/world.h"
#include "store/disk.h"

namespace kestrel::simulation {

// A Disk in memory, which outlives the programs that use it. What is under way when its program ends may or may not
// have reached it.
class FaultyDisk final : public store::Disk {
 public:
  // All that survives a restart. Change it only while the program is down.
  struct Contents {
    Table table;
    std::map<std::string, store::Bytes> files;
    // Reading the table fails until it is set aside.
    bool damaged = false;
    // The next opening reports that synced writes are missing.
    bool lost_writes = false;
    // Copying the files changes it, and a snapshot of the volume does not.
    uint64_t place = 1;
    int64_t placed_unix_ms = 0;
    // A volume that is made from a snapshot has another.
    uint64_t device = 1;
    // At first the contents stand for a whole machine, whose anchor vouches for them and goes back with them.
    std::optional<AnchorMark> mark;
  };

  // It lies on another volume, so replacing the contents leaves it alone.
  struct Anchor {
    std::optional<AnchorMark> written;
    // All that a power cut is sure to leave.
    std::optional<AnchorMark> synced;
    bool has_moved = false;
    bool shares_volume = false;
  };

  explicit FaultyDisk(World& world) : world_(world) {}

  // Call it whenever a program starts to use the disk.
  void attach(Machine& machine);
  Contents& contents() { return contents_; }
  // Empty, as at first, for a node with no anchor outside the contents. Change it only while the program is down.
  std::optional<Anchor>& anchor() { return anchor_; }
  // From now on the node has only what a plain `kestrel node` has: an anchor in memory, which a power cut erases.
  void use_default_anchor() { has_default_anchor_ = true; }

  void fail_next_write() { fails_next_write_ = true; }
  void set_full(bool full) { full_ = full; }
  void refuse_files(bool refuses) { refuses_files_ = refuses; }
  // Only files count against it.
  void set_capacity(uint64_t bytes) { capacity_ = bytes; }
  // From now on the table counts too, and no write succeeds while nothing is free.
  void count_table() { counts_table_ = true; }
  void stall(Duration duration);
  void set_sync_time(Duration most, Duration least = 50us) {
    most_sync_time_ = most;
    least_sync_time_ = least;
  }
  // Keeps the table in the real log too, whose writes and checkpoints then tear when the program ends. Contents that
  // are put in from outside are taken to be from a release with no log.
  void use_log(uint64_t seed) { log_seeds_.emplace(seed); }
  // A planted bug: writes are reported as synced, but those of the last second are lost when the program ends.
  void lie_about_syncs() { lies_ = true; }

  void open(bool afresh, Done<Opened> done) override;
  void discard_old_tables() override {}
  void write(std::vector<Change> changes, std::optional<AnchorMark> mark, Done<> done) override;
  void sync_anchor(Done<> done) override;
  void scan(std::string from, std::string until, size_t max_bytes, Done<std::vector<Row>> done) override;
  void purge() override;
  void write_file(std::string name, store::Bytes bytes, Done<> done) override;
  void read_file(std::string name, Done<std::string> done) override;
  void remove_file(std::string name) override;
  uint64_t free_bytes() const override;

 private:
  // Does `work` after the earlier work of the same queue, and reports to the program a little later.
  template <typename T, typename Work>
  void enqueue(Instant& queue_end, Done<T> done, Work work);
  void apply(const std::vector<Change>& changes);
  void open_log();

  World& world_;
  Machine* machine_ = nullptr;
  Contents contents_;
  std::optional<Anchor> anchor_;
  bool has_default_anchor_ = false;
  std::optional<AnchorMark> mark_in_memory_;
  uint64_t power_cuts_ = 0;
  Instant anchor_queue_end_;
  Instant table_queue_end_;
  Instant file_queue_end_;
  Duration least_sync_time_ = 50us;
  Duration most_sync_time_ = 3ms;
  bool fails_next_write_ = false;
  bool full_ = false;
  bool refuses_files_ = false;
  uint64_t capacity_ = uint64_t{1} << 40;
  bool counts_table_ = false;
  bool lies_ = false;
  std::optional<Random> log_seeds_;
  std::unique_ptr<CheckedTable> log_;
  // The write that is under way.
  std::optional<std::vector<Change>> unfinished_;
  std::deque<std::pair<Instant, Contents>> before_recent_writes_;
};

}  // namespace kestrel::simulation
