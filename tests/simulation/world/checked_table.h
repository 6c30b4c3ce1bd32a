#pragma once

#include <map>
#include <memory>

#include "store/disk.h"

namespace kestrel::simulation {

using Table = std::map<std::string, store::Bytes>;

void apply_changes(const std::vector<store::Disk::Change>& changes, Table& table);
std::vector<store::Disk::Row> scan_table(const Table& table, const std::string& from, const std::string& until,
                                         size_t max_bytes);

// The real LoggedTable, on a medium in memory whose power can be cut at any step. It stops the program if the table
// ever differs from a plain map that got the same writes.
class CheckedTable {
 public:
  // Starts with these rows as a release with no log left them.
  CheckedTable(const Table& rows, uint64_t seed);
  ~CheckedTable();

  const Table& rows() const;

  // After a kill or a power cut, perhaps during a checkpoint, and after some openings that were cut off too.
  void open();
  void write(const std::vector<store::Disk::Change>& changes);
  // The write stops at some step. The next opening finds all of it or none.
  void break_off(const std::vector<store::Disk::Change>& changes);
  void check_scan(const std::string& from, const std::string& until, size_t max_bytes);
  void purge();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace kestrel::simulation
