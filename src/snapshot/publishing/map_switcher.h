#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "snapshot/publishing/round.h"

namespace kestrel::snapshot {

// Makes the overrides of a manifest those of its map, and works ahead on the next: see ingest::OverrideFitter.
using FitOverrides = std::function<net::Task<Result<>>(pb::Manifest&)>;

// While a switch of maps is wanted, it has the next map sealed beside the served one, and makes that map's first
// snapshot once the view says that the query nodes are ready.
//
// Belongs to its loop, apart from the constructor. Borrows its arguments.
class MapSwitcher {
 public:
  MapSwitcher(net::Loop& loop, const Calendar& calendar, const cluster::ViewSource& views, const map::Library& maps,
              MapBridge& bridge, const FitOverrides& fit_overrides)
      : loop_(loop), calendar_(calendar), views_(views), maps_(maps), bridge_(bridge), fit_overrides_(fit_overrides) {}

  // Call it in every round. It keeps the next map's owners at work, and fails unless the time has come to switch.
  // `served_sealing` is what the round would otherwise wait for. `has_stood_still` says that the last round was in a
  // SwitchPause too.
  net::Task<Result<Snapshot>> try_switch(const Round& round, const pb::Manifest& served,
                                         net::Future<std::monostate> served_sealing, bool has_stood_still);
  // Whether another snapshot of the served map may be committed instead.
  bool may_put_off(const Basis& basis, const pb::Manifest& served) const;
  // Whether the switch waits only for seals that cover the newest batches.
  bool is_nearly_done(const pb::Manifest& served) const;

  // The orders for the next map's seals. Null unless a switch is under way.
  const SealOrders* orders() const { return orders_.get(); }
  std::unique_ptr<SealOrders> release_orders() { return std::move(orders_); }

 private:
  void note_lag(const Round& round);
  bool is_recovering(const Round& round) const;
  net::Task<Result<pb::Manifest>> next_manifest(const pb::Manifest& served, bool is_accepted);

  net::Loop& loop_;
  const Instant started_ = loop_.now();
  const Calendar& calendar_;
  const cluster::ViewSource& views_;
  const map::Library& maps_;
  MapBridge& bridge_;
  const FitOverrides& fit_overrides_;
  std::unique_ptr<SealOrders> orders_;
  // In every round since then, some region of the served map was behind.
  std::optional<Instant> lagging_since_;
};

}  // namespace kestrel::snapshot
