#include "client/holdout.h"

#include <algorithm>

#include "client/error_details.h"
#include "client/methods.h"

namespace kestrel::client {
namespace {

// After a client's last call for a region that only absent nodes hold.
constexpr Duration kRegionNeededFor = 1min;

// 0 unless it is an answer, which "no route" is too.
SnapshotId snapshot_of(const Result<net::Response>& reply) {
  if (reply) return net::parse_unsigned(reply->headers.find(kSnapshotHeader).value_or("")).value_or(0);
  return detail_of<v1::Snapshot>(reply.error()).value_or(v1::Snapshot{}).id();
}

}  // namespace

void Holdout::send(net::Loop& loop, Balancer& balancer, const Destination& destination, net::Request query,
                   SnapshotId floor, const Effort& effort, Callback<void(Result<net::Response>)> done) {
  std::optional<net::Request> copy = is_on(loop.now()) ? std::optional{query} : std::nullopt;
  auto on_reply = [=, this, &loop, &balancer, copy = std::move(copy),
                   done = std::move(done)](Result<net::Response> first) mutable {
    const Instant now = loop.now();
    if (first && first->headers.find(kNoLeaseHeader)) {
      note_answer_without_lease(destination, now);
      return done(std::move(first));
    }
    if (!copy || snapshot_of(first) <= floor || !is_on(now)) return done(std::move(first));

    const SnapshotId newer = snapshot_of(first);
    for (SnapshotId seen = held_back_; seen < newer && !held_back_.compare_exchange_weak(seen, newer);) {
    }
    Effort again = effort;
    // The first answer must still be in time.
    again.deadline -= (effort.deadline - now) / 4;
    balancer.send(Destination::absent(), std::move(*copy), again,
                  [this, first = std::move(first), done = std::move(done)](Result<net::Response> second) mutable {
                    const bool is_busy = !second && second.error().code == Code::kResourceExhausted;
                    if (is_busy || snapshot_of(second) != 0) return done(std::move(second));
                    until_ = Instant::min();
                    done(std::move(first));
                  });
  };
  balancer.send(destination, std::move(query), effort, std::move(on_reply));
}

void Holdout::note_answer_without_lease(const Destination& destination, Instant now) {
  const cluster::ViewPtr view = views_.view();
  const auto has_no_replica = [&](RegionId region) {
    return region.valid() && view->replicas(region, destination.map).empty();
  };
  if (has_no_replica(destination.region) || has_no_replica(destination.also)) until_ = now + kRegionNeededFor;
}

bool Holdout::is_on(Instant now) const {
  if (now >= until_.load()) return false;
  const cluster::ViewPtr view = views_.view();
  return std::ranges::any_of(view->layout().regions(), [](const auto& region) { return region.replicas().empty(); }) &&
         !views_.absent_urls(cluster::pb::QUERY).empty();
}

}  // namespace kestrel::client
