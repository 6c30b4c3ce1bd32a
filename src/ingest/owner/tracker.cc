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
constexpr int64_t kReplayWithinMs = 20'000;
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

snapshot::pb::Seal start_at(snapshot::pb::Seal seal, int64_t unix_ms) {
  const snapshot::pb::Checkpoint checkpoint = snapshot::checkpoint_of(seal);
  if (checkpoint.made_unix_ms() != 0 && unix_ms - checkpoint.made_unix_ms() > kReplayWithinMs) {
    *seal.mutable_replay_from() = checkpoint.coverage();
  }
  return seal;
}

Tracker::Tracker(const map::Map& map, RegionId region, int threads, const snapshot::pb::Seal& start, bool undated,
                 int64_t set_back_ms, const traffic::UsualSettings& usual)
    : map_(map.of(region)),
      region_(region),
      start_(snapshot::checkpoint_of(start)),
      sealed_(start_.coverage()),
      traffic_(map_, region, {.threads = threads, .usual = usual}),
      covered_(sealed_),
      input_unix_ms_(start_.made_unix_ms()),
      matched_unix_ms_(input_unix_ms_),
      use_of_waiting_(undated           ? traffic::Use::kUndated
                      : set_back_ms > 0 ? traffic::Use::kBackdated
                                        : traffic::Use::kEvidence),
      set_back_ms_(set_back_ms) {
  // The other profiles' seals have places that are not their own. The census dates those that are.
  if (start.made_unix_ms() != 0 && map_.profile() == Profile::kCar) {
    const traffic::Places::Times times{.newest_unix_ms = start.fixes_unix_ms(),
                                       .entries = snapshot::places_of(start),
                                       .usual_fixes = snapshot::usual_fixes_of(start)};
    traffic_.restore(times, start_.made_unix_ms(), undated, set_back_ms);
  }
  milestones_.push_back({store::Coverage{start.replay_from()}});
}

void Tracker::expect(traffic::Expected expected) {
  checked_period_.reset();
  traffic_.expect(std::move(expected));
}

Result<> Tracker::restore(const traffic::Estimate& estimate) {
  jammed_ = traffic::jammed_in(estimate);
  return traffic_.restore(estimate, start_.made_unix_ms());
}

void Tracker::hold_jams(const snapshot::pb::Seal& last) {
  traffic_.hold_jams({last.fixes_unix_ms(), snapshot::places_of(last), last.places().jam_age_ms()},
                     last.made_unix_ms());
}

Result<> Tracker::load(Keeper state, const pb::Steps& steps) {
  state(traffic_, jammed_);
  if (!state.has_loaded_all()) return error(Code::kDataLoss, "its whole state is of another build");
  has_loaded_ = true;
  replay_.emplace(steps, sealed_);
  return {};
}

size_t Tracker::take(std::span<const store::RegionRead> reads, int64_t unix_ms) {
  if (!replay_) return match(reads, unix_ms);
  replay_->add(reads);
  while (const std::optional<Replay::Turn> turn = replay_->next()) repeat(*turn);
  if (!replay_->is_over()) return 0;
  if (use_of_waiting_ != traffic::Use::kEvidence)
    traffic_.doubt_times(use_of_waiting_ == traffic::Use::kUndated, set_back_ms_);
  return match(std::exchange(replay_, std::nullopt)->rest(), unix_ms);
}

void Tracker::repeat(const Replay::Turn& turn) {
  for (const store::RegionRead::Item& item : turn.items) {
    if (const std::optional<int64_t> received_ms = unpack(item)) traffic_.add(unpacked_, *received_ms);
  }
  covered_.extend(store::Coverage{turn.step.coverage()});
  input_unix_ms_ = turn.step.unix_ms();
  advance();
  if (turn.step.ends_round()) end_round(turn.step.news());
}

size_t Tracker::match(std::span<const store::RegionRead> reads, int64_t unix_ms) {
  for (const store::RegionRead& read : reads) {
    if (!first_ends_ && read.horizon && read.horizon->as_of >= set_back_by_) first_ends_ = read.horizon->ends;
  }
  size_t new_fixes = 0;
  for (const store::RegionRead::Item& item : items_by_receipt(reads)) new_fixes += add(item, unix_ms);
  has_new_fixes_ = has_new_fixes_ || new_fixes > 0;

  const store::RegionRead& last = reads.back();
  // Under a backlog, the matcher's present is the time that its input has reached.
  // But a late batch does not take it back, or the same seconds would age the evidence twice.
  input_unix_ms_ = last.more ? std::max(input_unix_ms_, std::min(matched_unix_ms_, unix_ms)) : unix_ms;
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

void Tracker::skip_time(int64_t step_ms) {
  if (step_ms == 0) return;
  call_for_checkpoint();
  traffic_.step_forward(step_ms);
}

void Tracker::set_back(int64_t step_ms, Instant by) {
  call_for_checkpoint();
  const bool some_still_wait = !first_ends_ || !covered_.covers(*first_ends_);
  if (!some_still_wait || use_of_waiting_ != traffic::Use::kUndated) use_of_waiting_ = traffic::Use::kBackdated;
  set_back_ms_ = step_ms + (some_still_wait ? set_back_ms_ : 0);
  traffic_.backdate_by(set_back_ms_);
  traffic_.skip_time(-step_ms);
  input_unix_ms_ -= step_ms;
  matched_unix_ms_ -= step_ms;
  set_back_by_ = by;
  first_ends_.reset();
}

std::optional<int64_t> Tracker::unpack(const store::RegionRead::Item& item) {
  if (has_loaded_ && sealed_.covers(item.receipt)) return std::nullopt;
  const Result<int64_t> received_ms = traffic::unpack_fixes(item.bytes, unpacked_, map_.profile());
  if (!received_ms) {
    spdlog::error("region {} passes over batch {}: {}", region_, item.receipt.text(), received_ms.error().message);
    return std::nullopt;
  }
  if (item.foreign) {
    std::erase_if(unpacked_, [this](const traffic::Fix& fix) {
      return std::ranges::count(map_.region_grid().near(fix.place), region_) == 0;
    });
    if (unpacked_.empty()) return std::nullopt;
  }
  return *received_ms;
}

size_t Tracker::add(const store::RegionRead::Item& item, int64_t unix_ms) {
  const std::optional<int64_t> received_ms = unpack(item);
  if (!received_ms) return 0;
  const bool replayed = sealed_.covers(item.receipt);
  const bool is_new = first_ends_ && !first_ends_->covers(item.receipt);
  has_new_batch_ |= is_new;
  const traffic::Use use = is_new ? traffic::Use::kEvidence : use_of_waiting_;
  if (replayed || use != traffic::Use::kEvidence) call_for_checkpoint();
  traffic_.add(unpacked_, *received_ms, replayed ? traffic::Use::kTracksOnly : use);
  fixes_taken_ += unpacked_.size();
  fixes_queued_ += unpacked_.size();
  if (*received_ms <= unix_ms + traffic::kMostLeadMs)
    input_unix_ms_ = fixes_queued_ == unpacked_.size() ? *received_ms : std::max(input_unix_ms_, *received_ms);
  return replayed ? 0 : unpacked_.size();
}

void Tracker::advance() {
  traffic_.advance(input_unix_ms_);
  matched_unix_ms_ = input_unix_ms_;
  fixes_queued_ = 0;
  if (!steps_) return;
  pb::Step& step = *steps_->add_steps();
  covered_.save(*step.mutable_coverage());
  step.set_unix_ms(input_unix_ms_);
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

Draft Tracker::draft(int64_t unix_ms, std::span<const std::string> news, Keeping keeping) {
  advance();
  Draft draft{.jammed_before = jammed_, .estimate = end_round(news), .complete_as_of = complete_as_of_};
  covered_.save(*draft.seal.mutable_coverage());
  replay_from(unix_ms).save(*draft.seal.mutable_replay_from());
  draft.seal.set_made_unix_ms(unix_ms);
  draft.seal.set_profile(static_cast<uint32_t>(map_.profile()));
  const traffic::Places::Times places =
      has_live_traffic(map_.profile()) ? traffic_.places().times() : traffic::Places::Times{};
  draft.seal.set_fixes_unix_ms(places.newest_unix_ms);
  snapshot::set_places(places.entries, draft.seal);
  draft.seal.mutable_places()->set_jam_age_ms(places.jam_age_ms);
  for (const auto& [neighbour, one] : traffic_.places().news()) draft.news[neighbour] = encode_news(one);
  keep_for_next_owner(draft, keeping);
  return draft;
}

void Tracker::keep_for_next_owner(Draft& draft, Keeping keeping) {
  // Regions take turns.
  const int64_t period =
      (draft.seal.made_unix_ms() + region_.value * to_ms(timers::kSnapshotPeriod)) / kCheckpointPeriodMs;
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

const store::Coverage& Tracker::replay_from(int64_t unix_ms) {
  milestones_.push_back({covered_, unix_ms, fixes_taken_});
  const auto is_early_enough = [&](const Milestone& point) {
    const int64_t age_ms = std::abs(unix_ms - point.unix_ms);
    const bool is_much = batches_between(point.coverage, covered_) > kManyBatches;
    return age_ms >= (is_much ? kShortReplayMs : kReplayMs);
  };
  while (milestones_.size() > 1 && is_early_enough(milestones_[1])) milestones_.pop_front();
  while (fixes_taken_ - milestones_.front().fixes_taken > kManyFixes) milestones_.pop_front();
  return milestones_.front().coverage;
}

}  // namespace kestrel::ingest
