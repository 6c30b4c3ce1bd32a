#pragma once

#include <rocksdb/env.h>

namespace kestrel::store::rocks {

// RocksDB's default environment, but on ext4 with no journal the repair after a power cut takes no synced write out of
// its files. It removes them by base/remove_file.h, and keeps each write-ahead log longer than what it holds.
rocksdb::Env& env_with_safe_files();

}  // namespace kestrel::store::rocks
