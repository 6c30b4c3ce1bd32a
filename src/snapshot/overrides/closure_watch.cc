#include "snapshot/overrides/closure_watch.h"

#include <algorithm>
#include <set>

#include "snapshot/overrides/lifetimes.h"
#include "snapshot/overrides/override_log.h"
#include "snapshot/overrides/overrides.h"

namespace kestrel::snapshot {
namespace {

// With a shorter period, the next round comes as soon.
constexpr Duration kShortestPeriod = 2s;
// Early rounds that a quiet time saves up.
constexpr int kMostInRow = 4;

// Each one's name and version, and whether it is yet to start.
std::set<std::tuple<std::string, uint64_t, bool>> closures_in(const pb::OverrideTable& table) {
  std::set<std::tuple<std::string, uint64_t, bool>> closures;
  for (const pb::Override& entry : table.overrides()) {
    if (is_active(entry) && may_close(entry))
      closures.emplace(entry.about().name(), entry.version(), is_pending(entry));
  }
  return closures;
}

}  // namespace

ClosureWatch::ClosureWatch(net::Loop& loop, store::StoreClient& store, const Bulletin& bulletin,
                           const Calendar& calendar, const cluster::Leadership& leadership, Duration period)
    : store_(store), bulletin_(bulletin), calendar_(calendar), leadership_(leadership), period_(period), scope_(loop) {
  if (period >= kShortestPeriod) scope_.spawn(run());
}

bool ClosureWatch::take_early_round() {
  const SnapshotPtr newest = bulletin_.newest();
  if (!newest || lacking_ != newest->id() || scope_.now() < not_before_) return false;
  const Duration gap = 2 * period_;
  not_before_ = std::max(not_before_, scope_.now() - (kMostInRow - 1) * gap) + gap;
  return true;
}

std::string_view ClosureWatch::news() const {
  if (!found_.empty()) return found_;
  return looked_at_ < scope_.now() - timers::kLookLasts ? "a look for orders is late" : "";
}

net::Task<> ClosureWatch::run() {
  for (bool has_more = false;;) {
    if (!std::exchange(has_more, false)) co_await scope_.sleep(timers::kLookPeriod);
    const SnapshotPtr newest = bulletin_.newest();
    if (leadership_.mandate() && newest && lacking_ != newest->id() &&
        (scope_.now() >= not_before_ || newest->rest() > 0s)) {
      has_more = co_await look(newest);
    }
  }
}

// A read that fails costs the early round, and the rest.
net::Task<bool> ClosureWatch::look(SnapshotPtr newest) {
  if (skimmed_.id() != newest->id()) skimmed_ = newest->manifest;
  const Result<OrdersRead> read = co_await skim_orders(store_, skimmed_);
  const std::optional<Calendar::Bounds> now = calendar_.bounds();
  const Result<Calendar::Now> time = calendar_.now();
  const bool is_timed = now && time;
  if (is_timed) time_overrides(skimmed_, skimmed_.timeline(), *now, time->moment.stamp);
  found_ = !read                                        ? "a look for orders has failed"
           : !is_timed                                  ? "this node does not know the time"
           : newest->rest() == 0s                       ? "a round took nearly a whole period"
           : !says_the_same(skimmed_, newest->manifest) ? "an order has come, or an override has started or ended"
                                                        : "";
  if (!read) co_return false;
  if (!read->more) looked_at_ = scope_.now();
  if (!std::ranges::includes(closures_in(newest->manifest.overrides()), closures_in(skimmed_.overrides())))
    lacking_ = newest->id();
  co_return read->more;
}

}  // namespace kestrel::snapshot
