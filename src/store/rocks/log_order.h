#pragma once

#include <rocksdb/wal_filter.h>

#include <cstdint>
#include <string>

namespace kestrel::store::rocks {

// After a power cut, the unsynced end of a write-ahead log can hold records of a deleted one. Their checksums are good,
// so RocksDB would replay them, and abort or bring old rows back. This passes over each record that is out of order.
// If it stood in the place of a synced one, lost_writes.h notices.
class LogOrder final : public rocksdb::WalFilter {
 public:
  // No record is needed whose sequence number is below `first_wanted`.
  explicit LogOrder(uint64_t first_wanted) : next_(first_wanted) {}

  const char* Name() const override { return "LogOrder"; }
  WalProcessingOption LogRecordFound(unsigned long long log, const std::string& name, const rocksdb::WriteBatch& batch,
                                     rocksdb::WriteBatch* changed, bool* is_changed) override;

 private:
  uint64_t next_;
  // Of the last record that was taken.
  uint64_t log_ = 0;
};

}  // namespace kestrel::store::rocks
