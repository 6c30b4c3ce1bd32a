#include "ingest/orders.h"

#include "client/methods.h"
#include "snapshot/format.h"
#include "snapshot/map_history.h"
#include "snapshot/overrides/override_log.h"
#include "snapshot/overrides/overrides.h"
#include "snapshot/service/lease_holder.h"

namespace kestrel::ingest {
namespace {

constexpr Duration kReadPatience = 5s;
constexpr Duration kReadPause = 10ms;
constexpr Duration kWitnessPatience = 500ms;
// Only a snapshot ends overrides and forgets names, so a read builds on earlier ones for no longer than this.
constexpr Duration kKeepReadsFor = 30s;
constexpr Duration kRefusalPeriod = 20s;
// A voter that is back has entered by then what the others lacked.
constexpr Duration kRescueTime = 3min;
// How long a change of maps may be checked against the closures.
constexpr Duration kProposalLasts = 2min;

// Releases up to 0.5.0 stored no draws, so their versions stand only in the orders.
uint64_t highest_version(const snapshot::pb::Manifest& orders) {
  const snapshot::pb::OverrideTable& table = orders.overrides();
  const snapshot::pb::MapOrder& maps = orders.maps().order();
  return std::max({table.drawn(), table.refused_through(),
                   table.overrides().empty() ? 0 : table.overrides().rbegin()->version(), maps.staged().version(),
                   maps.last_switch().version(), maps.rollback_version()});
}

}  // namespace

OrderBook::OrderBook(net::Loop& loop, net::Router& router, store::Replica& replica, store::StoreClient& store,
                     const snapshot::Calendar& calendar, const snapshot::Bulletin& bulletin,
                     const cluster::ViewSource& views, OwnPlace own_place)
    : replica_(replica),
      store_(store),
      calendar_(calendar),
      bulletin_(bulletin),
      views_(views),
      own_place_(std::move(own_place)),
      incomplete_at_(loop.now()),
      scope_(loop) {
  scope_.serve(router, client::kDrawVersion, [this](const auto& call) { scope_.spawn(answer(call)); });
  scope_.spawn(refuse_old_versions());
  scope_.spawn(refuse_old_proposals());
}

Result<snapshot::SnapshotPtr> OrderBook::newest_snapshot() const {
  if (const Result<> whole = check_whole(); !whole) return error_of(whole);
  snapshot::SnapshotPtr known = bulletin_.newest();
  if (!known) return error(Code::kUnavailable, "this node has no snapshot yet");
  if (!own_place_()) return error(Code::kUnavailable, "this node is not a member of the store yet");
  return known;
}

bool OrderBook::may_have_forked() const {
  return !replica_.status()->hears_all || scope_.now() - incomplete_at_ < kRescueTime;
}

net::Task<> OrderBook::answer(net::Call<v1::DrawVersionRequest, v1::DrawVersionResponse> call) {
  if (const auto known = newest_snapshot(); !known) co_return call.reply(error_of(known));
  const Result<uint64_t> version = co_await draw();
  if (!version) co_return call.reply(error_of(version));
  v1::DrawVersionResponse reply;
  reply.set_version(*version);
  call.reply(reply);
}

// No order between draws rests on the calendar. It only lifts a version above those that a fork or a salvage has
// lost, and the later bound does so even if the clocks disagree.
net::Task<Result<uint64_t>> OrderBook::draw() {
  const Instant until = scope_.now() + kReadPatience;
  const Result<Orders> orders = co_await read();
  if (!orders) co_return error(orders.error().code, "nothing is changed: {}", orders.error().message);
  while (!calendar_.bounds() && scope_.now() < until) co_await scope_.sleep(kReadPause);
  const std::optional<snapshot::Calendar::Bounds> now = calendar_.bounds();
  if (!now) co_return error(Code::kUnavailable, "nothing is changed: this node cannot read the others' clocks");
  const std::optional<size_t> place = own_place_();
  if (!place) co_return error(Code::kUnavailable, "nothing is changed: this node has left the store");
  const uint64_t version = last_drawn_ =
      snapshot::next_id(std::max(last_drawn_, highest_version(**orders)), now->latest_ms, *place);
  snapshot::pb::Order notice;
  notice.set_drawn(version);
  Result<> stored = co_await append(notice);
  if (stored) co_return version;
  if (stored.error().code == Code::kDeadlineExceeded) {
    stored = error(Code::kUnavailable, "a majority of ingest nodes does not answer");
  }
  stored.error().message.insert(0, "nothing is changed: ");
  co_return error_of(stored);
}

net::Task<Result<uint64_t>> OrderBook::version_for(uint64_t named, net::Exchange& exchange) {
  if (named != 0) {
    const Result<Orders> orders = co_await read();
    if (!orders) co_return error_of(orders);
    if (named <= highest_version(**orders)) co_return named;
    co_return error(Code::kInvalidArgument, "version {} was never drawn; get one from DrawVersion, or give none",
                    named);
  }
  const Result<uint64_t> version = co_await draw();
  if (!version) co_return version;
  const net::Future<Result<>> confirming;
  exchange.confirm_caller([&loop = scope_.loop(), confirming](const Result<>& outcome) {
    loop.post([confirming, outcome] { confirming.set(outcome); });
  });
  const Result<> waits = co_await confirming;
  if (!waits) co_return error(waits.error().code, "nothing is changed: {}", waits.error().message);
  co_return version;
}

Result<uint64_t> OrderBook::ballot_above(uint64_t highest) {
  const std::optional<size_t> place = own_place_();
  if (!place) return error(Code::kUnavailable, "this node has left the store");
  return last_ballot_ = snapshot::next_id(std::max(last_ballot_, highest), 0, *place);
}

net::Task<Result<>> OrderBook::append(snapshot::pb::Order order) {
  const std::string bytes = order.SerializeAsString();
  const store::Part part{snapshot::orders_region(bulletin_.newest()->manifest), bytes};
  const net::Future<Result<store::Receipt>> storing;
  replica_.append(store::Entry{{&part, 1}}, [&loop = scope_.loop(), storing](Result<store::Receipt> receipt) {
    loop.post([storing, receipt = std::move(receipt)] { storing.set(receipt); });
  });
  const Result<store::Receipt> stored = co_await storing;
  if (stored && (order.has_override() || order.has_map_order())) {
    // These only guard against old disks, so the order holds without them.
    co_await spread_progress();
    co_await tell_witnesses(*stored);
  }
  if (stored) co_return Result<>{};
  if (stored.error().code != Code::kDeadlineExceeded) co_return error_of(stored);
  co_return error(Code::kDeadlineExceeded,
                  "a majority of ingest nodes did not confirm the change in time, so it may or may not be made; "
                  "sending it again is safe");
}

net::Future<std::monostate> OrderBook::spread_progress() {
  const net::Future<std::monostate> spread;
  const auto end = scope_.guard([spread] { spread.set({}); });
  scope_.after(kWitnessPatience, end);
  replica_.spread_progress([&loop = scope_.loop(), end] { loop.post(end); });
  return spread;
}

// Ends once the disks of most voting query nodes have the order, or any query node's if none votes, or no more will.
net::Future<std::monostate> OrderBook::tell_witnesses(const store::Receipt& order) {
  snapshot::pb::StoredOrder stored;
  stored.set_cluster(replica_.status()->cluster);
  const snapshot::SnapshotPtr newest = bulletin_.newest();
  stored.set_snapshot(newest->id());
  if (newest->manifest.has_provenance()) {
    *stored.mutable_snapshot_era() = newest->manifest.provenance().era();
    replica_.status()->era.save(*stored.mutable_era());
  }
  stored.set_receipt(order.text());
  const std::vector<std::string> urls = views_.view()->urls_of(cluster::pb::QUERY);
  const net::Future<std::monostate> told;
  if (urls.empty()) told.set({});
  const auto& voters = snapshot::current_group(newest->manifest.electorate(), /*of_query_nodes=*/true).voters();
  const auto left = std::make_shared<size_t>(urls.size());
  const auto needed = std::make_shared<int>(voters.size() / 2 + 1);
  for (const std::string& url : urls) {
    const bool counts = voters.empty() || std::ranges::count(voters, url, &snapshot::pb::Voter::url) > 0;
    scope_.call(url, snapshot::kWitnessOrder, stored, kWitnessPatience, [=](const auto& kept) {
      *needed -= kept && counts ? 1 : 0;
      if (--*left == 0 || *needed == 0) told.set({});
    });
  }
  return told;
}

net::Future<Result<OrderBook::Orders>> OrderBook::read() {
  const net::Future<Result<Orders>> orders;
  waiters_.push_back({scope_.now(), orders});
  if (!std::exchange(is_reading_, true)) scope_.spawn(read_while_awaited());
  return orders;
}

net::Task<> OrderBook::read_while_awaited() {
  snapshot::pb::Manifest orders = bulletin_.newest()->manifest;
  for (Instant begun = scope_.now(); !waiters_.empty();) {
    const Result<snapshot::OrdersRead> got = co_await snapshot::skim_orders(store_, orders);
    if (got && got->complete_as_of >= waiters_.front().asked) {
      last_read_ = std::make_shared<const snapshot::pb::Manifest>(orders);
      settle(last_read_, *got->complete_as_of);
    }
    settle(error(Code::kUnavailable, "this node cannot read the newest orders from a majority of ingest nodes"),
           scope_.now() - kReadPatience);
    if (got && got->more) continue;
    co_await scope_.sleep(kReadPause);
    const snapshot::SnapshotPtr newest = bulletin_.newest();
    const bool is_overtaken = newest->id() > orders.id() &&
                              snapshot::orders_covered(newest->manifest).covers(snapshot::orders_covered(orders));
    if (!got || is_overtaken || scope_.now() > begun + kKeepReadsFor) {
      orders = newest->manifest;
      begun = scope_.now();
    }
  }
  is_reading_ = false;
}

void OrderBook::settle(const Result<Orders>& outcome, Instant asked_by) {
  const auto end = std::ranges::upper_bound(waiters_, asked_by, {}, &Waiter::asked);
  const std::vector<Waiter> settled{waiters_.begin(), end};
  waiters_.erase(waiters_.begin(), end);
  for (const Waiter& waiter : settled) waiter.orders.set(outcome);
}

// The first step towards forgetting the names of overrides that have ended. The publisher takes the second.
//
// A voter that is away may be on the other side of a fork (override_rescue.h), and a node of 0.9.0 merges the two
// tables only as far as neither has dropped a name.
net::Task<> OrderBook::refuse_old_versions() {
  while (true) {
    co_await scope_.sleep(kRefusalPeriod);
    if (!replica_.status()->hears_all) incomplete_at_ = scope_.now();
    const size_t spared = may_have_forked() ? kSparedNames : 0;
    const Result<snapshot::SnapshotPtr> known = newest_snapshot();
    const std::optional<snapshot::Calendar::Bounds> now = calendar_.bounds();
    if (!known || !now) continue;
    const snapshot::pb::OverrideTable& table = (*known)->manifest.overrides();
    snapshot::pb::Order notice;
    notice.set_refused_through(snapshot::newest_stale_version(table, now->earliest_ms, spared));
    if (notice.refused_through() > table.refused_through()) co_await append(notice);
  }
}

// A proposal holds up closures, and its node may have died. But that may also be paused, and give its order later.
net::Task<> OrderBook::refuse_old_proposals() {
  uint64_t ticket = 0;
  for (Instant first_seen = scope_.now();;) {
    co_await scope_.sleep(kRefusalPeriod);
    const Result<snapshot::SnapshotPtr> known = newest_snapshot();
    if (!known || snapshot::level_of((*known)->manifest) < 2) continue;
    const snapshot::pb::MapOrder& held = (*known)->manifest.maps().order();
    if (const uint64_t last = snapshot::last_ticket(held); std::exchange(ticket, last) != last)
      first_seen = scope_.now();
    if (ticket <= held.refused_through() || scope_.now() - first_seen < kProposalLasts) continue;
    snapshot::pb::Order notice;
    notice.mutable_map_order()->set_refused_through(ticket);
    co_await append(notice);
  }
}

}  // namespace kestrel::ingest
