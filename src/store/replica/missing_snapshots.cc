#include "store/replica/missing_snapshots.h"

#include <algorithm>

namespace kestrel::store {
namespace {

constexpr Duration kPollTimeout = 2s;

// Whether the rescuer's copy of the log got as far as the order. One from the other side of the order's fork goes on
// beyond it too, but has passed over it.
bool has_reached(const Rescue& rescue, const Receipt& order, const std::vector<Gap>& gaps) {
  const auto is_passed_over = [&](const Gap& gap) { return gap.holds(order) && rescue.through >= gap.before; };
  return rescue.writer == order.writer && rescue.epoch > order.position.epoch && rescue.through >= order.position &&
         std::ranges::none_of(gaps, is_passed_over);
}

}  // namespace

SnapshotId MissingSnapshots::id() const {
  const pb::Missing& missing = roster_.missing();
  if (is_ahead() || is_being_passed_over()) return missing.ahead();
  if (missing.passed_over() > missing.settled()) return missing.passed_over();
  SnapshotId id = orders_.empty() ? 0 : orders_.rbegin()->snapshot;
  if (const pb::MissingOrder& order = missing.order(); order.back_in() == 0 || order.back_in() > newest_published())
    id = std::max(id, order.snapshot());
  if (id == 0 && roster_.eras().has_rival()) id = std::max<SnapshotId>(catalog_.newest_id(), 1);
  // No grant may be older than the id, so it must not fall when the snapshots are back before the order.
  return id == 0 ? 0 : std::max(id, missing.ahead());
}

bool MissingSnapshots::is_ahead() const {
  return roster_.missing().ahead() > std::max(roster_.missing().settled(), catalog_.newest_id());
}

bool MissingSnapshots::is_being_passed_over() const {
  const SnapshotId id = roster_.missing().ahead();
  const auto passes_over = [id](const ManifestPtr& next) {
    return next->seen_below != 0 && next->seen_below <= id && id < next->id;
  };
  return id > roster_.missing().settled() &&
         (catalog_.passing_over(id) || std::ranges::any_of(catalog_.furthest(), passes_over));
}

net::Task<Result<>> MissingSnapshots::look_for(std::set<Named> all) {
  const auto may_be_news = [this](const Named& named) {
    return !roster_.excuses(named.era) &&
           (named.snapshot > catalog_.newest_id() || !roster_.eras().knows(named.era.id));
  };
  if (std::ranges::any_of(all, may_be_news)) {
    const Result<> learnt = co_await snapshots_.learn_newest();
    if (!learnt) co_return learnt;
  }
  for (const Named& named : all) {
    if (!roster_.excuses(named.era)) roster_.note_rival(named.era.id);
    if (!named.order) look_for_snapshot(named);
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

void MissingSnapshots::look_for_snapshot(const Named& named) {
  const SnapshotId id = named.snapshot;
  pb::Missing news;
  if (roster_.excuses(named.era)) {
    if (id > catalog_.newest_id()) news.set_skipped(id);
  } else if (is_from_before_init(named)) {
    news.set_before_init(id);
    if (id > catalog_.newest_id()) news.set_skipped(id);
  } else if (id > catalog_.newest_id()) {
    news.set_ahead(id);
  } else if (catalog_.passing_over(id)) {
    news.set_passed_over(id);
  }
  roster_.note_missing(news);
}

bool MissingSnapshots::is_from_before_init(const Named& named) const {
  const bool is_absent = named.snapshot > catalog_.newest_id() || catalog_.passing_over(named.snapshot);
  return named.era.cluster == 0 && is_absent &&
         (named.snapshot <= roster_.missing().before_init() || !roster_.has_seen_restart());
}

// A rescue records the stretches whose orders it has brought back. Earlier releases have stored only how far its
// manifest had got, so the rest of this works out what that shows. Within an era, only a rescue settles snapshots.
bool MissingSnapshots::is_brought_back(const Named& named, const Receipt& order) const {
  const pb::Missing& missing = roster_.missing();
  const auto has_it = [&](const pb::Loss& stretch) { return wire::gap_in(stretch).holds(order); };
  if (std::ranges::any_of(missing.read_back(), has_it)) return true;
  if (named.snapshot <= roster_.eras().began_after() || named.snapshot > missing.settled()) return false;
  if (!missing.has_brought_back()) return true;
  const Position reached = Coverage{missing.brought_back()}.of(order.writer);
  const auto is_passed_over = [&](const Gap& gap) { return gap.holds(order) && reached >= gap.before; };
  if (std::ranges::none_of(logs_.gaps(), is_passed_over)) return reached >= order.position;
  // The manifest of a later fork is beyond the order's gap whether it has the order or not. So something else must
  // show that the order came back from its own fork.
  const auto had_it = [&](const Rescue& one) { return has_reached(one, order, logs_.gaps()); };
  return std::ranges::any_of(roster_.rescues(), had_it) ||
         (missing.order().back_in() != 0 && wire::receipt_in(missing.order().receipt()) == order);
}

bool MissingSnapshots::lacks_order(const Named& named, const Coverage& held) const {
  const Receipt order = named.order.value_or(Receipt{});
  if (is_brought_back(named, order) || roster_.excuses(named.era)) return false;

  std::vector<Rescue> rescues = roster_.rescues();
  std::erase_if(rescues,
                [&](const Rescue& one) { return one.writer != order.writer || one.epoch <= order.position.epoch; });
  const auto holds_it = [&](const Gap& gap) { return gap.holds(order); };
  if (std::ranges::none_of(logs_.gaps(), holds_it)) return !held.covers(order) && !logs_.covered().covers(order);
  return std::ranges::none_of(rescues, [&](const Rescue& one) {
    return one.holds(order.position) && has_reached(one, order, logs_.gaps()) && logs_.covered().covers(one.successor);
  });
}

void MissingSnapshots::note_order(const Named& named, SnapshotId back_in) {
  pb::Missing news;
  pb::MissingOrder& order = *news.mutable_order();
  order.set_snapshot(named.snapshot);
  wire::save(named.order.value_or(Receipt{}), *order.mutable_receipt());
  order.set_back_in(back_in);
  order.set_era(named.era.id);
  news.set_least_target(back_in);
  roster_.note_missing(news);
}

SnapshotId MissingSnapshots::newest_published() const {
  const ManifestPtr newest = catalog_.newest(pb::STAGE_PUBLISHED);
  return newest ? newest->id : 0;
}

void MissingSnapshots::look_again() {
  std::erase_if(orders_, [this](const Named& named) { return !lacks_order(named, {}); });
  if (const pb::MissingOrder& order = roster_.missing().order(); order.snapshot() != 0 && order.back_in() == 0) {
    const Named named{order.snapshot(), {roster_.cluster(), order.era()}, wire::receipt_in(order.receipt())};
    if (!lacks_order(named, {})) note_order(named, newest_published());
  }
  const SnapshotId id = roster_.missing().ahead();
  if (id <= roster_.missing().settled() || !catalog_.passing_over(id)) return;
  pb::Missing news;
  news.set_passed_over(id);
  roster_.note_missing(news);
}

void MissingSnapshots::settle(const Manifest& through, pb::Missing news, SnapshotId back_in) {
  news.set_settled(through.id);
  through.covered_everywhere().save(*news.mutable_brought_back());
  news.set_least_target(back_in);
  roster_.note_missing(news);
}

void MissingSnapshots::give_up(uint64_t era) {
  const pb::Missing& missing = roster_.missing();
  roster_.begin_era(era, std::max({missing.ahead(), missing.passed_over(), missing.settled(), catalog_.newest_id()}));
  orders_.clear();
}

}  // namespace kestrel::store
