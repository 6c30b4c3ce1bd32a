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

bool ClosureWatch::may_have_news() const { return quiet_at_ < scope_.now() - timers::kLookLasts; }

net::Task<> ClosureWatch::run() {
  while (true) {
    co_await scope_.sleep(timers::kLookPeriod);
    const SnapshotPtr newest = bulletin_.newest();
    if (leadership_.mandate() && newest && lacking_ != newest->id() &&
        (scope_.now() >= not_before_ || newest->rest() > 0s)) {
      co_await look(newest);
    }
  }
}

// A read that fails costs the early round, and the rest.
net::Task<> ClosureWatch::look(SnapshotPtr newest) {
  if (skimmed_.id() != newest->id()) skimmed_ = newest->manifest;
  const Result<OrdersRead> read = co_await skim_orders(store_, skimmed_);
  const std::optional<Calendar::Bounds> now = calendar_.bounds();
  const Result<Calendar::Now> time = calendar_.now();
  const bool is_timed = now && time;
  if (is_timed) time_overrides(skimmed_, skimmed_.timeline(), *now, time->moment.stamp);
  const bool is_quiet =
      newest->rest() > 0s && is_timed && read && !read->more && says_the_same(skimmed_, newest->manifest);
  quiet_at_ = is_quiet ? scope_.now() : Instant::min();
  if (read && !std::ranges::includes(closures_in(newest->manifest.overrides()), closures_in(skimmed_.overrides()))) {
    lacking_ = newest->id();
  }
}

}  // namespace kestrel::snapshot
