#include "store/replica/missing_snapshots.h"

#include <algorithm>

namespace kestrel::store {
namespace {

constexpr Duration kPollTimeout = 2s;

}  // namespace

SnapshotId MissingSnapshots::id() const {
  const pb::Missing& missing = roster_.missing();
  if (is_ahead()) return missing.ahead();
  if (missing.passed_over() > missing.settled()) return missing.passed_over();
  SnapshotId before_order = orders_.empty() ? 0 : orders_.rbegin()->snapshot;
  if (const pb::MissingOrder& order = missing.order(); order.back_in() == 0 || order.back_in() > newest_published())
    before_order = std::max(before_order, order.snapshot());
  // No grant may be older than the id, so it must not fall when the snapshots are back before the order.
  return before_order > missing.settled() ? std::max(before_order, missing.ahead()) : 0;
}

bool MissingSnapshots::is_ahead() const {
  return roster_.missing().ahead() > std::max(roster_.missing().settled(), catalog_.newest_id());
}

net::Task<Result<>> MissingSnapshots::look_for(std::set<Named> all) {
  bool has_learnt = false;
  for (const Named& named : all) {
    const SnapshotId id = named.snapshot;
    if (id > catalog_.newest_id() && !std::exchange(has_learnt, true)) {
      const Result<> learnt = co_await snapshots_.learn_newest();
      if (!learnt) co_return learnt;
    }
    if (id > catalog_.newest_id()) note(id, catalog_.newest_id(), false);
    if (const ManifestPtr later = catalog_.passing_over(id)) note(id, later->seen_below - 1, true);
  }
  if (std::ranges::none_of(all, [](const Named& named) { return named.order.has_value(); })) co_return Result<>{};

  pb::ShareRequest nothing;
  const auto replies = co_await peers_.poll(wire::kShare, nothing, kPollTimeout, peers_.quorum());
  if (!replies) co_return error_of(replies);
  Coverage held;
  for (const pb::ShareReply& reply : *replies) held.extend(Coverage{reply.header().ends()});
  for (const Named& named : all) {
    if (!named.order || !lacks_order(named, held)) continue;
    orders_.insert(named);
    note_order(named, 0);
  }
  co_return Result<>{};
}

bool MissingSnapshots::lacks_order(const Named& named, const Coverage& held) const {
  const Receipt order = named.order.value_or(Receipt{});
  if (named.snapshot <= roster_.missing().settled() || roster_.has_given_up_log_of(order)) return false;

  std::vector<Rescue> rescues = roster_.rescues();
  std::erase_if(rescues,
                [&](const Rescue& one) { return one.writer != order.writer || one.epoch <= order.position.epoch; });
  const auto holds_it = [&](const Gap& gap) { return gap.holds(order); };
  // A loss with no rescue was accepted.
  if (rescues.empty() && std::ranges::any_of(roster_.losses(), holds_it)) return false;
  if (std::ranges::none_of(logs_.gaps(), holds_it)) return !held.covers(order) && !logs_.covered().covers(order);
  return std::ranges::none_of(
      rescues, [&](const Rescue& one) { return one.holds(order.position) && logs_.covered().covers(one.successor); });
}

void MissingSnapshots::note_order(const Named& named, SnapshotId back_in) {
  pb::Missing news;
  pb::MissingOrder& order = *news.mutable_order();
  order.set_snapshot(named.snapshot);
  wire::save(named.order.value_or(Receipt{}), *order.mutable_receipt());
  order.set_back_in(back_in);
  roster_.note_missing(news);
}

SnapshotId MissingSnapshots::newest_published() const {
  const ManifestPtr newest = catalog_.newest(pb::STAGE_PUBLISHED);
  return newest ? newest->id : 0;
}

void MissingSnapshots::look_again() {
  std::erase_if(orders_, [this](const Named& named) { return !lacks_order(named, {}); });
  if (const pb::MissingOrder& order = roster_.missing().order(); order.snapshot() != 0 && order.back_in() == 0) {
    const Named named{order.snapshot(), wire::receipt_in(order.receipt())};
    if (!lacks_order(named, {})) note_order(named, newest_published());
  }
  const SnapshotId id = roster_.missing().ahead();
  if (id <= roster_.missing().settled()) return;
  if (const ManifestPtr later = catalog_.passing_over(id)) note(id, later->seen_below - 1, true);
}

void MissingSnapshots::settle(SnapshotId through) {
  pb::Missing news;
  news.set_settled(through);
  roster_.note_missing(news);
}

void MissingSnapshots::give_up() {
  settle(std::max({roster_.missing().ahead(), roster_.missing().passed_over(), catalog_.newest_id()}));
}

void MissingSnapshots::note(SnapshotId id, SnapshotId last_kept, bool is_passed_over) {
  const SnapshotId settled = roster_.missing().settled();
  const bool is_from_before_init = !roster_.has_seen_restart();
  if (is_from_before_init || (settled != 0 && last_kept <= settled)) return settle(id);
  pb::Missing news;
  is_passed_over ? news.set_passed_over(id) : news.set_ahead(id);
  roster_.note_missing(news);
}

}  // namespace kestrel::store
