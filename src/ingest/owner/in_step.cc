#include "ingest/owner/in_step.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "traffic/fix.h"

namespace kestrel::ingest {
namespace {

// Less than the time between two fixes of one driver.
constexpr int64_t kHarmlessLeadMs = 500;
// A log leads by as long as its writer was down. A lead longer than any backlog comes from another run.
constexpr int64_t kImpossibleLeadMs = 600'000;

// How far in time the read gets in each log that has more to read.
std::map<store::MemberId, int64_t> times_reached_ms(const store::RegionRead& read) {
  std::map<store::MemberId, int64_t> reached_ms;
  for (const auto& item : read.items) {
    const store::MemberId writer = item.receipt.writer;
    if (read.horizon && read.coverage.of(writer) >= read.horizon->ends.of(writer)) continue;
    reached_ms[writer] = std::max(reached_ms[writer], received_ms(item));
  }
  return reached_ms;
}

}  // namespace

int64_t received_ms(const store::RegionRead::Item& item) {
  return to_ms(traffic::received_at(item.bytes).value_or(Moment{}).stamp);
}

void keep_logs_in_step(store::RegionRead& read, const store::Coverage& from) {
  if (!read.more) return;
  const std::map<store::MemberId, int64_t> reached_ms = times_reached_ms(read);
  if (reached_ms.empty()) return;
  const int64_t slowest_ms = std::ranges::min(reached_ms | std::views::values);

  std::vector<store::RegionRead::Item> kept;
  store::Coverage kept_coverage = from;
  std::set<store::MemberId> cut;
  for (const auto& item : read.items) {
    const int64_t lead_ms = received_ms(item) - slowest_ms;
    if (cut.contains(item.receipt.writer) || (lead_ms > kHarmlessLeadMs && lead_ms < kImpossibleLeadMs)) {
      cut.insert(item.receipt.writer);
      read.unread_bytes += item.bytes.size();
    } else {
      kept.push_back(item);
      kept_coverage.extend(item.receipt);
    }
  }
  for (const store::Receipt& end : read.coverage.ends()) {
    if (!cut.contains(end.writer)) kept_coverage.extend(end);
  }
  read.items = std::move(kept);
  read.coverage = std::move(kept_coverage);
}

}  // namespace kestrel::ingest
