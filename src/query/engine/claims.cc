#include "query/engine/claims.h"

#include <set>

#include "query/region_work.pb.h"

namespace kestrel::query {
namespace {

constexpr net::Method<pb::ClaimRequest, pb::ClaimResponse> kClaim{"/kestrel.query.pb.Region/Claim"};

// A shorter call loses little by starting again.
constexpr Duration kLongCall = 500ms;
constexpr Duration kRenewalPeriod = 500ms;
constexpr Duration kClaimLasts = 4 * kRenewalPeriod;

}  // namespace

Claims::Claims(net::Loop& loop, net::Router& router, Shelf& shelf, const cluster::ViewSource& views)
    : shelf_(shelf), views_(views), scope_(loop) {
  router.handle(kClaim, [&shelf](const net::Call<pb::ClaimRequest, pb::ClaimResponse>& call) {
    shelf.claim(call.request().snapshot(), call.loop().now() + kClaimLasts);
    call.reply(pb::ClaimResponse{});
  });
  scope_.every(kRenewalPeriod, [this] {
    for (const StagedPtr& staged : of_long_calls()) renew(*staged);
  });
}

StagedPtr Claims::claim(StagedPtr staged) {
  const auto owner = std::make_shared<const StagedPtr>(std::move(staged));
  StagedPtr claimed{owner, owner->get()};
  const std::scoped_lock lock{mutex_};
  claims_.push_back({claimed, scope_.now()});
  return claimed;
}

std::vector<StagedPtr> Claims::of_long_calls() {
  std::vector<StagedPtr> claimed;
  {
    const std::scoped_lock lock{mutex_};
    std::erase_if(claims_, [](const Claim& claim) { return claim.staged.expired(); });
    for (const Claim& claim : claims_) {
      if (scope_.now() - claim.since >= kLongCall) claimed.push_back(claim.staged.lock());
    }
  }
  std::set<SnapshotId> seen;
  std::erase_if(claimed, [&](const StagedPtr& staged) { return !staged || !seen.insert(staged->id()).second; });
  return claimed;
}

void Claims::renew(const Staged& staged) {
  shelf_.claim(staged.id(), scope_.now() + kClaimLasts);
  const cluster::ViewPtr view = views_.view();
  std::set<cluster::NodeIndex> nodes;
  for (const RegionId region : staged.costs.regions.ids()) {
    if (!staged.holds(region))
      std::ranges::copy(view->replicas(region, staged.map_key), std::inserter(nodes, nodes.end()));
  }
  pb::ClaimRequest request;
  request.set_snapshot(staged.id());
  for (const cluster::NodeIndex node : nodes)
    scope_.call(view->node(node).url(), kClaim, request, kClaimLasts, [](const auto& /*reply*/) {});
}

}  // namespace kestrel::query
