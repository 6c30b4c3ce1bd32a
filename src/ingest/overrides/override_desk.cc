#include "ingest/overrides/override_desk.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "client/methods.h"
#include "ingest/overrides/override_change.h"
#include "snapshot/format.h"
#include "snapshot/overrides/lifetimes.h"
#include "snapshot/overrides/overrides.h"

namespace kestrel::ingest {
namespace {

namespace pb = snapshot::pb;

constexpr int kMaxPlanning = 64;
constexpr int kMostBids = 5;
// A node that has just started has heard from its peers by then.
constexpr Duration kPeersPatience = 1s;
constexpr Duration kPeersPause = 50ms;
constexpr Duration kListPatience = 2s;

Result<> check_room(const pb::OverrideTable& table, std::string_view name) {
  const pb::Override* held = snapshot::find_override(table, name);
  if ((held != nullptr && snapshot::is_active(*held)) || snapshot::places_taken(table, name) < kMaxOverrides) return {};
  return error(Code::kFailedPrecondition, "there are {} overrides, with those being set; remove some, or merge them",
               kMaxOverrides);
}

// Removing names that nobody has set must leave room for new overrides.
Result<> check_names(const pb::OverrideTable& table, const pb::Override& change) {
  const size_t names = table.overrides_size();
  const size_t most = kMaxOverrideNames - (snapshot::is_active(change) ? 0 : kMaxOverrides);
  if (names < most || snapshot::find_override(table, change.about().name()) != nullptr) return {};
  return tl::unexpected{Error{
      Code::kResourceExhausted,
      fmt::format("nothing is changed: {} names of overrides are in use or have lately ended; try again later", names),
      20s}};
}

Result<> check_version(const pb::OverrideTable& table, const pb::Override& change) {
  if (change.version() <= table.refused_through()) {
    return error(Code::kFailedPrecondition,
                 "version {} was drawn too long ago, so the change may or may not be made; see the list of overrides, "
                 "and give the change anew if it is still wanted",
                 change.version());
  }
  const pb::Override* held = snapshot::find_copy(table, change);
  if (held != nullptr && held->request_hash() != change.request_hash()) {
    return error(Code::kInvalidArgument, "version {} belongs to another change; draw one for each", change.version());
  }
  return {};
}

// Whether the table has a later version, or else a copy of the change with no higher claim beside it.
bool is_settled(const pb::OverrideTable& table, const pb::Override& change) {
  const pb::Override* held = snapshot::find_override(table, change.about().name());
  if (held == nullptr || held->version() != change.version())
    return held != nullptr && held->version() > change.version();
  return held->ballot() == snapshot::highest_ballot(table, change);
}

tl::unexpected<Error> left_open(const Error& failure) {
  if (failure.code == Code::kDeadlineExceeded) return tl::unexpected{failure};
  return error(failure.code, "the change may or may not be made: {}", failure.message);
}

}  // namespace

OverrideDesk::OverrideDesk(net::Loop& loop, net::Router& router, const map::Library& maps, OrderBook& book,
                           Workers& workers, ClosureGuard& closures, const snapshot::Calendar& calendar,
                           const snapshot::Bulletin& bulletin, const snapshot::Switcher& switcher)
    : maps_(maps),
      book_(book),
      workers_(workers),
      closures_(closures),
      calendar_(calendar),
      bulletin_(bulletin),
      switcher_(switcher),
      scope_(loop) {
  scope_.serve(router, client::kSetOverride,
               [this](const auto& call) { scope_.spawn(answer(call, set(call.request(), call.exchange()))); });
  scope_.serve(router, client::kRemoveOverride,
               [this](const auto& call) { scope_.spawn(answer(call, remove(call.request(), call.exchange()))); });
  scope_.serve(router, client::kListOverrides, [this](const auto& call) { scope_.spawn(answer(call, list())); });
}

template <typename In, typename Out>
net::Task<> OverrideDesk::answer(net::Call<In, Out> call, net::Task<Result<Out>> work) {
  const Result<Out> result = co_await work;
  call.reply(result);
}

net::Task<Result<v1::SetOverrideResponse>> OverrideDesk::set(const v1::SetOverrideRequest& request,
                                                             net::Exchange& exchange) {
  const Result<map::Map> map = served_map();
  if (!map) co_return error_of(map);
  const Result<Moment> now = co_await sure_time();
  if (!now) co_return error_of(now);
  const int64_t measured_unix_ms = request.vendor().measured_unix_ms();
  const snapshot::SendersClock::Sent sent{static_cast<uint32_t>(hash64(request.name())), measured_unix_ms};
  calendar_.note_senders({&sent, 1});
  const Result<Moment> received = calendar_.now_for_fixes();
  if (!received) co_return error_of(received);
  if (planning_ >= kMaxPlanning) co_return error(Code::kResourceExhausted, "{} overrides are being set", planning_);
  auto plan = [map = *map, request, now = now->unix_ms] { return plan_override(map, request, now); };
  const auto planning = workers_.run(scope_.loop(), std::move(plan));
  ++planning_;
  Result<PlannedOverride> planned = co_await planning;
  --planning_;
  if (!planned) co_return error_of(planned);

  pb::Order& change = planned->change;
  snapshot::begin_lifetime(*now, *change.mutable_override());
  if (request.has_vendor()) {
    // A file is as late as a fix with its time would be. The stored time never passes the calendar, which may be slow,
    // so the moment is stored as that time plus the lateness.
    const int64_t late_ms = std::max<int64_t>(received->unix_ms - measured_unix_ms, 0);
    const int64_t stored_unix_ms = change.override().about().measured_unix_ms();
    snapshot::set_received({received->stamp, stored_unix_ms + late_ms, received->run}, *change.mutable_override());
  }
  const Result<> numbered = co_await number(*change.mutable_override(), request, exchange);
  if (!numbered) co_return error_of(numbered);
  const OrderBook::Orders before = book_.last_read();
  const Result<> would_hold = co_await closures_.check_override(change, *before);
  if (!would_hold) co_return error(would_hold.error().code, "nothing is set: {}", would_hold.error().message);

  const Result<OrderBook::Orders> after = co_await store_for_good(change);
  if (!after) co_return error_of(after);
  const Result<> holds = co_await closures_.check_override(change, **after);
  if (!holds) co_return error(holds.error().code, "the override is set, but may not last: {}", holds.error().message);
  // A repeat is answered with the times of the copy that counts.
  if (const pb::Override* held = snapshot::find_copy((*after)->overrides(), change.override())) {
    *planned->reply.mutable_override() = held->about();
  }
  const v1::Override& about = planned->reply.override();
  spdlog::info("override '{}' set: {} on {} segments for {} s", about.name(), about.action(), about.segments(),
               request.duration_s());
  co_return planned->reply;
}

net::Task<Result<v1::RemoveOverrideResponse>> OverrideDesk::remove(const v1::RemoveOverrideRequest& request,
                                                                   net::Exchange& exchange) {
  const Result<snapshot::SnapshotPtr> known = book_.newest_snapshot();
  if (!known) co_return error_of(known);
  const auto now = calendar_.bounds();
  Result<pb::Order> change = served_map().and_then([&](const map::Map& map) {
    return plan_removal(map, request.name(), now ? now->latest_ms : calendar_.unix_ms());
  });
  if (!change) co_return error_of(change);
  const Result<> numbered = co_await number(*change->mutable_override(), request, exchange);
  if (!numbered) co_return error_of(numbered);

  const Result<OrderBook::Orders> after = co_await store(*change);
  if (!after) co_return error_of(after);
  spdlog::info("override '{}' removed", request.name());
  const pb::Override* listed = snapshot::find_override((*known)->manifest.overrides(), request.name());
  v1::RemoveOverrideResponse reply;
  reply.set_was_listed(listed != nullptr && snapshot::is_active(*listed));
  co_return reply;
}

// A node that has been away hears no query node at first, and may have missed a switch until it has listened a while.
net::Task<Result<v1::ListOverridesResponse>> OverrideDesk::list() {
  bool was_always_sure = true;
  for (const Instant until = scope_.now() + kListPatience;; co_await scope_.sleep(kPeersPause)) {
    if (const Result<> whole = book_.check_whole(); !whole) co_return error_of(whole);
    const snapshot::Switcher::Status service = switcher_.status();
    const snapshot::SnapshotPtr known = bulletin_.newest();
    if (!known) co_return error(Code::kUnavailable, "this node has no snapshot yet");
    const bool is_sure = service.is_sure(scope_.now());
    was_always_sure &= is_sure;
    const auto list_beside = [&](const snapshot::SnapshotPtr& served) {
      std::vector<snapshot::SnapshotPtr> others = bulletin_.between(served ? served->id() : known->id(), known->id());
      others.insert(others.end(), service.coming.begin(), service.coming.end());
      return snapshot::list_overrides(*known, served.get(), others);
    };
    if (is_sure && service.in_service) co_return list_beside(service.in_service);
    if (scope_.now() < until) continue;
    if (!is_sure) {
      co_return error(Code::kUnavailable, "this node does not hear most ingest nodes, so its list may be old");
    }
    const bool lacks_target = !service.is_stalled && service.target > service.last_in_service &&
                              (service.coming.empty() || service.coming.back()->id() < service.target);
    if (lacks_target || !service.in_use || (*service.in_use && !was_always_sure)) {
      co_return error(Code::kUnavailable, "this node cannot tell which overrides the query nodes use");
    }
    co_return list_beside(*service.in_use);
  }
}

Result<map::Map> OverrideDesk::served_map() const {
  return book_.newest_snapshot().and_then([this](const auto& known) { return maps_.find(known->manifest.map()); });
}

// Never before the true time, so that no override ends early.
net::Task<Result<Moment>> OverrideDesk::sure_time() {
  for (const Instant until = scope_.now() + kPeersPatience;
       !(calendar_.bounds() && calendar_.now()) && scope_.now() < until;) {
    co_await scope_.sleep(kPeersPause);
  }
  const Result<> agreed = calendar_.check_agreed();
  if (!agreed) co_return error(agreed.error().code, "nothing is set: {}", agreed.error().message);
  co_return calendar_.now().map([](const snapshot::Calendar::Now& now) { return now.moment; });
}

template <typename Request>
net::Task<Result<>> OverrideDesk::number(pb::Override& change, const Request& request, net::Exchange& exchange) {
  const Result<uint64_t> version = co_await book_.version_for(request.version(), exchange);
  if (!version) co_return error_of(version);
  change.set_version(*version);
  change.set_request_hash(hash64(request.SerializeAsString()));
  const pb::OverrideTable& table = book_.last_read()->overrides();
  co_return check_version(table, change).and_then([&] { return check_names(table, change); });
}

net::Task<Result<OrderBook::Orders>> OverrideDesk::store_for_good(pb::Order& change) {
  const pb::Override& entry = change.override();
  for (int round = 0; round < kMostBids; ++round) {
    const Instant began = scope_.now();
    const OrderBook::Orders before = book_.last_read();
    const bool is_repeat = is_settled(before->overrides(), entry);
    Result<OrderBook::Orders> after = before;
    if (is_repeat) after = co_await book_.read();
    if (!is_repeat) after = co_await bid(change);
    if (!after) co_return round == 0 ? error_of(after) : left_open(after.error());
    const pb::OverrideTable& table = (*after)->overrides();
    if (const Result<> sound = check_version(table, entry); !sound) co_return error_of(sound);
    const uint64_t stored = is_repeat ? snapshot::highest_ballot(before->overrides(), entry) : entry.ballot();
    if (is_settled(table, entry) && snapshot::highest_ballot(table, entry) <= stored) co_return after;
    // The higher ballot gets time to finish, which takes about as long as this round did, or twice that.
    const Instant until = scope_.now() + (scope_.now() - began) * (2 + round) + kPeersPause;
    while (!is_settled(book_.last_read()->overrides(), entry) && scope_.now() < until) {
      const Result<OrderBook::Orders> later = co_await book_.read();
      if (!later) co_return left_open(later.error());
    }
  }
  co_return left_open({Code::kUnavailable, "other copies of this request keep getting in its way"});
}

// Stores the change under a new ballot, unless there is a higher one by then, or it would make too many overrides.
net::Task<Result<OrderBook::Orders>> OverrideDesk::bid(pb::Order& change) {
  pb::Override& entry = *change.mutable_override();
  const pb::OverrideTable& known = book_.last_read()->overrides();
  const Result<uint64_t> ballot = check_room(known, entry.about().name()).and_then([&] {
    return book_.ballot_above(snapshot::highest_ballot(known, entry));
  });
  if (!ballot) co_return error_of(ballot);
  entry.set_ballot(*ballot);
  const Result<OrderBook::Orders> claimed = co_await claim_place(entry);
  if (!claimed) co_return claimed;
  const pb::OverrideTable& table = (*claimed)->overrides();
  if (snapshot::highest_ballot(table, entry) > *ballot || !check_version(table, entry)) co_return claimed;
  if (const pb::Override* copy = snapshot::find_copy(table, entry)) snapshot::copy_lifetime(*copy, entry);
  co_return co_await store(change);
}

// Each stores its claim and then reads the others', so of two that want the last place, at least one sees the other.
net::Task<Result<OrderBook::Orders>> OverrideDesk::claim_place(const pb::Override& change) {
  pb::Order notice;
  pb::OverrideClaim& claim = *notice.mutable_claim();
  claim.set_name(change.about().name());
  claim.set_version(change.version());
  claim.set_ballot(change.ballot());
  claim.set_unix_ms(change.about().set_unix_ms());
  const Result<> stored = co_await book_.append(notice);
  if (!stored) co_return error_of(stored);
  const Result<OrderBook::Orders> orders = co_await book_.read();
  const Result<> room = orders.and_then([&](const auto& read) { return check_room(read->overrides(), claim.name()); });
  claim.set_withdrawn(true);
  if (!room) co_await book_.append(notice);  // If this fails, the claim ends with its version.
  co_return room.map([&] { return *orders; });
}

net::Task<Result<OrderBook::Orders>> OverrideDesk::store(const pb::Order& change) {
  const Result<> stored = co_await book_.append(change);
  if (!stored) co_return error_of(stored);
  // Snapshots pass over the change if its version was refused before it was stored.
  const Result<OrderBook::Orders> after = co_await book_.read();
  if (!after) co_return left_open(after.error());
  co_return check_version((*after)->overrides(), change.override()).map([&] { return *after; });
}

}  // namespace kestrel::ingest
