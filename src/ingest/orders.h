// How an operator's orders, about overrides or maps, get into the store, and what puts them in order.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/view_source.h"
#include "net/scope.h"
#include "snapshot/calendar.h"
#include "snapshot/spreading/bulletin.h"
#include "store/replica.h"
#include "store/store_client.h"

namespace kestrel::ingest {

// How many names of ended overrides stay in the table while a voter is away. See also snapshot/overrides/void_names.h.
constexpr size_t kSparedNames = 1'000;

// Of two orders, the one with the higher version wins, whichever arrives first. A version is drawn once, before its
// order is sent anywhere, and a draw is itself stored on a majority. So it is above that of every order given before,
// even of one that is still on its way. Serves DrawVersion.
//
// Belongs to its loop, apart from the constructor. Borrows its arguments.
class OrderBook {
 public:
  // A recent manifest with later orders entered, but without their blobs stored.
  using Orders = std::shared_ptr<const snapshot::pb::Manifest>;
  // This node's place among the store's voters, which keeps its versions apart from theirs. Empty if it has none.
  using OwnPlace = std::function<std::optional<size_t>()>;

  OrderBook(net::Loop& loop, net::Router& router, store::Replica& replica, store::StoreClient& store,
            const snapshot::Calendar& calendar, const snapshot::Bulletin& bulletin, const cluster::ViewSource& views,
            OwnPlace own_place);

  bool has_place() const { return own_place_().has_value(); }
  // Fails while the store knows that it lacks orders.
  Result<> check_whole() const { return replica_.status()->check_whole(); }
  // Fails while this node cannot take orders. The other calls need it to have succeeded.
  Result<snapshot::SnapshotPtr> newest_snapshot() const;

  // Whether a voter is away, or has come back too lately to have given the orders again that only it may have.
  bool may_have_forked() const;

  // The version for a request: the one that it names, or else a new one, if its caller is then still waiting.
  net::Task<Result<uint64_t>> version_for(uint64_t named, net::Exchange& exchange);
  // One that no other call gives, on this node or another.
  Result<uint64_t> ballot_above(uint64_t highest);
  // After `deadline_exceeded` the order may or may not be stored, and the message says so.
  net::Task<Result<>> append(snapshot::pb::Order order);

  // With every order that was acknowledged before the call. Calls at the same time share their reads.
  net::Future<Result<Orders>> read();
  // What the last successful read gave.
  const Orders& last_read() const { return last_read_; }

 private:
  struct Waiter {
    Instant asked;
    net::Future<Result<Orders>> orders;
  };

  net::Task<Result<uint64_t>> draw();
  net::Task<> answer(net::Call<v1::DrawVersionRequest, v1::DrawVersionResponse> call);
  net::Future<std::monostate> spread_progress();
  net::Future<std::monostate> tell_witnesses(const store::Receipt& order);
  net::Task<> read_while_awaited();
  void settle(const Result<Orders>& outcome, Instant asked_by);
  net::Task<> refuse_old_versions();
  net::Task<> refuse_old_proposals();

  store::Replica& replica_;
  store::StoreClient& store_;
  const snapshot::Calendar& calendar_;
  const snapshot::Bulletin& bulletin_;
  const cluster::ViewSource& views_;
  const OwnPlace own_place_;
  // When this node last missed a voter.
  Instant incomplete_at_;
  uint64_t last_drawn_ = 0;
  uint64_t last_ballot_ = 0;
  Orders last_read_;
  // The oldest waiter comes first.
  std::vector<Waiter> waiters_;
  bool is_reading_ = false;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
