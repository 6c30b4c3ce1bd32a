#include "base/memory.h"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace kestrel {

uint64_t usable_memory_bytes() {
  const auto machine = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  std::string group;  // As in "0::/system.slice/kestrel.service".
  std::getline(std::ifstream{"/proc/self/cgroup"}, group);
  uint64_t limit = 0;  // The file says "max" where there is none.
  std::ifstream{"/sys/fs/cgroup" + group.substr(group.rfind(':') + 1) + "/memory.max"} >> limit;
  return limit == 0 ? machine : std::min(machine, limit);
}

void release_free_memory() { malloc_trim(0); }

}  // namespace kestrel
