#include "ingest/history/week_keeper.h"

#include <spdlog/spdlog.h>

#include "ingest/history/week_heir.h"
#include "ingest/history/week_offer.h"
#include "snapshot/dates.h"
#include "snapshot/week/old_format.h"
#include "snapshot/week/usual_reader.h"
#include "snapshot/week/week_damage.h"

namespace kestrel::ingest {
namespace {

using Request = snapshot::pb::SealRequest;
using Stored = snapshot::pb::Week;

constexpr size_t kMostLessons = 4;
// A command waits for each of its offers, so this is enough for as many commands at once.
constexpr int kMostOffersListed = 16;

void append(const Stored& week, std::vector<store::BlobHash>& hashes) {
  std::ranges::copy(snapshot::blobs_of(week), std::back_inserter(hashes));
}

// Until the switch, `previous` is at most some owner's offer, whose week may be behind the served map's.
bool inherits(const Request& request) { return snapshot::mark_of_weeks_to_inherit(request) != 0; }

}  // namespace

std::vector<store::BlobHash> WeekKeeper::named_by(const Request& request) const {
  std::vector<store::BlobHash> hashes = snapshot::blobs_of_weeks_to_inherit(request);
  if (!inherits(request)) append(request.previous().week(), hashes);
  for (const Stored& offered : request.offered_weeks()) append(offered, hashes);
  for (const snapshot::pb::Override& vendor : request.vendors()) hashes.push_back(vendor.blob());
  if (const std::optional<WeekLoan> loan = loan_due(request, request.previous().week()))
    std::ranges::copy(loan->blobs(), std::back_inserter(hashes));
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

WeekKeeper::Update WeekKeeper::update(const Request& request, std::span<const history::Lesson> lessons,
                                      int64_t unix_ms) {
  for (const std::set<history::Source> had = std::exchange(given_, {}); const history::Lesson& lesson : lessons) {
    given_.insert(lesson.source);
    if (!had.contains(lesson.source)) lessons_.push_back(lesson);
  }
  while (lessons_.size() > kMostLessons) lessons_.pop_front();
  const Result<Stored> base = base_for(request);
  Update update{.week = base.value_or(Stored{}),
                .weeks_inherited = base ? snapshot::mark_of_weeks_to_inherit(request) : 0,
                .problem = base ? "" : base.error().message};
  if (request.level() >= 2 && !inherits(request)) check_readable(update.week);
  if (base && request.level() >= snapshot::kWeekTablesLevel) {
    if (const Result<> changed = change(request, update.week); !changed)
      spdlog::warn("region {} cannot add to its week yet: {}", region_, changed.error().message);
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
    std::vector<uint64_t> from{snapshot::mark_of_weeks_to_inherit(request), request.may_leave_weeks() ? 1U : 0U,
                               request.level()};
    if (from != inherited_from_ || (!inherited_ && is_transient(inherited_.error().code)))
      inherited_ = inherit(request);
    inherited_from_ = std::move(from);
    return inherited_;
  }
  inherited_ = Stored{};
  inherited_from_.clear();
  Stored previous = request.previous().week();
  if (snapshot::cut_out(lost, previous))
    spdlog::error("part of region {}'s week is lost from every ingest node{}", region_,
                  previous.damage().lacks_files() ? "; import its history again" : "");
  return previous;
}

// A query node may not decide this, or one snapshot would have two meanings.
void WeekKeeper::check_readable(Stored& stored) {
  const bool is_old = snapshot::is_of_old_release(stored);
  if (!is_old && !stored.has_fit()) return;
  const std::vector<store::BlobHash> hashes = snapshot::blobs_of(stored);
  if (hashes != checked_) {
    if (!has_all(hashes)) return;
    const snapshot::BlobSource blobs = snapshot::source_of(blobs_);
    const Result<> read = snapshot::check_fits(map_, region_, stored).and_then([&] {
      const auto drop = [](const auto&) {};
      return is_old ? snapshot::load_old_week(map_, region_, stored, blobs).map(drop)
                    : snapshot::load_usual(map_, region_, stored.fit(), blobs).map(drop);
    });
    if (!read) spdlog::error("region {} cannot read its usual speeds: {}", region_, read.error().message);
    checked_ = hashes;
    is_unreadable_ = !read;
  }
  if (is_old ? stored.unreadable() == is_unreadable_ : !is_unreadable_) return;
  // Those of a week with tables are fitted again.
  is_old ? stored.set_unreadable(is_unreadable_) : stored.clear_fit();
  stored.set_generation(stored.generation() + 1);
}

Result<Stored> WeekKeeper::inherit(const Request& request) {
  const std::vector<store::BlobHash> needed = snapshot::blobs_of_weeks_to_inherit(request);
  if (const auto late = std::ranges::count_if(needed, [this](store::BlobHash hash) { return !blobs_.contains(hash); }))
    return error(Code::kUnavailable, "{} of its {} blobs have yet to reach its owner", late, needed.size());
  // Nodes of release 0.10.0 could not read the tables that a week is carried in.
  if (request.level() < snapshot::kWeekTablesLevel) {
    const auto must_be_carried = [&](const snapshot::pb::Inheritance::Source& source) {
      const Stored& week = source.week();
      return (!snapshot::blobs_of(week).empty() || week.has_damage()) &&
             !(week.unreadable() && request.may_leave_weeks());
    };
    if (std::ranges::none_of(request.inheritance().sources(), must_be_carried)) return request.former_week();
    return error(Code::kFailedPrecondition, "a week goes to a new map only once the cluster's upgrade is finished");
  }
  Result<WeekTables> week = inherit_tables(request, *maps_, map_, region_, snapshot::source_of(blobs_));
  if (!week) return error_of(week);
  Stored heir;
  if (week->tables.empty() && week->half_hours_owed == 0) return heir;
  heir.set_losses(request.former_week().losses());
  heir.set_borrows_damage(request.former_week().borrows_damage());
  for (const auto& source : request.inheritance().sources()) {
    heir.set_losses(std::max(heir.losses(), source.week().losses()));
    if (source.week().borrows_damage()) heir.set_borrows_damage(true);
  }
  if (traffic::borrows_from_cars(map_.profile_of(region_))) heir.set_loan(snapshot::kStaleLoan);
  save(*week, heir);
  return heir;
}

Result<WeekTables> WeekKeeper::load(const Stored& stored, WeekTables::Depth depth) const {
  if (stored.unreadable()) return WeekTables{map_, region_};
  const bool converts = depth == WeekTables::Depth::kSums && snapshot::is_of_old_release(stored);
  return WeekTables::load(map_, region_, stored, snapshot::source_of(blobs_), depth,
                          converts ? roads_apart() : std::vector<bool>{});
}

std::vector<bool> WeekKeeper::roads_apart() const {
  if (!twins_ || !traffic::borrows_from_cars(map_.profile_of(region_)) || !map_.has(Profile::kCar)) return {};
  std::vector<bool> is_apart(map_.region(region_).segments.size(), true);
  for (const traffic::BorrowedSpeeds::Twin& twin : twins_()) is_apart[twin.index] = false;
  return is_apart;
}

bool WeekKeeper::has_all(std::span<const store::BlobHash> hashes) const {
  return std::ranges::all_of(hashes, [this](store::BlobHash hash) { return blobs_.contains(hash); });
}

std::vector<const Stored*> WeekKeeper::offers_due(const Request& request, const Stored& stored) {
  std::vector<const Stored*> due;
  std::set<uint64_t> marks;
  for (const std::set<uint64_t> refused = std::exchange(refused_, {}); const Stored& offer : request.offered_weeks()) {
    const uint64_t mark = mark_of_offer(offer);
    if (refused.contains(mark)) refused_.insert(mark);
    // A second copy would be refused, and with it the first if this seal is not committed.
    if (offer.losses() != stored.losses() || !marks.insert(mark).second) continue;
    // An order to reset may rest on an old snapshot, so the week itself decides whether it is damaged.
    if (offer.is_reset() ? stored.has_damage() || stored.unreadable()
                         : !refused.contains(mark) && !has_taken(stored, offer) && has_all(snapshot::blobs_of(offer)))
      due.push_back(&offer);
  }
  return due;
}

bool WeekKeeper::take_offer(const Stored& offer, WeekTables& week, Stored& stored) {
  if (offer.losses() != stored.losses()) return false;
  if (offer.is_reset()) {
    week.reset();
    stored.set_losses(stored.losses() + 1);
    stored.clear_offers();
    return true;
  }
  const Result<> taken =
      WeekTables::load(map_, region_, offer, snapshot::source_of(blobs_)).and_then([&](WeekTables given) -> Result<> {
        if (snapshot::is_of_old_release(offer)) return error(Code::kInvalidArgument, "an earlier release has made it");
        if (is_to_regain(offer)) {
          for (WeekTable& table : given.tables) week.regain(std::move(table));
          return {};
        }
        if (given.tables.size() != 1 || given.tables[0].sources.empty())
          return error(Code::kInvalidArgument, "it does not say what it was learned from");
        WeekTable files = WeekTable::of_files(std::move(given.tables[0].sources), std::move(given.tables[0].sums));
        if (week.knows_any_of(files) != offer.is_repeat()) return error(Code::kAborted, "the week has changed since");
        offer.is_repeat() ? week.top_up(std::move(files)) : week.add(std::move(files));
        return {};
      });
  if (!taken) {
    spdlog::warn("region {} passes over an imported week: {}", region_, taken.error().message);
    refused_.insert(mark_of_offer(offer));
    return false;
  }
  if (stored.offers_size() == kMostOffersListed) stored.mutable_offers()->erase(stored.offers().begin());
  stored.add_offers(mark_of_offer(offer));
  return true;
}

// The cars' weeks of the next map are not known until it is served, so an heir keeps the loan that it has carried.
std::optional<WeekLoan> WeekKeeper::loan_due(const Request& request, const Stored& stored) const {
  if (stored.unreadable() || request.level() < snapshot::kWeekTablesLevel || inherits(request)) return std::nullopt;
  WeekLoan loan;
  for (const snapshot::pb::Lender& lender : request.lenders()) {
    if (const RegionId region{lender.region()}; map_.regions().contains(region)) loan.add(region, lender.seal());
  }
  return loan.is_due(stored) ? std::optional{loan} : std::nullopt;
}

Result<> WeekKeeper::change(const Request& request, Stored& stored) {
  if (study_ && study_->base != stored.SerializeAsString()) study_.reset();
  if (!lessons_.empty()) {
    if (const Result<WeekTables> known = load(stored, WeekTables::Depth::kSources))
      std::erase_if(lessons_, [&](const history::Lesson& lesson) { return known->knows(lesson.source); });
  }
  const std::vector<const Stored*> offers = offers_due(request, stored);
  std::optional<WeekLoan> loan = loan_due(request, stored);
  if (loan && !has_all(loan->blobs())) loan.reset();
  const auto has_roads = [](const snapshot::pb::WeekTable& table) { return !table.roads().empty(); };
  const bool lacks_fit =
      snapshot::is_of_old_release(stored) || (!stored.has_fit() && std::ranges::any_of(stored.tables(), has_roads));
  // A week that cannot be read is kept until an import or a reset replaces it.
  bool is_changed = !stored.unreadable() && (lacks_fit || loan || !lessons_.empty());
  if (!is_changed && offers.empty()) return {};
  // No seal may go out without usual speeds, and an offer lapses if it is not taken soon.
  if (beside_ && !lacks_fit && offers.empty()) return change_beside(request, stored);

  Result<WeekTables> week = load(stored, WeekTables::Depth::kSums);
  if (!week) {
    if (week.error().code == Code::kNotFound) return error_of(week);
    spdlog::error("region {} cannot use its week: {}; an import replaces it", region_, week.error().message);
    stored.set_unreadable(true);
    stored.set_generation(stored.generation() + 1);
    return {};
  }
  Stored next = stored;
  if (stored.unreadable() || snapshot::is_of_old_release(stored))
    next.set_loan(traffic::borrows_from_cars(map_.profile_of(region_)) ? snapshot::kStaleLoan : 0);
  for (const history::Lesson& lesson : lessons_) {
    if (!week->knows(lesson.source)) week->learn(lesson);
  }
  for (const Stored* offer : offers) is_changed |= take_offer(*offer, *week, next);
  if (loan) {
    Result<WeekTables::Weighed> lent = loan->sums(map_, region_, twins_(), snapshot::source_of(blobs_));
    if (!lent) spdlog::error("region {} cannot take on the cars' week: {}", region_, lent.error().message);
    if (lent) week->set_loan(std::move(*lent));
    next.set_loan(loan->mark());
    next.set_borrows_damage(loan->is_damaged());
  }
  if (!is_changed) return {};
  save(*week, next);
  stored = std::move(next);
  return {};
}

Result<> WeekKeeper::change_beside(const Request& request, Stored& stored) {
  if (!study_) {
    if (!has_all(snapshot::blobs_of(stored))) return error(Code::kNotFound, "its blobs have yet to arrive");
    study_ = start_study(request, stored);
  }
  if (study_->week.wait_for(0s) != std::future_status::ready) return {};
  const Result<Stored> studied = study_->week.get();
  if (!studied) {
    study_.reset();
    return error_of(studied);
  }
  const WeekKeeper& copy = *study_->keeper;
  blobs_.insert(copy.blobs_.begin(), copy.blobs_.end());
  watch_ = copy.watch_;
  checked_ = copy.checked_;
  is_unreadable_ = copy.is_unreadable_;
  stored = *studied;
  return {};
}

WeekKeeper::Study WeekKeeper::start_study(const Request& request, const Stored& stored) const {
  const auto copy = std::make_shared<WeekKeeper>(*this);
  copy->beside_ = {};
  // The twins' source goes on working for the seals, so the job gets a list of its own.
  if (twins_ && traffic::borrows_from_cars(map_.profile_of(region_)) && map_.has(Profile::kCar)) {
    const std::span<const traffic::BorrowedSpeeds::Twin> twins = twins_();
    copy->twins_ = [own = std::vector(twins.begin(), twins.end())] { return std::span{own}; };
  }
  const auto job = std::make_shared<std::packaged_task<Result<Stored>()>>([copy, request, week = stored]() mutable {
    return copy->change(request, week).map([&] { return std::move(week); });
  });
  Study study{stored.SerializeAsString(), copy, job->get_future().share()};
  beside_([job] { (*job)(); });
  return study;
}

void WeekKeeper::save(WeekTables& week, Stored& stored) {
  week.save(roads_apart(), stored, blobs_, &watch_);
  checked_ = snapshot::blobs_of(stored);
  is_unreadable_ = false;
}

std::optional<traffic::Expected> WeekKeeper::expect(const Request& request, const Stored& stored, int64_t unix_ms) {
  const history::Slot slot = history::slot_at(unix_ms);
  traffic::Expected expected{.is_learned = snapshot::is_in_use(stored, unix_ms)};
  std::vector<uint64_t> from;
  if (expected.is_learned) append(stored, from = {static_cast<uint64_t>(slot)});
  const VendorLayer::Files vendors =
      vendors_.usable(request, blobs_, snapshot::moment_of(request).date_of(unix_ms), has_new_probes_);
  VendorLayer::append_key(vendors, request, from);
  if (from == expected_from_) {
    vendors_.redate(vendors);
    return std::nullopt;
  }
  if (expected.is_learned) {
    const Result<snapshot::Usual> usual =
        snapshot::read_usual(map_, region_, stored, kOwnFeatureLevel, {&slot, 1}, snapshot::source_of(blobs_));
    if (!usual) return std::nullopt;
    expected.roads = usual->roads->at(map_, region_, usual->beats.front());
  }
  std::span<const traffic::BorrowedSpeeds::Twin> twins;
  if (!vendors.empty() && !request.lenders().empty()) twins = twins_();
  vendors_.lay(vendors, blobs_, map_, region_, twins, expected);
  vendors_.yield(request, expected);
  expected_from_ = std::move(from);
  return expected;
}

}  // namespace kestrel::ingest
