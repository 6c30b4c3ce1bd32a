// The limits that a container or a service manager sets.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

namespace kestrel {

// The folders of this process's cgroup, of either version, and of those above it. `root` holds proc/ and sys/.
std::vector<std::filesystem::path> cgroup_folders(std::string_view controller, const std::filesystem::path& root);

// `cores`, or fewer if one of those groups has a quota. Part of a core counts as one.
int usable_cores(int cores, const std::filesystem::path& root = "/");

}  // namespace kestrel
