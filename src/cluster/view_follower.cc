#include "cluster/view_follower.h"

#include <algorithm>

#include "base/timers.h"

namespace kestrel::cluster {
namespace {

constexpr Duration kFollowPeriod = 200ms;
constexpr Duration kPauseAfterFailure = 20ms;
constexpr Duration kFollowTimeout = 1s;
constexpr Duration kFirstSeedAwaited = 250ms;
// A live controller makes new views all the time, so a source with none for this long is cut off from it.
constexpr Duration kStale = 1s;
// A minority's view is taken only once the majority has given no news for this long. That outlasts the end of a split,
// when the minority's leader may win and has yet to hear from the rest.
constexpr Duration kMajorityAwaited = 2500ms;
// After this long any view will do: the cluster may have been made anew, with lower terms.
constexpr Duration kForgotten = 10s;

}  // namespace

ViewFollower::ViewFollower(net::Loop& loop, std::vector<std::string> seed_urls, std::string zone)
    : ViewSource({}, std::move(zone)),
      seed_urls_(std::move(seed_urls)),
      random_(loop.now().time_since_epoch().count()),
      scope_(loop) {
  KESTREL_CHECK(!seed_urls_.empty());
  // Once the first task is spawned, the members belong to the loop.
  const std::string first = source_ = pick_source();
  last_news_ = scope_.now();
  scope_.spawn(follow());
  scope_.spawn(look_for_majority());
  for (const std::string& url : seed_urls_) {
    if (url != first) scope_.spawn(stand_in_for_first_seed(url));
  }
}

net::Task<> ViewFollower::stand_in_for_first_seed(std::string url) {
  co_await scope_.sleep(kFirstSeedAwaited);
  if (!view()->empty()) co_return;
  Result<ClusterView> got = co_await fetch(url);
  if (!got || !view()->empty() || !is_news(*got, url)) co_return;
  take(std::move(*got));
  source_ = url;
}

net::Task<> ViewFollower::follow() {
  for (int failures = 0;;) {
    const std::string asked = source_;
    Result<ClusterView> got = co_await fetch(asked);
    if (got && is_news(*got, asked)) take(*got);
    const bool is_poor = !got || scope_.now() - last_news_ > kStale;
    if (is_poor && source_ == asked) source_ = pick_source();
    failures = got ? 0 : std::min(failures + 1, 10);
    co_await scope_.sleep(got ? kFollowPeriod : kPauseAfterFailure * failures);
  }
}

// The majority's term may be the lower one. Two views in a row then show that its leader is still at work.
net::Task<> ViewFollower::look_for_majority() {
  while (true) {
    co_await scope_.sleep(kFollowPeriod);
    if (!view()->is_from_minority()) continue;
    const std::string url = pick_source();
    const Result<ClusterView> first = co_await fetch(url);
    if (!first || first->is_from_minority()) continue;
    co_await scope_.sleep(2 * timers::kHeartbeatPeriod);
    Result<ClusterView> second = co_await fetch(url);
    if (!second || second->is_from_minority() || !second->is_newer_than(*first)) continue;
    if (!view()->is_from_minority() || !is_of_own_cluster(*second)) continue;
    take(std::move(*second));
    source_ = url;
  }
}

net::Task<Result<ClusterView>> ViewFollower::fetch(std::string url) {
  const ViewPtr known = view();
  pb::GetViewRequest request;
  request.set_known_layout_hash(known->layout_hash());
  Result<pb::View> wire = co_await scope_.call(url, kGetView, request, kFollowTimeout);
  // A minority may be one node that was given another cluster's disk, so it binds the client to nothing.
  if (wire && wire->from_minority() && known->cluster() == 0) wire->clear_cluster();
  co_return wire ? ClusterView::from(std::move(*wire), *known) : error_of(wire);
}

bool ViewFollower::is_of_own_cluster(const ClusterView& got) const {
  return view()->cluster() == 0 || got.cluster() == view()->cluster();
}

bool ViewFollower::is_news(const ClusterView& got, const std::string& source) const {
  const ViewPtr known = view();
  const Duration silence = scope_.now() - last_news_;
  if (!is_of_own_cluster(got)) return silence > kForgotten && std::ranges::count(seed_urls_, source) > 0;
  const bool is_worse = got.is_from_minority() && !known->is_from_minority() && !known->empty();
  return silence > kForgotten || (got.is_newer_than(*known) && (!is_worse || silence > kMajorityAwaited));
}

void ViewFollower::take(ClusterView got) {
  publish(std::move(got));
  last_news_ = scope_.now();
}

// Seeds get half the turns, since a client may be able to reach nothing else.
std::string ViewFollower::pick_source() {
  const ViewPtr known = view();
  std::vector<std::string> others;
  for (const pb::Role role : {pb::INGEST, pb::TRAFFIC, pb::QUERY}) {
    std::ranges::move(known->urls_of(role), std::back_inserter(others));
    std::ranges::move(absent_urls(role), std::back_inserter(others));
  }
  const std::vector<std::string>& urls = others.empty() || random_.chance(0.5) ? seed_urls_ : others;
  return urls[random_.below(urls.size())];
}

}  // namespace kestrel::cluster
