#include "store/rocks/log_order.h"

#include <rocksdb/write_batch.h>

#include <cstring>

namespace kestrel::store::rocks {

rocksdb::WalFilter::WalProcessingOption LogOrder::LogRecordFound(unsigned long long log, const std::string& /*name*/,
                                                                 const rocksdb::WriteBatch& batch,
                                                                 rocksdb::WriteBatch* /*changed*/,
                                                                 bool* /*is_changed*/) {
  if (next_ == UINT64_MAX) return WalProcessingOption::kStopReplay;
  uint64_t sequence = 0;  // A batch starts with it.
  std::memcpy(&sequence, batch.Data().data(), sizeof sequence);
  // Numbers are skipped only between logs.
  if (log == log_ ? sequence != next_ : sequence < next_) return WalProcessingOption::kIgnoreCurrentRecord;
  log_ = log;
  next_ = sequence + batch.Count();
  return WalProcessingOption::kContinueProcessing;
}

}  // namespace kestrel::store::rocks
