#include "ingest/overrides/override_rescue.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "snapshot/format.h"
#include "snapshot/overrides/lifetimes.h"
#include "snapshot/overrides/override_log.h"
#include "snapshot/overrides/overrides.h"
#include "snapshot/overrides/void_names.h"

namespace kestrel::ingest {
namespace {

namespace pb = snapshot::pb;

constexpr Duration kCheckPeriod = 500ms;

bool has_sealed(const snapshot::Snapshot& snapshot, const pb::Manifest& orders) {
  for (const RegionId region : snapshot.freshness.ids()) {
    const std::vector<uint64_t> wanted = snapshot::overrides_for(snapshot.manifest.overrides(), region);
    if (!std::ranges::equal(snapshot.seal(region).overrides(), wanted)) return false;
  }
  return snapshot::orders_covered(snapshot.manifest).covers(snapshot::orders_covered(orders));
}

}  // namespace

OverrideRescue::OverrideRescue(net::Loop& loop, store::Replica& replica, store::StoreClient& store,
                               const snapshot::Bulletin& bulletin, OrderBook& orders, MapDesk& maps, WeekRescue& weeks)
    : replica_(replica), store_(store), bulletin_(bulletin), orders_(orders), maps_(maps), weeks_(weeks), scope_(loop) {
  scope_.spawn(run());
}

net::Task<> OverrideRescue::run() {
  // For each manifest, this has the snapshot in which all but its weeks were back.
  std::map<SnapshotId, SnapshotId> awaiting_upgrade;
  for (std::string hindrance;;) {
    co_await scope_.sleep(kCheckPeriod);
    const store::ManifestPtr left_behind = replica_.status()->left_behind;
    if (!left_behind || !bulletin_.newest()) continue;
    // The store must not stay stopped until an upgrade ends, so the manifest is then kept for its weeks.
    const bool defers_weeks = !weeks_.is_possible();
    if (defers_weeks && awaiting_upgrade.contains(left_behind->id)) {
      // The store may have started again, which forgets that this manifest waits behind any others.
      replica_.settle_left_behind(left_behind->id, awaiting_upgrade.at(left_behind->id), /*is_kept=*/true);
      continue;
    }
    // An order that only this node's log still has seems present, and yet the next snapshot may pass over it.
    Result<> rescued;
    for (int pass = 0; pass < 2 && rescued; ++pass) {
      rescued = co_await rescue(*left_behind);
      if (rescued) rescued = co_await await_snapshot_of_all_orders();
    }
    if (rescued) replica_.settle_left_behind(left_behind->id, bulletin_.newest()->id(), defers_weeks);
    if (rescued && defers_weeks) {
      awaiting_upgrade[left_behind->id] = bulletin_.newest()->id();
      spdlog::warn("any import that the fork lost comes back only once the cluster's upgrade is finished");
    }
    if (!rescued && std::exchange(hindrance, rescued.error().message) != hindrance)
      spdlog::warn("what was confirmed before the fork is not all back yet: {}", hindrance);
  }
}

// For a moment this node's newest snapshot is still one from its own side of the fork, which lacks nothing.
net::Task<Result<OrderBook::Orders>> OverrideRescue::read_orders_after(SnapshotId left_behind) {
  const Result<store::Accepted> accepted = co_await store_.accepted();
  if (!accepted) co_return error_of(accepted);
  const SnapshotId needed = std::max(left_behind + 1, accepted->newest_committed ? accepted->newest_committed->id : 0);
  Result<OrderBook::Orders> present = co_await orders_.read();
  if (present && (*present)->id() < needed)
    co_return error(Code::kUnavailable, "no snapshot since the fork is here yet");
  co_return present;
}

// What an earlier attempt stored is not ordered again.
net::Task<Result<>> OverrideRescue::rescue(const store::Manifest& stored) {
  const Result<pb::Manifest> manifest = snapshot::from_stored(stored);
  if (!manifest) co_return error_of(manifest);
  const Result<OrderBook::Orders> present = co_await read_orders_after(stored.id);
  if (!present) co_return error_of(present);
  for (const snapshot::Confirmed kind : snapshot::kAllConfirmed) {
    const Result<> rescued = co_await rescue(kind, *manifest, **present);
    if (!rescued) co_return rescued;
  }
  co_return Result<>{};
}

net::Task<Result<>> OverrideRescue::rescue(snapshot::Confirmed kind, const pb::Manifest& lost,
                                           const pb::Manifest& present) {
  switch (kind) {
    case snapshot::Confirmed::kOverrides:
      co_return co_await rescue_overrides(lost, present);
    case snapshot::Confirmed::kMaps:
      co_return co_await rescue_maps(lost.maps().order());
    case snapshot::Confirmed::kWeeks:
      if (!weeks_.is_possible()) break;
      co_return co_await weeks_.rescue(lost);
    case snapshot::Confirmed::kDrains:
      // A drain has no version, so nothing shows which side's order is the later.
      if (!std::ranges::equal(lost.drained(), present.drained())) {
        spdlog::error("the drained nodes were [{}] on the other side of the fork; repeat any drain that is lost",
                      fmt::join(lost.drained(), ", "));
      }
  }
  co_return Result<>{};
}

net::Task<Result<>> OverrideRescue::rescue_overrides(const pb::Manifest& lost, const pb::Manifest& present) {
  pb::Order drawn;
  drawn.set_drawn(lost.overrides().drawn());
  const Result<> noted = co_await orders_.append(drawn);
  if (!noted) co_return noted;

  const pb::OverrideTable left = snapshot::overrides_to_carry(lost);
  const auto own = co_await snapshot::with_void_names(store_, left, present.overrides());
  if (!own) co_return error_of(own);
  const auto theirs = co_await snapshot::with_void_names(store_, present.overrides(), *own);
  if (!theirs) co_return error_of(theirs);
  for (const pb::Override& entry : own->overrides()) {
    if (snapshot::is_outvoted(*theirs, entry)) {
      if (snapshot::is_active(entry) && !snapshot::find_override(*theirs, entry.about().name())) {
        spdlog::error("override '{}' is not entered again, as a later removal may have been forgotten",
                      entry.about().name());
      }
      continue;
    }
    // The read has every change up to that refusal which will ever be acknowledged.
    const Result<> ordered = co_await order_again(entry, lost.map(), theirs->refused_through());
    if (!ordered) co_return ordered;
  }
  co_return Result<>{};
}

// A store that is stopped for the fork must not put an earlier one into service.
net::Task<Result<>> OverrideRescue::await_snapshot_of_all_orders() {
  const Result<OrderBook::Orders> given = co_await orders_.read();
  if (!given) co_return error_of(given);
  while (!has_sealed(*bulletin_.newest(), **given)) co_await scope_.sleep(kCheckPeriod);
  co_return Result<>{};
}

net::Task<Result<>> OverrideRescue::rescue_maps(const pb::MapOrder& order) {
  const Result<> given = co_await maps_.give_again(order);
  if (!given && given.error().code != Code::kFailedPrecondition) co_return given;
  // This node keeps the map's file for the manifest that was left behind, until a snapshot names it.
  if (bulletin_.newest()->manifest.maps().order().staged().version() < order.staged().version())
    co_return error(Code::kUnavailable, "no snapshot names the staged map yet");
  if (!given) spdlog::error("the last switch or roll-back of maps is not ordered again: {}", given.error().message);
  co_return Result<>{};
}

net::Task<Result<>> OverrideRescue::order_again(const pb::Override& entry, const std::string& map_id,
                                                uint64_t checked_through) {
  pb::Order order;
  order.set_checked_through(checked_through);
  order.set_map(map_id);
  *order.mutable_override() = entry;
  if (snapshot::is_active(entry)) {
    Result<std::string> speeds = co_await store_.get_blob(entry.blob());
    if (!speeds) {
      const bool is_lost = co_await store_.is_blob_lost(entry.blob());
      if (!is_lost) co_return error_of(speeds);
      spdlog::error("override '{}' is lost from every ingest node; set it again", entry.about().name());
      co_return Result<>{};
    }
    // Roads that are lost can be named again from the speeds.
    Result<std::string> roads = co_await snapshot::get_override_roads(store_, entry);
    if (!roads && roads.error().code != Code::kNotFound) co_return error_of(roads);
    order.set_speeds(std::move(*speeds));
    if (roads) order.set_roads(std::move(*roads));
    // One that was kept aside through a switch has only an earlier map's fit.
    if (snapshot::find_fit(entry, map_id) != nullptr) snapshot::use_fit(*order.mutable_override(), map_id);
  }
  spdlog::warn("entering the last change of override '{}' again, as the newest snapshots lack it",
               entry.about().name());
  co_return co_await orders_.append(std::move(order));
}

}  // namespace kestrel::ingest
