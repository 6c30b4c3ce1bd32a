#include "ingest/history/week_keeper.h"

#include <spdlog/spdlog.h>

#include "history/carry_week.h"
#include "history/usual.h"
#include "map/road_squares.h"
#include "snapshot/dates.h"
#include "snapshot/format.h"
#include "snapshot/overrides/overrides.h"
#include "snapshot/places.h"
#include "snapshot/week/week_damage.h"

namespace kestrel::ingest {
namespace {

using history::Week;
using Request = snapshot::pb::SealRequest;
using Stored = snapshot::pb::Week;

// A week that is learned live comes into use once its first half hour is about to come round again.
constexpr int64_t kUnusedForMs = int64_t{23} * 3'600'000;
constexpr size_t kMostLessons = 4;

void append(const Stored& week, std::vector<store::BlobHash>& hashes) {
  std::ranges::copy(snapshot::blobs_of(week), std::back_inserter(hashes));
}

// Until the switch, `previous` is at most some owner's offer, whose week may be behind the served map's.
bool inherits(const Request& request) { return snapshot::mark_of_weeks_to_inherit(request) != 0; }

// In the order in which they left for the other map.
std::map<RegionId, const Stored*> former_weeks(const Request& request, RegionId own) {
  std::map<RegionId, const Stored*> weeks{{own, &request.former_week()}};
  for (const auto& source : request.former_neighbours()) weeks[RegionId{source.region()}] = &source.week();
  return weeks;
}

enum Side : uint8_t { kWhole, kProbes, kVendors, kSides };
using Sides = std::array<Week, kSides>;

Result<Sides> load_sides(const map::Map& map, RegionId region, const Stored& stored, const snapshot::Blobs& blobs,
                         history::DayParts parts = ~history::DayParts{}) {
  Sides sides;
  for (size_t side = 0; const Stored* one : {&stored, &stored.probes(), &stored.vendors()}) {
    Result<Week> week = snapshot::load_week(map, region, *one, snapshot::source_of(blobs), parts);
    if (!week) return error_of(week);
    sides[side++] = std::move(*week);
  }
  return sides;
}

// When a week of just those probes comes into use. One of none waits for a lesson, an import or a loan.
int64_t first_use_of(const Week& probes) {
  if (std::ranges::any_of(probes.sources(), &history::Source::is_of_file)) return 0;
  const auto first = std::ranges::find_if(probes.sources(), &history::Source::is_live);
  return first == probes.sources().end() ? INT64_MAX : first->slot * history::kSlotMs + kUnusedForMs;
}

Stored side_of(const Stored& week) {
  Stored side;
  side.set_index(week.index());
  *side.mutable_roads() = week.roads();
  *side.mutable_hours() = week.hours();
  return side;
}

}  // namespace

std::vector<store::BlobHash> WeekKeeper::named_by(const Request& request) const {
  std::vector<store::BlobHash> hashes = snapshot::blobs_of_weeks_to_inherit(request);
  if (!inherits(request)) append(request.previous().week(), hashes);
  for (const Stored& offered : request.offered_weeks()) append(offered, hashes);
  for (const snapshot::pb::Override& vendor : request.vendors()) hashes.push_back(vendor.blob());
  const bool may_change = inherits(request) || !request.offered_weeks().empty();
  const WeekLoan loan = loan_due(request, may_change ? Stored::default_instance() : request.previous().week());
  std::ranges::copy(loan.blobs(), std::back_inserter(hashes));
  return hashes;
}

std::vector<store::BlobHash> WeekKeeper::wanted(const Request& request) const {
  std::vector<store::BlobHash> hashes = named_by(request);
  std::erase_if(hashes, [this](store::BlobHash hash) { return blobs_.contains(hash); });
  return hashes;
}

void WeekKeeper::supply(store::BlobHash hash, std::string blob) {
  blobs_[hash] = std::make_shared<const std::string>(std::move(blob));
}

WeekKeeper::Update WeekKeeper::update(const Request& request, std::vector<history::Lesson> lessons, int64_t unix_ms) {
  std::ranges::move(lessons, std::back_inserter(lessons_));
  while (lessons_.size() > kMostLessons) lessons_.pop_front();
  level_ = request.level();
  const Result<Stored> base = base_for(request);
  Update update{.week = base.value_or(Stored{}),
                .weeks_inherited = base ? snapshot::mark_of_weeks_to_inherit(request) : 0,
                .problem = base ? "" : base.error().message};
  if (level_ >= 2 && !inherits(request)) check_readable(update.week);
  if (base && level_ >= 1) {
    if (const Result<> learned = learn(update.week); !learned)
      spdlog::warn("region {} cannot add to its week yet: {}", region_, learned.error().message);
    for (const Stored& offered : request.offered_weeks()) {
      if (const Result<> added = add_offered(offered, update.week); !added)
        spdlog::warn("region {} passes over an imported week: {}", region_, added.error().message);
    }
    if (const Result<> borrowed = borrow(loan_due(request, update.week), update.week); !borrowed)
      spdlog::warn("region {} cannot take on the cars' week yet: {}", region_, borrowed.error().message);
    strike_off(request, update.week);
  }
  update.expected = expect(request, update.week, unix_ms);
  update.vendors = vendors_.places();
  update.yielded = vendors_.yielded();
  update.needs_no_loan = vendors_.needs_no_loan();

  const std::vector<store::BlobHash> stored = snapshot::blobs_of(request.previous().week());
  std::vector<store::BlobHash> kept = named_by(request);
  if (inherited_) append(*inherited_, kept);
  for (const store::BlobHash hash : snapshot::blobs_of(update.week)) {
    kept.push_back(hash);
    if (blobs_.contains(hash) && (request.rewrite() || std::ranges::count(stored, hash) == 0))
      update.new_blobs.push_back(*blobs_[hash]);
  }
  std::erase_if(blobs_, [&](const auto& blob) { return std::ranges::count(kept, blob.first) == 0; });
  return update;
}

Result<Stored> WeekKeeper::base_for(const Request& request) {
  const std::vector<store::BlobHash> lost = std::exchange(lost_, {});
  if (inherits(request)) {
    std::vector<uint64_t> from{snapshot::mark_of_weeks_to_inherit(request), request.may_leave_weeks() ? 1U : 0U};
    if (from != inherited_from_ || (!inherited_ && is_transient(inherited_.error().code)))
      inherited_ = inherit(request);
    inherited_from_ = std::move(from);
    return inherited_;
  }
  inherited_ = Stored{};
  inherited_from_.clear();
  Stored previous = request.previous().week();
  if (previous.summary().index() != previous.index()) {
    if (const Result<Week> index = load_index(previous)) snapshot::renew_summary(*index, previous);
  }
  if (snapshot::cut_out(lost, previous))
    spdlog::error("part of region {}'s week is lost from every ingest node; import its history again", region_);
  return previous;
}

void WeekKeeper::strike_off(const Request& request, Stored& stored) const {
  if (!stored.has_damage() || !loan_due(request, stored).empty()) return;
  if (const Result<Week> index = load_index(stored)) snapshot::strike_off(*index, stored);
}

// A query node may not decide this, or one snapshot would have two meanings.
void WeekKeeper::check_readable(Stored& stored) {
  const std::vector<store::BlobHash> hashes = snapshot::blobs_of(stored);
  if (hashes != checked_) {
    if (!has_all(hashes)) return;
    const Result<Sides> read = load_sides(map_, region_, stored, blobs_);
    if (!read) spdlog::error("region {} cannot use its week: {}; an import replaces it", region_, read.error().message);
    checked_ = hashes;
    is_unreadable_ = !read;
  }
  if (stored.unreadable() == is_unreadable_) return;
  stored.set_unreadable(is_unreadable_);
  stored.set_generation(stored.generation() + 1);
}

Result<Stored> WeekKeeper::inherit(const Request& request) {
  const std::vector<store::BlobHash> needed = snapshot::blobs_of_weeks_to_inherit(request);
  if (const auto late = std::ranges::count_if(needed, [this](store::BlobHash hash) { return !blobs_.contains(hash); }))
    return error(Code::kUnavailable, "{} of its {} blobs have yet to reach its owner", late, needed.size());

  const auto has_probes_apart = [](const auto& source) { return source.week().has_probes(); };
  const bool keeps_apart =
      request.former_week().has_probes() || std::ranges::any_of(request.inheritance().sources(), has_probes_apart);
  const auto has_probes = [](const Stored& week) {
    return !(week.has_probes() ? week.probes() : week).roads().empty();
  };
  // A week of vendors alone is set apart when the first probes come.
  const bool is_mixed =
      has_probes(request.former_week()) ||
      std::ranges::any_of(request.inheritance().sources(), has_probes, &snapshot::pb::Inheritance::Source::week);
  bool keeps_vendors = keeps_apart && is_mixed && !traffic::borrows_from_cars(map_.profile_of(region_));
  std::array<history::Carried, kSides> carried;
  int64_t used_from_unix_ms = INT64_MAX;
  const auto take = [&](const map::Map& map, RegionId region, const Stored& stored, const auto& add) -> Result<> {
    Result<Sides> known = load_sides(map, region, stored, blobs_);
    if (!known && !request.may_leave_weeks())
      return error(Code::kDataLoss, "{}; to go on without it, repeat the command with --force", known.error().message);
    if (!known) spdlog::error("region {} leaves a week behind, as ordered: {}", region_, known.error().message);
    if (!known || (*known)[kWhole].roads.empty()) return {};
    auto& [whole, apart, vendors] = *known;
    const Week& probes = stored.has_probes() || whole.is_vendors_alone() ? apart : whole;
    add(whole, probes, kWhole);
    if (keeps_apart) add(probes, probes, kProbes);
    const bool is_probes_alone = !stored.has_probes() && !whole.knows({history::kVendorsSlot, {}});
    keeps_vendors &= stored.has_vendors() || whole.is_vendors_alone() || is_probes_alone;
    if (keeps_vendors) add(stored.has_vendors() || is_probes_alone ? vendors : whole, Week{}, kVendors);
    used_from_unix_ms = std::min(used_from_unix_ms, stored.used_from_unix_ms());
    return {};
  };
  std::vector<std::pair<map::Map, RegionId>> visited;
  for (const auto& source : request.inheritance().sources()) {
    const Result<> taken = maps_->find(request.inheritance().map()).and_then([&](const map::Map& from) {
      const RegionId region{source.region()};
      visited.emplace_back(from, region);
      return take(from, region, source.week(), [&](const Week& known, const Week& probes, Side side) {
        history::carry_week(from, region, known, probes, map_, region_, history::slot_at(request.unix_ms()),
                            carried[side]);
      });
    });
    if (!taken) return error_of(taken);
    // Hours pass to another map with their roads.
    if (source.week().damage().lacks_roads() && !request.may_leave_weeks())
      return error(Code::kDataLoss,
                   "it is damaged; import its history again first, or repeat the command with --force");
  }
  history::Echo way{map_, region_};
  if (!request.former_week().roads().empty()) {
    for (const auto& [other, through] : visited) way.pass_through(other, through);
  }
  std::vector echoes(kSides, way);
  for (const auto& [region, stored] : former_weeks(request, region_)) {
    const auto send = [&](const Week& former, const Week&, Side side) { echoes[side].send(region, former); };
    if (const Result<> sent = take(map_, region, *stored, send); !sent) return error_of(sent);
  }
  const Result<> restored = take(map_, region_, request.former_week(), [&](const Week& former, const Week&, Side side) {
    carried[side].echo = echoes[side].receive();
    history::restore_week(map_, region_, former, carried[side]);
  });
  if (!restored) return error_of(restored);

  auto& [all, of_probes, of_vendors] = carried;
  Stored heir;
  all.week.awaited = inherit_damage(request, heir);
  if (all.week.roads.empty() && !heir.has_damage()) return Stored{};
  all.week.roads.resize(map_.region(region_).segments.size());
  if (keeps_apart) snapshot::save_week(of_probes.week, *heir.mutable_probes(), blobs_);
  if (keeps_vendors) {
    snapshot::save_week(of_vendors.week, *heir.mutable_vendors(), blobs_);
    history::mix_hours(map_, region_, of_probes.week, of_vendors.week, all.week);
  }
  WeekLoan::make_due(all.week);
  save(all.week, heir, ~history::DayParts{});
  heir.set_used_from_unix_ms(used_from_unix_ms);
  return heir;
}

std::set<history::Source> WeekKeeper::inherit_damage(const Request& request, Stored& heir) const {
  std::set<history::Source> files;
  const auto take = [&](const map::Map& map, RegionId region, const Stored& week) {
    if (week.losses() > heir.losses()) heir.set_losses(week.losses());
    if (!snapshot::is_damaged(week) || !history::shares_a_road(map, region, map_, region_)) return;
    if (week.borrows_damage()) heir.set_borrows_damage(true);
    if (!week.has_damage()) return;
    snapshot::pass_on(week.damage(), *heir.mutable_damage());
    if (const Result<Week> index = snapshot::load_week_index(map, week, snapshot::source_of(blobs_)))
      files.merge(snapshot::files_of(*index));
  };
  // A roll-back takes what comes back for the former weeks, with what was learned since.
  bool is_round_trip =
      std::ranges::none_of(request.former_neighbours(), &Stored::has_damage, &snapshot::pb::Inheritance::Source::week);
  for (const auto& source : request.inheritance().sources()) {
    take(maps_->find(request.inheritance().map()).value(), RegionId{source.region()}, source.week());
    is_round_trip &= !source.week().began_anew();
  }
  Stored former = request.former_week();
  if (!is_round_trip && !former.roads().empty()) snapshot::note_loss(former);
  take(map_, region_, former);
  return files;
}

Result<Week> WeekKeeper::load_index(const Stored& stored) const {
  return snapshot::load_week_index(map_, stored, snapshot::source_of(blobs_));
}

Result<Week> WeekKeeper::load(const Stored& stored) const {
  return snapshot::load_week(map_, region_, stored, snapshot::source_of(blobs_));
}

bool WeekKeeper::has_all(std::span<const store::BlobHash> hashes) const {
  return std::ranges::all_of(hashes, [this](store::BlobHash hash) { return blobs_.contains(hash); });
}

void WeekKeeper::set_apart(const Week& week, Stored& stored) const {
  if (level_ < 2) return;
  if (!stored.has_vendors() && !traffic::borrows_from_cars(map_.profile_of(region_))) {
    if (week.is_vendors_alone() && stored.probes().roads().empty()) *stored.mutable_vendors() = side_of(stored);
    if (!stored.has_probes()) stored.mutable_vendors();
  }
  if (!stored.has_probes()) *stored.mutable_probes() = week.has_probes() ? side_of(stored) : Stored{};
}

Result<> WeekKeeper::change(Stored& stored, history::DayParts parts, history::Slot kind, const Edit& add,
                            const Edit& fade) {
  const Result<Week> index = load_index(stored);
  if (!index) return error_of(index);
  const bool is_of_probes = kind >= 0 || kind == history::kRepeatsSlot;
  const bool is_of_vendor = kind == history::kVendorsSlot || kind == history::kVendorsRepeatsSlot;
  if (is_of_vendor || (kind >= 0 && index->is_vendors_alone())) set_apart(*index, stored);
  if (stored.has_vendors()) parts.set();
  Result<Sides> sides = load_sides(map_, region_, stored, blobs_, parts);
  if (!sides) return error_of(sides);
  auto& [week, probes, vendors] = *sides;

  const auto edit = [&](Week& side, Stored& apart, const Edit& apply) {
    apply(side);
    snapshot::save_week(side, apart, blobs_, parts);
  };
  if (stored.has_probes() && !is_of_vendor) edit(probes, *stored.mutable_probes(), add);
  if (stored.has_vendors() && (!is_of_probes || fade)) edit(vendors, *stored.mutable_vendors(), fade ? fade : add);
  add(week);
  if (stored.has_vendors()) history::mix_hours(map_, region_, probes, vendors, week);
  WeekLoan::make_due(week);
  save(week, stored, parts);
  return {};
}

Result<> WeekKeeper::learn(Stored& stored) {
  if (lessons_.empty() || stored.unreadable()) return {};
  const Result<Week> index = load_index(stored);
  if (!index) return error_of(index);
  std::erase_if(lessons_, [&](const history::Lesson& lesson) { return index->knows(lesson.source); });
  if (lessons_.empty()) return {};

  history::DayParts parts;
  for (const history::Lesson& lesson : lessons_) parts |= Week::parts_for(map_, lesson.source.slot);
  const auto add = [this](Week& week) {
    for (const history::Lesson& lesson : lessons_) week.learn(map_, region_, lesson);
  };
  const auto fade = [this](Week& week) {
    for (const history::Lesson& lesson : lessons_) week.fade_for(map_, region_, lesson);
  };
  const bool is_first = stored.roads().empty();
  return change(stored, parts, lessons_.back().source.slot, add, fade).map([&] {
    if (const uint32_t owed = stored.damage().half_hours_owed(); owed != 0)
      stored.mutable_damage()->set_half_hours_owed(owed - std::min<uint32_t>(owed, lessons_.size()));
    // The calendar may have been set back since the first lesson.
    const int64_t used_from_unix_ms = lessons_.front().source.slot * history::kSlotMs + kUnusedForMs;
    if (is_first || used_from_unix_ms < stored.used_from_unix_ms()) stored.set_used_from_unix_ms(used_from_unix_ms);
  });
}

Result<> WeekKeeper::drop_loan(Stored& stored) {
  Result<Sides> sides = load_sides(map_, region_, stored, blobs_);
  if (!sides) return error_of(sides);
  Week ridden = has_own_say() ? std::move((*sides)[kProbes]) : Week{};
  stored.clear_hours();
  stored.clear_borrows_damage();
  stored.set_used_from_unix_ms(first_use_of(ridden));
  save(WeekLoan::taken_out_of((*sides)[kWhole], std::move(ridden), map_, region_, twins_()), stored,
       ~history::DayParts{});
  return {};
}

// The order may rest on an old snapshot, so the week itself decides what is dropped.
Result<> WeekKeeper::reset(Stored& stored) {
  if (stored.has_damage() || stored.unreadable()) {
    stored = snapshot::reset_of(stored);
    stored.set_generation(stored.generation() + 1);
  } else if (traffic::borrows_from_cars(map_.profile_of(region_))) {
    if (const Result<> dropped = drop_loan(stored); !dropped) return dropped;
  } else {
    return {};
  }
  stored.set_losses(stored.losses() + 1);
  return {};
}

Result<> WeekKeeper::add_offered(const Stored& offered, Stored& stored) {
  if (offered.has_losses() && offered.losses() != stored.losses()) return {};
  if (offered.began_anew()) return reset(stored);
  const Result<Week> own = snapshot::index_for_imports(map_, stored, snapshot::source_of(blobs_));
  if (!own) return error_of(own);
  Result<Week> more = load_index(offered);
  if (more && own->knows_any_of(*more)) return {};
  more = load(offered);
  if (!more) return error_of(more);
  if (more->sources().empty()) return error(Code::kInvalidArgument, "it does not say what it was learned from");
  const history::Slot kind = more->sources().back().slot;
  const bool is_repeat = kind == history::kRepeatsSlot || kind == history::kVendorsRepeatsSlot;
  // It is only part of a file.
  if (is_repeat && snapshot::import_begins_anew(stored)) return {};
  Stored next = stored;
  if (snapshot::import_begins_anew(stored)) save(*own, next = snapshot::begun_anew(stored), ~history::DayParts{});
  const auto add = [&](Week& week) {
    if (is_repeat) {
      history::join_week(map_, region_, *more, week);
    } else {
      history::add_week(map_, region_, *more, week);
    }
  };
  return change(next, ~history::DayParts{}, kind, add).map([&] {
    next.clear_used_from_unix_ms();
    stored = std::move(next);
  });
}

WeekLoan WeekKeeper::loan_due(const Request& request, const Stored& stored) const {
  WeekLoan loan;
  // Release 0.9.0 would forecast otherwise from a borrowed week.
  if (stored.unreadable() || request.level() < 2) return loan;
  for (const snapshot::pb::Lender& lender : request.lenders()) {
    if (const RegionId region{lender.region()}; map_.regions().contains(region)) loan.add(region, lender.seal());
  }
  if (loan.empty()) return loan;
  const Result<Week> index = load_index(stored);
  return index && !loan.is_in(*index) ? loan : WeekLoan{};
}

Result<> WeekKeeper::borrow(const WeekLoan& loan, Stored& stored) {
  if (loan.empty() || !has_all(loan.blobs())) return {};
  // A loan replaces only the roads that it has, and the mark must not end before the remains are gone.
  if (stored.borrows_damage() && !loan.is_damaged()) {
    Stored next = stored;
    return drop_loan(next).and_then([&] { return borrow(loan, next); }).map([&] { stored = std::move(next); });
  }
  Result<Week> week = load(stored);
  if (!week) return error_of(week);
  if (has_own_say()) set_apart(*week, stored);
  Result<Week> ridden = has_own_say() ? load(stored.probes()) : Week{};
  if (!ridden) return error_of(ridden);
  const snapshot::BlobSource blobs = snapshot::source_of(blobs_);
  return loan.pay_into(*week, std::move(*ridden), map_, region_, twins_(), blobs).map([&](bool has_gained) {
    stored.set_borrows_damage(loan.is_damaged());
    save(*week, stored, ~history::DayParts{});
    if (has_gained) stored.clear_used_from_unix_ms();
  });
}

void WeekKeeper::save(const Week& week, Stored& stored, history::DayParts parts) {
  snapshot::save_week(week, stored, blobs_, parts);
  *stored.mutable_summary() = snapshot::summary_of(stored, week);
  stored.set_map(map_.id());
  std::set<Square> squares;
  for (uint32_t index = 0; index < week.roads.size(); ++index) {
    if (week.roads[index].passages() > 0) map::add_squares_of(map_, map_.region(region_).segments[index], squares);
  }
  snapshot::set_squares(squares, *stored.mutable_square_steps());
  stored.set_generation(stored.generation() + 1);
  if (parts.all() || !checked_.empty()) {
    checked_ = snapshot::blobs_of(stored);
    is_unreadable_ = false;
  }
}

std::optional<traffic::Expected> WeekKeeper::expect(const Request& request, const Stored& stored, int64_t unix_ms) {
  const history::Slot slot = history::slot_at(unix_ms);
  traffic::Expected expected{.is_learned = snapshot::is_in_use(stored, unix_ms)};
  std::vector<uint64_t> from;
  if (expected.is_learned) append(stored, from = {static_cast<uint64_t>(slot)});
  const VendorLayer::Files vendors =
      VendorLayer::usable(request, blobs_, snapshot::moment_of(request).date_of(unix_ms));
  VendorLayer::append_key(vendors, request, from);
  if (from == expected_from_) {
    vendors_.redate(vendors);
    return std::nullopt;
  }
  if (expected.is_learned) {
    const Result<Week> week =
        snapshot::load_week(map_, region_, stored, snapshot::source_of(blobs_), Week::parts_for(map_, slot));
    if (!week) return std::nullopt;
    expected.roads = history::UsualTraffic{map_, region_, *week}.at(map_, *week, slot);
  }
  std::span<const traffic::BorrowedSpeeds::Twin> twins;
  if (!vendors.empty() && !request.lenders().empty()) twins = twins_();
  vendors_.lay(vendors, blobs_, map_, region_, twins, expected);
  vendors_.yield(request, expected);
  expected_from_ = std::move(from);
  return expected;
}

}  // namespace kestrel::ingest
