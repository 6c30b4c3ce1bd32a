#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/anchor.h"
#include "base/callback.h"
#include "base/error.h"

namespace kestrel::store {

// Bytes that are shared instead of copied.
using Bytes = std::shared_ptr<const std::string>;

// What a replica needs from storage: a sorted table with atomic synced writes, and whole files. Belongs to one loop,
// where every `done` runs, never from within the call that took it.
//
// Damage is reported as `data_loss`, never as absence. After any error from the table, only open() may follow.
class Disk {
 public:
  template <typename T = void>
  using Done = Callback<void(Result<T>)>;

  // An old table cannot be opened, so this gets the bytes from each place where a bulk key may start, on any thread.
  using IsNeeded = std::function<bool(std::string_view)>;

  // Keys start with a letter other than F. Those that start with this hold large values, which are written and erased
  // in order and not kept for long.
  static constexpr char kBulkPrefix = 'L';

  // Sets `key`, or if there is no value erases the keys in [key, until).
  struct Change {
    std::string key;
    Bytes value;
    std::string until;
  };
  struct Row {
    std::string key;
    std::string value;
  };
  struct File {
    std::string name;
    uint64_t bytes = 0;
  };
  struct Opened {
    // Writes that were once reported as synced are missing.
    bool lost_writes = false;
    // Changes when the table's files are copied, and else never. A volume's snapshot keeps it.
    uint64_t place = 0;
    // When the table was made, or last copied. 0 if the file system does not say.
    int64_t placed_unix_ms = 0;
    std::vector<File> files;
    bool lacks_journal = false;
    bool is_in_memory = false;
    // As in base/file_system.h.
    uint64_t device = 0;
    // The one that the operator has named, if any.
    std::optional<AnchorFacts> anchor;
    // The one in memory, unless that cannot be had.
    std::optional<AnchorFacts> anchor_in_memory;
  };

  virtual ~Disk() = default;

  // Opens the disk, or opens it again after finishing or dropping what was under way. Everything that can then be
  // read is synced. With `afresh`, the table is first moved aside, and starts empty.
  virtual void open(bool afresh, Done<Opened> done) = 0;
  // Frees the space of whatever open() has moved aside.
  virtual void discard_old_tables() = 0;
  // Deletes, in the background, each file of those tables' bulk rows in which no key is needed.
  virtual void sift_old_tables(IsNeeded /*is_needed*/) {}
  // Replaces the table's note, which is moved aside with it and can be read however damaged the table is. It may be
  // lost.
  virtual void leave_note(std::string /*note*/) {}
  // Sifts each old table that has a note by what `read_note` makes of that, on any thread.
  virtual void sift_by_notes(std::function<IsNeeded(const std::string&)> /*read_note*/) {}

  // Applies all of the changes or none, and syncs them. Writes take effect and finish in the order of the calls.
  // After a write that succeeded, and before `done`, the anchors get the mark.
  virtual void write(std::vector<Change> changes, std::optional<AnchorMark> mark, Done<> done) = 0;
  // Syncs the marks of all finished writes. Neither a delay nor a failure here concerns the table.
  virtual void sync_anchor(Done<> done) = 0;
  // The rows in [from, until), up to and including the one that passes `max_bytes`. Sees every finished write.
  // Here and in a Change, both ends of a range have the bulk prefix or neither has.
  virtual void scan(std::string from, std::string until, size_t max_bytes, Done<std::vector<Row>> done) = 0;

  // Takes the bytes of erased bulk rows out of every file, in the background. A row's bytes may outlast it until all
  // that were written between the same two calls are erased too.
  virtual void purge() {}

  // Files never hold up the table. Writing and removing one name take effect in the order of the calls.
  virtual void write_file(std::string name, Bytes bytes, Done<> done) = 0;
  virtual void read_file(std::string name, Done<std::string> done) = 0;
  // Has later reads of the file come from the disk itself.
  virtual void uncache_file(std::string /*name*/) {}
  virtual void remove_file(std::string name) = 0;

  virtual uint64_t free_bytes() const = 0;
};

}  // namespace kestrel::store
