#include "ingest/history/week_keeper.h"

#include <spdlog/spdlog.h>

#include "history/carry_week.h"
#include "history/usual.h"
#include "map/road_squares.h"
#include "snapshot/format.h"
#include "snapshot/overrides.h"
#include "snapshot/places.h"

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
bool inherits(const Request& request) { return !snapshot::blobs_of_weeks_to_inherit(request).empty(); }

}  // namespace

std::vector<store::BlobHash> WeekKeeper::named_by(const Request& request) const {
  std::vector<store::BlobHash> hashes = snapshot::blobs_of_weeks_to_inherit(request);
  if (!inherits(request)) append(request.previous().week(), hashes);
  for (const Stored& offered : request.offered_weeks()) append(offered, hashes);
  for (const snapshot::pb::Override& vendor : request.vendors()) hashes.push_back(vendor.blob());
  std::ranges::copy(loan_due(request, request.previous().week()).blobs(), std::back_inserter(hashes));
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
  const Result<Stored> base = base_for(request);
  Update update{.week = base.value_or(Stored{}),
                .weeks_inherited = base ? snapshot::mark_of_weeks_to_inherit(request) : 0,
                .problem = base ? "" : base.error().message};
  if (base && request.level() >= 1) {
    if (const Result<> learned = learn(update.week); !learned)
      spdlog::warn("region {} cannot add to its week yet: {}", region_, learned.error().message);
    for (const Stored& offered : request.offered_weeks()) {
      if (const Result<> added = add_offered(offered, update.week); !added)
        spdlog::warn("region {} passes over an imported week: {}", region_, added.error().message);
    }
    if (const Result<> borrowed = borrow(loan_due(request, update.week), update.week); !borrowed)
      spdlog::warn("region {} cannot take on the cars' week yet: {}", region_, borrowed.error().message);
  }
  update.expected = expect(request, update.week, unix_ms);
  update.vendors = vendors_.places();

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
  const Stored& previous = request.previous().week();
  if (std::ranges::find_first_of(lost, snapshot::blobs_of(previous)) == lost.end()) return previous;
  spdlog::error("region {}'s week is lost from every ingest node; import its history again", region_);
  Stored empty;
  empty.set_generation(previous.generation() + 1);
  return empty;
}

Result<Stored> WeekKeeper::inherit(const Request& request) {
  const std::vector<store::BlobHash> needed = snapshot::blobs_of_weeks_to_inherit(request);
  if (const auto late = std::ranges::count_if(needed, [this](store::BlobHash hash) { return !blobs_.contains(hash); }))
    return error(Code::kUnavailable, "{} of its {} blobs have yet to reach its owner", late, needed.size());

  history::Carried all;
  int64_t used_from_unix_ms = INT64_MAX;
  const auto take = [&](const map::Map& map, RegionId region, const Stored& stored, const auto& add) -> Result<> {
    const Result<Week> known = snapshot::load_week(map, region, stored, snapshot::source_of(blobs_));
    if (!known && !request.may_leave_weeks())
      return error(Code::kDataLoss, "{}; to go on without it, repeat the command with --force", known.error().message);
    if (!known) spdlog::error("region {} leaves a week behind, as ordered: {}", region_, known.error().message);
    if (!known || known->roads.empty()) return {};
    add(*known);
    used_from_unix_ms = std::min(used_from_unix_ms, stored.used_from_unix_ms());
    return {};
  };
  for (const auto& source : request.inheritance().sources()) {
    const Result<> carried = maps_->find(request.inheritance().map()).and_then([&](const map::Map& from) {
      const RegionId region{source.region()};
      return take(from, region, source.week(), [&](const Week& known) {
        history::carry_week(from, region, known, map_, region_, history::slot_at(request.unix_ms()), all);
      });
    });
    if (!carried) return error_of(carried);
  }
  const Result<> restored = take(map_, region_, request.former_week(),
                                 [&](const Week& former) { history::restore_week(map_, region_, former, all); });
  if (!restored) return error_of(restored);

  Stored stored;
  if (all.week.roads.empty()) return stored;
  save(all.week, stored, ~history::DayParts{});
  stored.set_used_from_unix_ms(used_from_unix_ms);
  return stored;
}

Result<> WeekKeeper::learn(Stored& stored) {
  if (lessons_.empty()) return {};
  const Result<Week> index = snapshot::load_week_index(map_, stored, snapshot::source_of(blobs_));
  if (!index) return error_of(index);
  std::erase_if(lessons_, [&](const history::Lesson& lesson) { return index->knows(lesson.source); });
  if (lessons_.empty()) return {};

  history::DayParts parts;
  for (const history::Lesson& lesson : lessons_) parts |= Week::parts_for(map_, lesson.source.slot);
  return snapshot::load_week(map_, region_, stored, snapshot::source_of(blobs_), parts).map([&](Week week) {
    // The calendar may have been set back since the first lesson.
    const int64_t used_from_unix_ms = lessons_.front().source.slot * history::kSlotMs + kUnusedForMs;
    if (week.roads.empty() || used_from_unix_ms < stored.used_from_unix_ms())
      stored.set_used_from_unix_ms(used_from_unix_ms);
    for (const history::Lesson& lesson : lessons_) week.learn(map_, region_, lesson);
    save(week, stored, parts);
  });
}

Result<> WeekKeeper::add_offered(const Stored& offered, Stored& stored) {
  const snapshot::BlobSource blobs = snapshot::source_of(blobs_);
  Result<Week> own = snapshot::load_week_index(map_, stored, blobs);
  Result<Week> more = snapshot::load_week_index(map_, offered, blobs);
  if (own && more && own->knows_any_of(*more)) return {};
  own = snapshot::load_week(map_, region_, stored, blobs);
  more = snapshot::load_week(map_, region_, offered, blobs);
  if (!own || !more) return error_of(own ? more : own);
  if (more->sources().empty()) return error(Code::kInvalidArgument, "it does not say what it was learned from");
  if (more->sources().front().slot == history::kRepeatsSlot) {
    history::join_week(map_, region_, *more, *own);
  } else {
    own->add(*more);
  }
  save(*own, stored, ~history::DayParts{});
  stored.clear_used_from_unix_ms();
  return {};
}

WeekLoan WeekKeeper::loan_due(const Request& request, const Stored& stored) const {
  WeekLoan loan;
  for (const snapshot::pb::Lender& lender : request.lenders()) {
    if (const RegionId region{lender.region()}; map_.regions().contains(region)) loan.add(region, lender.seal());
  }
  if (loan.empty()) return loan;
  const Result<Week> index = snapshot::load_week_index(map_, stored, snapshot::source_of(blobs_));
  return index && !loan.is_in(*index) ? loan : WeekLoan{};
}

Result<> WeekKeeper::borrow(const WeekLoan& loan, Stored& stored) {
  const auto is_here = [this](store::BlobHash hash) { return blobs_.contains(hash); };
  if (loan.empty() || !std::ranges::all_of(loan.blobs(), is_here)) return {};
  const snapshot::BlobSource blobs = snapshot::source_of(blobs_);
  Result<Week> week = snapshot::load_week(map_, region_, stored, blobs);
  if (!week) return error_of(week);
  return loan.pay_into(*week, map_, region_, twins_(), blobs).map([&](bool has_gained) {
    save(*week, stored, ~history::DayParts{});
    if (has_gained) stored.clear_used_from_unix_ms();
  });
}

void WeekKeeper::save(const Week& week, Stored& stored, history::DayParts parts) {
  snapshot::save_week(week, stored, blobs_, parts);
  stored.set_map(map_.id());
  std::set<Square> squares;
  for (uint32_t index = 0; index < week.roads.size(); ++index) {
    if (week.roads[index].passages() > 0) map::add_squares_of(map_, map_.region(region_).segments[index], squares);
  }
  snapshot::set_squares(squares, *stored.mutable_square_steps());
  stored.set_generation(stored.generation() + 1);
}

std::optional<traffic::Expected> WeekKeeper::expect(const Request& request, const Stored& stored, int64_t unix_ms) {
  const history::Slot slot = history::slot_at(unix_ms);
  traffic::Expected expected{.is_learned = snapshot::is_in_use(stored, unix_ms)};
  std::vector<uint64_t> from;
  if (expected.is_learned) append(stored, from = {static_cast<uint64_t>(slot)});
  const VendorLayer::Files vendors = VendorLayer::usable(request, blobs_, unix_ms);
  VendorLayer::append_key(vendors, from);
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
  vendors_.lay(vendors, blobs_, map_, region_, expected);
  expected_from_ = std::move(from);
  return expected;
}

}  // namespace kestrel::ingest
