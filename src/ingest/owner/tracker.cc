#include "ingest/owner/tracker.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/timers.h"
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

constexpr size_t kMaxHorizons = 512;

uint64_t batches_between(const store::Coverage& earlier, const store::Coverage& later) {
  uint64_t batches = 0;
  for (const auto& [writer, end] : later.ends()) {
    batches += end.index - (earlier.of(writer).epoch == end.epoch ? earlier.of(writer).index : 0);
  }
  return batches;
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

Tracker::Tracker(const map::Map& map, RegionId region, int threads, const snapshot::pb::Seal& start,
                 const Timeline& timeline, const traffic::UsualSettings& usual)
    : map_(map.of(region)),
      region_(region),
      started_from_(checked_at(start)),
      sealed_(snapshot::checkpoint_of(start).coverage()),
      traffic_(map_, region, {.threads = threads, .usual = usual}),
      covered_(sealed_),
      input_(started_from_),
      matched_(input_.stamp),
      timeline_(timeline),
      started_undated_(start.made_unix_ms() != 0 && started_from_.stamp < timeline.resumed) {
  traffic_.set_timeline(timeline);
  // The other profiles' seals have places that are not their own. The census dates those that are.
  if (start.made_unix_ms() != 0 && map_.profile() == Profile::kCar)
    traffic_.restore({.newest = stamp_from_ms(start.fixes_stamp_ms()),
                      .entries = snapshot::places_of(start),
                      .counts_fixes = !start.places().counts_drivers()},
                     started_from_);
  undate_if_resumed();
  milestones_.push_back({store::Coverage{start.replay_from()}});
}

void Tracker::undate_if_resumed() {
  if (started_undated_) traffic_.undate();
}

void Tracker::set_timeline(const Timeline& timeline) {
  if (std::exchange(timeline_, timeline) == timeline) return;
  checked_period_.reset();
  traffic_.set_timeline(timeline);
}

void Tracker::expect(traffic::Expected expected) {
  checked_period_.reset();
  traffic_.expect(std::move(expected));
}

Result<> Tracker::restore(const traffic::Estimate& estimate) {
  jammed_ = traffic::jammed_in(estimate);
  Result<> restored = traffic_.restore(estimate, started_from_);
  undate_if_resumed();
  return restored;
}

void Tracker::hold_jams(const snapshot::pb::Seal& last) {
  traffic_.hold_jams({stamp_from_ms(last.fixes_stamp_ms()), snapshot::places_of(last), last.places().jam_age_ms()},
                     snapshot::made_at(last));
}

Result<> Tracker::load(Keeper state, const pb::Steps& steps) {
  state(traffic_, jammed_);
  if (!state.has_loaded_all()) return error(Code::kDataLoss, "its whole state is of another build");
  has_loaded_ = true;
  replay_.emplace(steps, sealed_);
  return {};
}

size_t Tracker::take(std::span<const store::RegionRead> reads, Moment now) {
  if (!replay_) return match(reads, now);
  replay_->add(reads);
  while (const std::optional<Replay::Turn> turn = replay_->next()) repeat(*turn);
  if (!replay_->is_over()) return 0;
  undate_if_resumed();
  return match(std::exchange(replay_, std::nullopt)->rest(), now);
}

void Tracker::repeat(const Replay::Turn& turn) {
  for (const store::RegionRead::Item& item : turn.items) {
    if (const std::optional<Moment> received = unpack(item)) traffic_.add(unpacked_, *received);
  }
  covered_.extend(store::Coverage{turn.step.coverage()});
  input_ = {stamp_from_ms(turn.step.stamp_ms()), turn.step.stamp_ms() + turn.step.lead_ms()};
  advance();
  if (turn.step.ends_round()) end_round(turn.step.news());
}

size_t Tracker::match(std::span<const store::RegionRead> reads, Moment now) {
  now = now.at(std::max(now.stamp, latest_));
  size_t new_fixes = 0;
  for (const store::RegionRead::Item& item : items_by_receipt(reads)) new_fixes += add(item, now);
  has_new_fixes_ = has_new_fixes_ || new_fixes > 0;

  const store::RegionRead& last = reads.back();
  // Under a backlog, the matcher's present is the time that its input has reached.
  // But a late batch does not take it back, or the same seconds would age the evidence twice.
  input_ = last.more ? input_.at(std::max(input_.stamp, std::min(matched_, now.stamp))) : now;
  const bool replay_goes_on = last.more && !has_new_fixes_ && fixes_queued_ < kMaxQueuedFixes;
  if (!replay_goes_on) {
    covered_.extend(last.coverage);
    if (fixes_queued_ > 0) advance();
  }
  for (const store::RegionRead& read : reads) note_horizon(read.horizon);
  return new_fixes;
}

void Tracker::call_for_checkpoint() {
  checked_period_.reset();
  if (replay_) replay_->give_up();
}

std::optional<Moment> Tracker::unpack(const store::RegionRead::Item& item) {
  if (has_loaded_ && sealed_.covers(item.receipt)) return std::nullopt;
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
  const bool replayed = sealed_.covers(item.receipt);
  const bool is_dated = timeline_.can_date(*received);
  // An owner's own clock is behind by as long as its requests were held up.
  if (is_dated && received->run != 0) latest_ = std::max(latest_, received->stamp);
  now = now.at(std::max(now.stamp, latest_));
  if (!is_dated) received->stamp = std::min(received->stamp, now.stamp);
  has_new_batch_ |= is_dated && !replayed;
  if (replayed || !is_dated) call_for_checkpoint();
  using enum traffic::Use;
  traffic_.add(unpacked_, *received, replayed ? kTracksOnly : is_dated ? kEvidence : kUndated);
  fixes_taken_ += unpacked_.size();
  fixes_queued_ += unpacked_.size();
  const bool is_latest = fixes_queued_ == unpacked_.size() || received->stamp > input_.stamp;
  if (is_latest && received->stamp <= now.stamp + traffic::kMostLead) input_ = *received;
  return replayed ? 0 : unpacked_.size();
}

void Tracker::advance() {
  traffic_.advance({input_.stamp, input_.unix_ms});
  matched_ = input_.stamp;
  fixes_queued_ = 0;
  if (!steps_) return;
  pb::Step& step = *steps_->add_steps();
  covered_.save(*step.mutable_coverage());
  step.set_stamp_ms(to_ms(input_.stamp));
  step.set_lead_ms(input_.lead_ms());
}

// So a region that stays a few seconds behind is only that old, though it never catches up.
void Tracker::note_horizon(const std::optional<store::Horizon>& horizon) {
  if (horizons_.size() == kMaxHorizons) horizons_.pop_back();
  if (horizon) horizons_.push_back(*horizon);
  std::erase_if(horizons_, [this](const store::Horizon& earlier) {
    const bool reached = covered_.covers(earlier.ends);
    if (reached) complete_as_of_ = std::max(complete_as_of_, std::optional{earlier.as_of});
    return reached;
  });
}

traffic::Estimate Tracker::end_round(const auto& news) {
  for (const std::string& bytes : news) {
    const Result<> added = decode_news(bytes).map([this](const traffic::Places::News& one) { traffic_.add(one); });
    if (!added) spdlog::error("region {} passes over a neighbour's news: {}", region_, added.error().message);
  }
  if (steps_) {
    pb::Step& step = *steps_->mutable_steps()->rbegin();
    step.set_ends_round(true);
    step.mutable_news()->Assign(news.begin(), news.end());
  }
  traffic::Estimate estimate = traffic_.estimate_speeds();
  jammed_ = traffic::jammed_in(estimate);
  return estimate;
}

Draft Tracker::draft(Moment now, std::span<const std::string> news, Keeping keeping) {
  now = now.at(std::max(now.stamp, latest_));
  advance();
  Draft draft{.jammed_before = jammed_, .estimate = end_round(news), .complete_as_of = complete_as_of_};
  covered_.save(*draft.seal.mutable_coverage());
  replay_from(now.stamp).save(*draft.seal.mutable_replay_from());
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
  // Regions take turns.
  const int64_t period =
      (to_ms(snapshot::made_at(draft.seal)) + region_.value * to_ms(timers::kSnapshotPeriod)) / kCheckpointPeriodMs;
  draft.is_checkpoint = std::exchange(checked_period_, period) != period || !keeping.may_put_off;
  if (draft.is_checkpoint) {
    traffic_.summarize(draft.estimate);
    // Where nobody has been heard, the evidence is all that there is.
    if (keeping.state_room && (has_loaded_ || fixes_taken_ > 0)) save_state(draft, *keeping.state_room);
    steps_ = draft.state ? std::optional{pb::Steps{}} : std::nullopt;
  }
  draft.steps = steps_;
}

void Tracker::save_state(Draft& draft, uint64_t room) {
  const auto kept_by = [this](Keeper keeper) {
    keeper(traffic_, jammed_);
    return keeper;
  };
  // Measuring reads all of the state, so it is seldom done for one that is far too large.
  constexpr uint64_t kFarBytes = uint64_t{32} << 20;
  constexpr int kMostUnmeasured = 10;
  if (state_bytes_ - std::min(state_bytes_, room) < kFarBytes || ++unmeasured_ == kMostUnmeasured) {
    state_bytes_ = kept_by(Keeper::measuring()).size();
    unmeasured_ = 0;
  }
  draft.state_bytes = state_bytes_;
  if (draft.state_bytes <= room) draft.state = std::make_shared<const Keeper>(kept_by(Keeper::saving()));
}

const store::Coverage& Tracker::replay_from(Stamp now) {
  milestones_.push_back({covered_, now, fixes_taken_});
  const auto is_early_enough = [&](const Milestone& point) {
    const int64_t age_ms = (now - point.made).count();
    const bool is_much = batches_between(point.coverage, covered_) > kManyBatches;
    return age_ms >= (is_much ? kShortReplayMs : kReplayMs);
  };
  while (milestones_.size() > 1 && is_early_enough(milestones_[1])) milestones_.pop_front();
  while (fixes_taken_ - milestones_.front().fixes_taken > kManyFixes) milestones_.pop_front();
  return milestones_.front().coverage;
}

}  // namespace kestrel::ingest
