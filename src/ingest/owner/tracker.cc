#include "ingest/owner/tracker.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hash.h"
#include "base/timers.h"
#include "ingest/owner/checkpoint_format.h"
#include "ingest/owner/places_format.h"
#include "snapshot/format.h"
#include "traffic/steady_speeds.h"

namespace kestrel::ingest {
namespace {

// A new owner replays half a minute to find every driver again. Where that is many batches to search, it settles for
// the time in which nearly all drivers send two fixes. It never replays many fixes, since new ones would wait: a region
// so busy does not miss the stretch that each driver drove across the change of owner.
constexpr int64_t kReplayMs = 30'000;
constexpr int64_t kShortReplayMs = 8'000;
constexpr Duration kReplayWithin = 20s;
constexpr uint64_t kManyFixes = 500'000;
constexpr uint64_t kManyBatches = 10'000;
// A replay is cheapest in one piece, since only each driver's last fixes are matched.
constexpr size_t kMaxQueuedFixes = 1'000'000;

// A new owner matches up to so much again. Seals' bytes fall with it in proportion: see journal/checkpoints.md.
constexpr int64_t kCheckpointPeriodMs = 30'000;

// In all other rounds a follower takes the owner's word for the jams. This one shows if its own queues have diverged.
constexpr uint64_t kFollowerJudgesEvery = 12;

constexpr size_t kMaxHorizons = 512;

uint64_t batches_between(const store::Coverage& earlier, const store::Coverage& later) {
  uint64_t batches = 0;
  for (const auto& [writer, end] : later.ends()) {
    batches += end.index - (earlier.of(writer).epoch == end.epoch ? earlier.of(writer).index : 0);
  }
  return batches;
}

Moment moment_in(const snapshot::pb::Moment& stored) {
  return {stamp_from_ms(stored.stamp_ms()), stored.unix_ms(), static_cast<decltype(Moment::run)>(stored.run())};
}

void save_moment(Moment moment, snapshot::pb::Moment& stored) {
  stored.set_stamp_ms(to_ms(moment.stamp));
  stored.set_unix_ms(moment.unix_ms);
  stored.set_run(moment.run);
}

uint64_t hash_of_batches(std::span<const store::RegionRead::Item> items) {
  uint64_t hash = 0;
  for (const store::RegionRead::Item& item : items) hash = hash64(item.bytes, hash);
  return hash;
}

std::string_view bytes_of(const auto& values) {
  return {reinterpret_cast<const char*>(values.data()), std::span{values}.size_bytes()};
}

void serialize_coverage(Serializer& serializer, store::Coverage& coverage) {
  std::vector<store::Receipt> ends{coverage.ends().begin(), coverage.ends().end()};
  serializer(ends);
  coverage = {};
  for (const store::Receipt& end : ends) coverage.extend(end);
}

// Here and below, a binding stops compiling if a member is added and not listed.
void serialize_timeline(Serializer& serializer, Timeline& timeline) {
  auto& [resumed, lead_ms, periods] = timeline;
  serializer(resumed, lead_ms, periods);
}

std::shared_ptr<const Serializer> parcel_of(const auto& fill) {
  const auto parcel = std::make_shared<Serializer>(Serializer::saving_unredacted());
  fill(*parcel);
  return parcel;
}

}  // namespace

Moment checked_at(const snapshot::pb::Seal& seal) {
  return snapshot::moment_of(seal).at(stamp_from_ms(snapshot::checkpoint_of(seal).made_stamp_ms()));
}

snapshot::pb::Seal start_at(snapshot::pb::Seal seal, Stamp now) {
  if (const Stamp checked = checked_at(seal).stamp; checked != Stamp{} && now - checked > kReplayWithin)
    *seal.mutable_replay_from() = snapshot::checkpoint_of(seal).coverage();
  return seal;
}

void Tracker::Milestone::serialize(Serializer& serializer) {
  auto& [covers, stamp, fixes] = *this;
  serialize_coverage(serializer, covers);
  serializer(stamp, fixes);
}

void Tracker::Progress::serialize(Serializer& serializer) {
  auto& [start, covers, cursor, present, last_run, newest, times, renaming, points, fixes, has_new, jams] = *this;
  for (store::Coverage* coverage : {&start, &covers, &cursor}) serialize_coverage(serializer, *coverage);
  serialize_timeline(serializer, times);
  serializer(present, last_run, newest, renaming, points, fixes, has_new, jams);
}

Tracker::Tracker(const map::Map& map, RegionId region, int threads, const snapshot::pb::Seal& start,
                 const Timeline& timeline, const traffic::UsualSettings& usual)
    : map_(map.of(region)),
      region_(region),
      started_from_(checked_at(start)),
      traffic_(map_, region, {.threads = threads, .usual = usual}),
      progress_{.sealed = store::Coverage{snapshot::checkpoint_of(start).coverage()},
                .covered = store::Coverage{snapshot::checkpoint_of(start).coverage()},
                .taken = store::Coverage{start.replay_from()},
                .input = started_from_,
                .matched = started_from_.stamp,
                .timeline = timeline,
                .milestones = {{store::Coverage{start.replay_from()}}}},
      started_undated_(start.made_unix_ms() != 0 && started_from_.stamp < timeline.resumed) {
  traffic_.set_timeline(timeline);
  // The other profiles' seals have places that are not their own. The census dates those that are.
  if (start.made_unix_ms() != 0 && map_.profile() == Profile::kCar)
    traffic_.restore({.newest = stamp_from_ms(start.fixes_stamp_ms()),
                      .entries = snapshot::places_of(start),
                      .counts_fixes = !start.places().counts_drivers()},
                     started_from_);
  undate_if_resumed();
}

void Tracker::undate_if_resumed() {
  if (started_undated_) traffic_.undate();
}

void Tracker::set_timeline(const Timeline& timeline) {
  if (replay_) timeline_after_replay_ = timeline;
  if (replay_ || std::exchange(progress_.timeline, timeline) == timeline) return;
  const auto parcel = parcel_of([this](Serializer& serializer) { serialize_timeline(serializer, progress_.timeline); });
  pb::Step step;
  step.set_timeline_parts(parcel->parts());
  record(std::move(step), parcel);
  traffic_.set_timeline(timeline);
}

void Tracker::expect(traffic::Expected expected) {
  checked_period_.reset();
  if (recorded_) {
    const auto parcel = parcel_of([&](Serializer& serializer) { serializer(expected); });
    pb::Step step;
    step.set_expected_parts(parcel->parts());
    record(std::move(step), parcel);
  }
  traffic_.expect(std::move(expected));
}

// A checkpoint's steps have no parcels, so one with a parcel calls for the next checkpoint.
void Tracker::record(pb::Step step, std::shared_ptr<const Serializer> parcel) {
  if (parcel && !step.has_copy_parts()) checked_period_.reset();
  if (steps_ && !parcel) *steps_->add_steps() = step;
  if (recorded_) recorded_->push_back({std::move(step), std::move(parcel)});
}

Result<> Tracker::restore(const traffic::Estimate& estimate) {
  progress_.jammed = traffic::jammed_in(estimate);
  Result<> restored = traffic_.restore(estimate, started_from_);
  undate_if_resumed();
  return restored;
}

void Tracker::hold_jams(const snapshot::pb::Seal& last) {
  traffic_.hold_jams({stamp_from_ms(last.fixes_stamp_ms()), snapshot::places_of(last), last.places().jam_age_ms()},
                     snapshot::made_at(last));
}

void Tracker::serialize(Serializer& serializer) {
  serializer(progress_);
  if (serializer.is_loading()) {
    traffic_.set_timeline(progress_.timeline);
    traffic_.note_renaming(progress_.renamed);
  }
  serializer(traffic_);
}

// A checkpoint leaves out what was expected, as the next owner can read that from the week.
void Tracker::keep_copy(Serializer& serializer) {
  traffic::Expected expected = traffic_.expected();
  serializer(expected, has_new_batch_);
  if (serializer.is_loading()) traffic_.expect(std::move(expected));
  serialize(serializer);
}

std::shared_ptr<const Serializer> Tracker::copy() {
  KESTREL_CHECK(can_copy());
  return parcel_of([this](Serializer& serializer) { keep_copy(serializer); });
}

void Tracker::record_copy() {
  if (!recorded_) recorded_.emplace();
  const auto parcel = copy();
  pb::Step step;
  step.set_copy_parts(parcel->parts());
  record(std::move(step), parcel);
}

Result<> Tracker::load(Serializer state, const pb::Steps& steps) {
  timeline_after_replay_ = progress_.timeline;
  const Stamp renamed = progress_.renamed;
  serialize(state);
  if (!state.has_loaded_all()) return error(Code::kDataLoss, "its whole state is of another build");
  note_renaming(renamed);
  loaded_ = progress_.covered;
  replay_.emplace(loaded_);
  for (const pb::Step& step : steps.steps()) replay_->add(step);
  return {};
}

size_t Tracker::take(std::span<const store::RegionRead> reads, Moment now) {
  if (!replay_) return match(reads, now);
  replay_->add(reads);
  while (std::optional<Replay::Turn> turn = replay_->next()) {
    std::erase_if(turn->items, [this](const auto& item) { return loaded_.covers(item.receipt); });
    // The hashes are not compared: a checkpoint lacks who drove where, and there is nothing better to go on from.
    if (turn->step.has_match()) match(turn->items, turn->step.match());
    if (turn->step.has_round()) end_round(turn->step.round());
  }
  if (replay_->steps_left() > 0) return 0;
  const std::optional<Replay> replayed = std::exchange(replay_, std::nullopt);
  set_timeline(timeline_after_replay_);
  // Those batches were new to the last owner, and may be of an earlier run.
  has_new_batch_ = false;
  undate_if_resumed();
  return match(replayed->rest(), now);
}

Result<> Tracker::repeat(const Replay::Turn& turn) {
  const pb::Step& step = turn.step;
  if (step.has_match()) {
    if (hash_of_batches(turn.items) != step.match().hash())
      return error(Code::kAborted, "it has read other batches than the owner");
    match(turn.items, step.match());
    return {};
  }
  if (!step.has_round()) return repeat_parcel(turn);
  if (hash_of(end_round(step.round())) == step.round().hash()) return {};
  return error(Code::kInternal, "its estimate differs from the owner's");
}

Result<> Tracker::repeat_parcel(const Replay::Turn& turn) {
  Result<Serializer> parcel = decode_state(std::vector<std::string_view>{turn.parcel.begin(), turn.parcel.end()});
  if (!parcel) return error_of(parcel);
  if (turn.step.has_copy_parts()) {
    keep_copy(*parcel);
  } else if (turn.step.has_expected_parts()) {
    traffic::Expected expected;
    (*parcel)(expected);
    expect(std::move(expected));
  } else {
    Timeline timeline;
    serialize_timeline(*parcel, timeline);
    set_timeline(timeline);
  }
  return parcel->has_loaded_all() ? Result<>{} : error(Code::kDataLoss, "a copy is of another build");
}

size_t Tracker::match(std::span<const store::RegionRead> reads, Moment now) {
  std::vector<store::RegionRead::Item> items = items_by_receipt(reads);
  std::erase_if(items, [this](const auto& item) { return loaded_.covers(item.receipt); });
  store::Coverage taken = progress_.taken;
  for (const store::RegionRead& read : reads) taken.extend(read.coverage);
  pb::Step step;
  taken.save(*step.mutable_match()->mutable_coverage());
  step.mutable_match()->set_more(reads.back().more);
  save_moment(now, *step.mutable_match()->mutable_now());
  if (recorded_) step.mutable_match()->set_hash(hash_of_batches(items));
  const size_t new_fixes = match(items, step.match());
  record(std::move(step));
  for (const store::RegionRead& read : reads) note_horizon(read.horizon);
  return new_fixes;
}

size_t Tracker::match(Items items, const pb::Step::Match& step) {
  Moment now = moment_in(step.now());
  now = now.at(std::max(now.stamp, progress_.latest));
  size_t new_fixes = 0;
  for (const store::RegionRead::Item& item : items) new_fixes += add(item, now);
  progress_.has_new_fixes |= new_fixes > 0;
  progress_.taken.extend(store::Coverage{step.coverage()});

  // Under a backlog, the matcher's present is the time that its input has reached.
  // But a late batch does not take it back, or the same seconds would age the evidence twice.
  Moment& input = progress_.input;
  input = step.more() ? input.at(std::max(input.stamp, std::min(progress_.matched, now.stamp))) : now;
  const bool replay_goes_on = step.more() && !progress_.has_new_fixes && fixes_queued_ < kMaxQueuedFixes;
  if (!replay_goes_on) {
    progress_.covered.extend(progress_.taken);
    if (fixes_queued_ > 0) advance();
  }
  return new_fixes;
}

std::optional<Moment> Tracker::unpack(const store::RegionRead::Item& item) {
  const Result<Moment> received = traffic::unpack_fixes(item.bytes, unpacked_, map_.profile());
  if (!received) {
    spdlog::error("region {} passes over batch {}: {}", region_, item.receipt.text(), received.error().message);
    return std::nullopt;
  }
  if (item.foreign) {
    std::erase_if(unpacked_, [this](const traffic::Fix& fix) {
      return std::ranges::count(map_.region_grid().near(fix.place), region_) == 0;
    });
    if (unpacked_.empty()) return std::nullopt;
  }
  return *received;
}

size_t Tracker::add(const store::RegionRead::Item& item, Moment& now) {
  std::optional<Moment> received = unpack(item);
  if (!received) return 0;
  const bool replayed = progress_.sealed.covers(item.receipt);
  const bool is_dated = progress_.timeline.can_date(*received);
  // An owner's own clock is behind by as long as its requests were held up.
  if (is_dated && received->run != 0) progress_.latest = std::max(progress_.latest, received->stamp);
  now = now.at(std::max(now.stamp, progress_.latest));
  if (!is_dated) received->stamp = std::min(received->stamp, now.stamp);
  has_new_batch_ |= is_dated && !replayed;
  if (replayed || !is_dated) checked_period_.reset();
  using enum traffic::Use;
  traffic_.add(unpacked_, *received, replayed ? kTracksOnly : is_dated ? kEvidence : kUndated);
  progress_.fixes_taken += unpacked_.size();
  fixes_queued_ += unpacked_.size();
  const bool is_latest = fixes_queued_ == unpacked_.size() || received->stamp > progress_.input.stamp;
  if (is_latest && received->stamp <= now.stamp + traffic::kMostLead) progress_.input = *received;
  return replayed ? 0 : unpacked_.size();
}

void Tracker::advance() {
  traffic_.advance({progress_.input.stamp, progress_.input.unix_ms});
  progress_.matched = progress_.input.stamp;
  fixes_queued_ = 0;
}

// So a region that stays a few seconds behind is only that old, though it never catches up.
void Tracker::note_horizon(const std::optional<store::Horizon>& horizon) {
  if (horizons_.size() == kMaxHorizons) horizons_.pop_back();
  if (horizon) horizons_.push_back(*horizon);
  std::erase_if(horizons_, [this](const store::Horizon& earlier) {
    const bool reached = progress_.covered.covers(earlier.ends);
    if (reached) complete_as_of_ = std::max(complete_as_of_, std::optional{earlier.as_of});
    return reached;
  });
}

traffic::Estimate Tracker::end_round(const pb::Step::Round& step) {
  advance();
  for (const std::string& bytes : step.news()) {
    const Result<> added = decode_news(bytes).map([this](const traffic::Places::News& one) { traffic_.add(one); });
    if (!added) spdlog::error("region {} passes over a neighbour's news: {}", region_, added.error().message);
  }
  std::vector<traffic::FoundJam> found(step.found_jams().size() / sizeof(traffic::FoundJam));
  step.found_jams().copy(reinterpret_cast<char*>(found.data()), std::span{found}.size_bytes());
  traffic::Estimate estimate =
      step.has_found_jams() ? traffic_.estimate_speeds_from(found) : traffic_.estimate_speeds();
  progress_.jammed = traffic::jammed_in(estimate);
  pass_milestone(moment_in(step.now()).stamp);
  return estimate;
}

uint64_t Tracker::hash_of(const traffic::Estimate& estimate) const {
  const traffic::Places::Times times = traffic_.places().times();
  snapshot::pb::Seal dated;
  snapshot::set_places(times.entries, dated);
  uint64_t hash = hash64(dated.SerializeAsString(), to_ms(times.newest));
  for (const std::string_view bytes :
       {bytes_of(estimate.speeds), bytes_of(estimate.waits), bytes_of(estimate.evidence)})
    hash = hash64(bytes, hash);
  return hash;
}

Draft Tracker::draft(Moment now, std::span<const std::string> news, Keeping keeping) {
  now = now.at(std::max(now.stamp, progress_.latest));
  pb::Step step;
  save_moment(now, *step.mutable_round()->mutable_now());
  step.mutable_round()->mutable_news()->Assign(news.begin(), news.end());
  Draft draft{
      .jammed_before = progress_.jammed, .estimate = end_round(step.round()), .complete_as_of = complete_as_of_};
  if (recorded_) step.mutable_round()->set_hash(hash_of(draft.estimate));
  record(std::move(step));
  if (recorded_ && ++rounds_recorded_ % kFollowerJudgesEvery != 0)
    recorded_->back().step.mutable_round()->set_found_jams(std::string{bytes_of(traffic_.found_jams())});
  progress_.covered.save(*draft.seal.mutable_coverage());
  progress_.milestones.front().coverage.save(*draft.seal.mutable_replay_from());
  snapshot::set_made(now, draft.seal);
  draft.seal.set_profile(static_cast<uint32_t>(map_.profile()));
  const traffic::Places::Times places =
      has_live_traffic(map_.profile()) ? traffic_.places().times() : traffic::Places::Times{};
  draft.seal.set_fixes_stamp_ms(to_ms(places.newest));
  snapshot::set_places(places.entries, draft.seal);
  draft.seal.mutable_places()->set_jam_age_ms(places.jam_age_ms);
  for (const auto& [neighbour, one] : traffic_.places().news()) draft.news[neighbour] = encode_news(one);
  keep_for_next_owner(draft, keeping);
  return draft;
}

void Tracker::keep_for_next_owner(Draft& draft, Keeping keeping) {
  const int64_t own_ms = to_ms(snapshot::made_at(draft.seal)) + region_.value * to_ms(timers::kSnapshotPeriod);
  // Shared periods have numbers of their own, so that the first of them begins with a checkpoint.
  const int64_t period = (keeping.shared_unix_ms ? -*keeping.shared_unix_ms : own_ms) / kCheckpointPeriodMs;
  draft.is_checkpoint = std::exchange(checked_period_, period) != period || !keeping.may_put_off;
  if (draft.is_checkpoint) {
    traffic_.summarize(draft.estimate);
    // Where nobody has been heard, the evidence is all that there is.
    if (keeping.state_room && progress_.fixes_taken > 0) save_state(draft, *keeping.state_room);
    steps_ = draft.state ? std::optional{pb::Steps{}} : std::nullopt;
  }
  draft.steps = steps_;
}

void Tracker::save_state(Draft& draft, uint64_t room) {
  const auto kept_by = [this](Serializer serializer) {
    serialize(serializer);
    return serializer;
  };
  // Measuring reads all of the state, so it is seldom done for one that is far too large.
  constexpr uint64_t kFarBytes = uint64_t{32} << 20;
  constexpr int kMostUnmeasured = 10;
  if (state_bytes_ - std::min(state_bytes_, room) < kFarBytes || ++unmeasured_ == kMostUnmeasured) {
    state_bytes_ = kept_by(Serializer::measuring()).size();
    unmeasured_ = 0;
  }
  draft.state_bytes = state_bytes_;
  if (draft.state_bytes <= room) draft.state = std::make_shared<const Serializer>(kept_by(Serializer::saving()));
}

void Tracker::pass_milestone(Stamp now) {
  progress_.milestones.push_back({progress_.covered, now, progress_.fixes_taken});
  const auto is_early_enough = [&](const Milestone& point) {
    const int64_t age_ms = (now - point.made).count();
    const bool is_much = batches_between(point.coverage, progress_.covered) > kManyBatches;
    return age_ms >= (is_much ? kShortReplayMs : kReplayMs);
  };
  while (progress_.milestones.size() > 1 && is_early_enough(progress_.milestones[1])) progress_.milestones.pop_front();
  while (progress_.fixes_taken - progress_.milestones.front().fixes_taken > kManyFixes)
    progress_.milestones.pop_front();
}

}  // namespace kestrel::ingest
