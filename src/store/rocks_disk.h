#pragma once

#include <filesystem>
#include <memory>

#include "net/loop.h"
#include "store/disk.h"

namespace kestrel::store {

// A Disk in `folder`: a log over RocksDB for the table, and plain files. It works on threads of its own, and
// must be destroyed before `loop`.
std::unique_ptr<Disk> make_rocks_disk(net::Loop& loop, const std::filesystem::path& folder);

}  // namespace kestrel::store
