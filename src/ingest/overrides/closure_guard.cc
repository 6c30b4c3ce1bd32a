#include "ingest/overrides/closure_guard.h"

#include <fmt/ranges.h>

#include <set>

#include "snapshot/map_history.h"

namespace kestrel::ingest {
namespace {

namespace pb = snapshot::pb;

constexpr size_t kMostWaysNamed = 5;
constexpr Duration kReadPatience = 5s;
constexpr Duration kReadPause = 20ms;

// The map that is served once all orders have been carried out.
std::string final_map(const pb::Manifest& manifest) {
  const std::string_view next = snapshot::next_map(manifest);
  return next.empty() ? manifest.map() : std::string{next};
}

// With the proposed ones. A proposal whose node has died stays for a while, but nodes keep only maps that an order
// names.
std::set<std::string> coming_maps(const pb::Manifest& manifest) {
  std::set<std::string> maps{final_map(manifest)};
  const pb::MapOrder& order = manifest.maps().order();
  const std::set<std::string> kept{order.staged().map(), order.last_switch().from(), order.last_switch().to()};
  for (const pb::MapOrder::Proposal& proposal : order.proposals()) {
    if (kept.contains(proposal.map())) maps.insert(proposal.map());
  }
  return maps;
}

}  // namespace

std::string ClosureGuard::outcome_of(const pb::MapOrder& order, pb::Manifest orders) {
  const std::string ordered_before = final_map(orders);
  snapshot::enter_map_order(orders, order);
  // These orders may have a late switch that snapshots pass over.
  const bool is_sure = orders.maps().order().refused_through() <= orders.maps().order().void_through();
  return is_sure && final_map(orders) == ordered_before ? "" : final_map(orders);
}

net::Task<Result<>> ClosureGuard::check_proposal(std::string map_id) {
  const Result<pb::Manifest> manifest = co_await with_acknowledged();
  if (!manifest) co_return error_of(manifest);
  std::vector<pb::Override> entries{manifest->overrides().overrides().begin(), manifest->overrides().overrides().end()};
  // Only the calendar has ended these, so they hold again if it is put back.
  std::ranges::copy_if(manifest->overrides().lapsed(), std::back_inserter(entries), [&](const pb::Override& entry) {
    return entry.end_stamp_ms() > manifest->timeline().noted_stamp_ms();
  });
  std::vector<std::string> reopened;
  for (const pb::Override& entry : entries) {
    if (!snapshot::is_active(entry) || !snapshot::may_close(entry)) continue;
    // It may have been set on a map that this node has yet to hear is served.
    const bool is_known = entry.fits().empty() || snapshot::find_fit(entry, manifest->map()) != nullptr;
    const std::string closed_on = is_known ? manifest->map() : entry.fits(0).map();
    if (closed_on == map_id) continue;
    Result<std::string> roads = co_await snapshot::get_override_roads(store_, entry);
    // The next snapshot names the roads of an override that has only segments.
    if (!roads) co_return error(Code::kUnavailable, "cannot check the closures yet: {}", roads.error().message);
    const Result<std::string> ways =
        co_await lost_ways(closed_on, map_id, entry.about(), std::move(*roads), going_to(map_id, *manifest));
    if (!ways) co_return error_of(ways);
    if (!ways->empty()) reopened.push_back(fmt::format("override '{}' ({})", entry.about().name(), *ways));
  }
  if (reopened.empty()) co_return Result<>{};
  co_return error(
      Code::kFailedPrecondition,
      "map {} lacks roads that are closed by {}, and any that were drawn anew would reopen; close them with "
      "--box under the same name, or add --force",
      map_id, fmt::join(reopened, " and "));
}

net::Task<Result<>> ClosureGuard::check_override(const pb::Order& change, const pb::Manifest& orders) {
  if (!snapshot::may_close(change.override())) co_return Result<>{};
  for (const std::string& map_id : coming_maps(orders)) {
    if (map_id == change.map()) continue;
    const Result<std::string> ways =
        co_await lost_ways(change.map(), map_id, change.override().about(), change.roads(), Going::kOn);
    if (!ways) co_return error_of(ways);
    if (ways->empty()) continue;
    if (map_id != final_map(orders)) {
      co_return error(Code::kFailedPrecondition,
                      "an order to switch to map {} is being checked or was interrupted, and that map lacks {}; close "
                      "it with --box, or try again in three minutes",
                      map_id, *ways);
    }
    co_return error(Code::kFailedPrecondition,
                    "the cluster was told to switch to map {}, which lacks {}, so a road that was drawn anew would "
                    "reopen; close it with --box, or after the switch",
                    map_id, *ways);
  }
  co_return Result<>{};
}

net::Task<Result<pb::Manifest>> ClosureGuard::with_acknowledged() {
  pb::Manifest manifest = bulletin_.newest()->manifest;
  for (const Instant asked = scope_.now(); scope_.now() < asked + kReadPatience;) {
    const auto read = co_await snapshot::read_override_changes(scope_, store_, manifest, asked + kReadPatience);
    if (read && read->complete_as_of >= asked) co_return manifest;
    co_await scope_.sleep(kReadPause);
    if (!read) manifest = bulletin_.newest()->manifest;
  }
  co_return error(Code::kUnavailable, "this node cannot read the newest orders from a majority of ingest nodes");
}

net::Task<Result<std::string>> ClosureGuard::lost_ways(std::string from_id, std::string to_id, v1::Override about,
                                                       std::string roads, Going going) {
  const Result<map::Map> from = maps_.find(from_id);
  const Result<map::Map> to = maps_.find(to_id);
  if (!from || !to) co_return error_of(from ? to : from);
  auto job = [from = *from, to = *to, about = std::move(about), roads = std::move(roads), going] {
    return closed_ways_lost(from, to, about, roads, going);
  };
  const auto finding = workers_.run(scope_.loop(), std::move(job));
  const Result<std::vector<int64_t>> ways = co_await finding;
  if (!ways) co_return error_of(ways);
  if (ways->empty()) co_return std::string{};
  const auto named = std::span{*ways}.first(std::min(ways->size(), kMostWaysNamed));
  co_return fmt::format("OSM way {}{}", fmt::join(named, ", "), named.size() < ways->size() ? " and more" : "");
}

}  // namespace kestrel::ingest
