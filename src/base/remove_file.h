#pragma once

#include <filesystem>
#include <system_error>

namespace kestrel {

// Removes a file so that the repair after a power cut damages no other. A file that is not there is no error.
//
// ext4 with no journal reuses a removed file's blocks at once, and writes its inode only later. After a power cut
// e2fsck takes that inode for a live one, and "mends" its list of extents, in a block that now holds another file's.
// So there this syncs the nameless inode while it still has its blocks.
std::error_code remove_file(const std::filesystem::path& file);
// The same, but throws as std::filesystem::remove does.
void remove_or_throw(const std::filesystem::path& file);
// Renames `by` to `file`, and takes the same care of an earlier file of that name.
std::error_code replace_file(const std::filesystem::path& file, const std::filesystem::path& by);

}  // namespace kestrel
