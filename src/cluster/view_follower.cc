#include "cluster/view_follower.h"

namespace kestrel::cluster {
namespace {

constexpr Duration kPeriod = 200ms;
constexpr Duration kPauseAfterFailure = 20ms;
constexpr Duration kTimeout = 1s;
// A live controller makes new views all the time, so a source with none for this long is cut off from it.
constexpr Duration kStale = 1s;
// After this long any view will do: the cluster may have been made anew, with lower terms.
constexpr Duration kForgotten = 10s;

}  // namespace

ViewFollower::ViewFollower(net::Loop& loop, std::vector<std::string> seed_urls)
    : seed_urls_(std::move(seed_urls)), random_(loop.now().time_since_epoch().count()), scope_(loop) {
  KESTREL_CHECK(!seed_urls_.empty());
  scope_.spawn(follow());
}

net::Task<> ViewFollower::follow() {
  std::string source = pick_source();
  Instant last_news = scope_.now();
  for (int failures = 0;;) {
    const ViewPtr known = view();
    pb::GetViewRequest request;
    request.set_known_layout_hash(known->layout_hash());
    Result<pb::View> wire = co_await scope_.call(source, kGetView, request, kTimeout);
    Result<ClusterView> got = wire ? ClusterView::from(std::move(*wire), *known) : error_of(wire);

    if (got && (got->is_newer_than(*known) || scope_.now() - last_news > kForgotten)) {
      publish(std::move(*got));
      last_news = scope_.now();
    }
    if (!got || scope_.now() - last_news > kStale) source = pick_source();
    failures = got ? 0 : std::min(failures + 1, 10);
    co_await scope_.sleep(got ? kPeriod : kPauseAfterFailure * failures);
  }
}

// Seeds get half the turns, since a client may be able to reach nothing else.
std::string ViewFollower::pick_source() {
  const ViewPtr known = view();
  if (known->nodes().empty() || random_.chance(0.5)) return seed_urls_[random_.below(seed_urls_.size())];
  return known->node(random_.below(known->nodes().size())).url();
}

}  // namespace kestrel::cluster
