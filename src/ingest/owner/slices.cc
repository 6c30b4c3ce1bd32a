#include "ingest/owner/slices.h"

#include <map>

#include "ingest/owner/in_step.h"
#include "traffic/fix.h"

namespace kestrel::ingest {
namespace {

using Item = store::RegionRead::Item;

size_t fixes_in(const Item& item) { return item.bytes.size() / traffic::kPackedFixBytes; }

// Each log keeps its own order, whatever run its stamps are of.
void merge_logs_by_time(std::vector<Item>& items) {
  std::map<store::MemberId, int64_t> reached_ms;
  std::map<store::Receipt, int64_t> time_ms;
  for (const Item& item : items) {
    int64_t& reached = reached_ms[item.receipt.writer];
    reached = std::max(reached, received_ms(item));
    time_ms.emplace(item.receipt, reached);
  }
  std::ranges::stable_sort(items, {},
                           [&](const Item& item) { return std::pair{time_ms.at(item.receipt), item.receipt}; });
}

}  // namespace

size_t fixes_in(const store::RegionRead& read) {
  size_t fixes = 0;
  for (const Item& item : read.items) fixes += fixes_in(item);
  return fixes;
}

store::RegionRead take_slice(store::RegionRead& read, size_t most_fixes) {
  merge_logs_by_time(read.items);
  store::RegionRead slice{.region = read.region, .horizon = read.horizon, .more = true, .storage = read.storage};
  size_t fixes = 0;
  for (const Item& item : read.items) {
    fixes += fixes_in(item);
    if (fixes > most_fixes && !slice.items.empty() && item.receipt != slice.items.back().receipt) break;
    slice.items.push_back(item);
    slice.coverage.extend(item.receipt);
  }
  read.items.erase(read.items.begin(), read.items.begin() + std::ssize(slice.items));
  return slice;
}

}  // namespace kestrel::ingest
