#pragma once

#include <filesystem>
#include <memory>

#include "net/loop.h"
#include "store/disk.h"

namespace kestrel::store {

// A Disk in `folder`: a log over RocksDB for the table, and plain files. It works on threads of its own, and
// must be destroyed before `loop` and the anchors, which may be null.
std::unique_ptr<Disk> make_rocks_disk(net::Loop& loop, const std::filesystem::path& folder,
                                      AnchorFile* anchor = nullptr, AnchorFile* anchor_in_memory = nullptr);

}  // namespace kestrel::store
