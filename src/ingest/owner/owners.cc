#include "ingest/owner/owners.h"

#include <algorithm>

#include "base/hash.h"
#include "snapshot/methods.h"

namespace kestrel::ingest {
namespace {

constexpr Duration kTidyEvery = 1s;

}  // namespace

Owners::Owners(net::Loop& loop, net::Router& router, const map::Map& map, store::Client& store, Workers& workers,
               std::string_view self_url)
    : shop_{map, loop, store, workers, static_cast<uint32_t>(hash64(self_url))}, scope_(loop) {
  scope_.serve(router, snapshot::kSeal, [this](const SealCall& call) { on_request(call); });
  scope_.serve(router, snapshot::kPingOwner, [](const auto& call) { call.reply(call.request()); });
  scope_.every(kTidyEvery, [this] { tidy_and_report(); });
}

void Owners::add_to(cluster::pb::Report& report) const {
  const std::lock_guard lock{reports_mutex_};
  for (const cluster::pb::RegionReport& region : reports_) *report.add_regions() = region;
}

void Owners::on_request(const SealCall& call) {
  const RegionId region{call.request().region()};
  if (call.request().map() != shop_.map.id() || !shop_.map.regions().contains(region)) {
    return call.reply(error(Code::kFailedPrecondition, "this node has map {}, and so no region {} of map {}",
                            shop_.map.id(), region, call.request().map()));
  }
  if (const auto owner = owners_.find(region); owner != owners_.end() && !owner->second.is_finished()) {
    return owner->second.ask(call);
  }
  owners_.erase(region);
  owners_.try_emplace(region, shop_, call);
}

void Owners::tidy_and_report() {
  std::erase_if(owners_, [](const auto& entry) { return entry.second.is_finished(); });
  const auto is_behind = [](const auto& entry) { return entry.second.is_behind_for(kTidyEvery); };
  shop_.throughput.end_window(scope_.now(), std::ranges::any_of(owners_, is_behind));
  const std::lock_guard lock{reports_mutex_};
  reports_.clear();
  for (auto& [region, owner] : owners_) reports_.push_back(owner.report());
}

}  // namespace kestrel::ingest
