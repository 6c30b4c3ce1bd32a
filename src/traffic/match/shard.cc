#include "traffic/match/shard.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <ranges>

#include "base/hot_path.h"

namespace kestrel::traffic {
namespace {

constexpr int kTrackBits = 64 - kDriverBits;
constexpr uint64_t kTrackMask = (uint64_t{1} << kTrackBits) - 1;
constexpr size_t kSmallestIndex = 64;
// Loads overlap only if they are started close together, so they are started for so many fixes at once.
constexpr size_t kGroup = 16;
constexpr size_t kDrivingOn = 3;
// So many are matched in about 20 ms. A whole replay also knows where each passer entered its segment.
constexpr size_t kFewFixes = 20'000;
// If there are more, rebuilding a track takes only its last few fixes. For a slow car they must reach back to where it
// drove in, or else to the start of a spell that the seal holds.
constexpr size_t kFixesToRebuild = 2;
constexpr size_t kSlowFixesToRebuild = 5;
constexpr float kFastSpeed = 8;
constexpr DriverHash kSpareTracks = 7;
// So much of a drive gives speeds.
constexpr int64_t kTellingMs = 50'000;
constexpr int64_t kOnTimeMs = int64_t{1000} * FixTimes::kOnTimeS;

// Whether a fix has come well before its time, and so much later by its stamp than its driver's one before. It has then
// overtaken nothing, and was stamped by a clock that is further ahead than the driver's was known to be.
bool leaps_ahead(const Shard::Queued& one, int64_t before_unix_ms, int64_t lead_s) {
  return one.fix.unix_ms - one.received.unix_ms >= kOnTimeMs + 1000 * std::max<int64_t>(lead_s, 0) &&
         before_unix_ms != 0 && one.fix.unix_ms - before_unix_ms >= kOnTimeMs;
}

}  // namespace

Shard::Shard(const PieceGraph& graph, bool lists_matches)
    : graph_(graph), matcher_(graph, lists_matches), index_(kSmallestIndex) {}

std::vector<Senders::Report> Shard::report_senders() {
  plan_jobs();
  std::vector<Senders::Report> reports;
  LastSent last;
  for (size_t i = 0; i < jobs_.size(); ++i) {
    prefetch(&ledgers_[jobs_[std::min(i + kGroup, jobs_.size() - 1)].track]);
    prefetch_all(queue_[jobs_[std::min(i + kGroup, jobs_.size() - 1)].queued]);
    if (i == 0 || jobs_[i].track != jobs_[i - 1].track) last = ledgers_[jobs_[i].track].last();
    const Queued& one = queue_[jobs_[i].queued];
    if (one.fix.unix_ms <= last.unix_ms) continue;
    using enum LastSent::Step;
    const LastSent::Step step = last.follow(one.fix);
    if (one.fix.sender != 0 && !one.fix.is_backfill && (step == kMoves || step == kStopsDead))
      reports.push_back({one.fix.sender, step == kMoves, one.taken()});
  }
  return reports;
}

KESTREL_HOT_PATH void Shard::advance(Stamp now, const Senders& senders) {
  if (queue_.empty()) return;
  if (jobs_.empty()) plan_jobs();
  matcher_.start_step();
  for (size_t i = 0, last = 0; i < jobs_.size(); ++i) {
    if (i % kGroup == 0) load_ahead(i);
    if (i >= last) last = end_of_upload(i);
    Queued& one = queue_[jobs_[i].queued];
    const uint32_t track = jobs_[i].track;
    was_heard_[track] = true;
    const int64_t upload_unix_ms = queue_[jobs_[last].queued].fix.unix_ms;
    if (may_have_two_phones(one.fix, track) && is_from_idle_phone(one.fix, track)) {
      one.worth = leave_out();
    } else if (one.use == Use::kTracksOnly && jobs_.size() > kFewFixes && is_superseded(i)) {
      ledgers_[track].add(one.fix, false);
      tracks_[track].times.note(one.fix.unix_ms);
    } else {
      follow(one, judge(one, track, upload_unix_ms, senders), track, upload_unix_ms, now);
    }
    if (rewind_due_ && (i + 1 == jobs_.size() || jobs_[i + 1].track != track)) follow_again(track, now);
  }
  jobs_.clear();
}

bool Shard::may_have_two_phones(const Fix& fix, uint32_t track) const {
  const LastSent& last = ledgers_[track].last();
  return has_two_phones_[track] || (TwoPhones::is_leap(last.place, last.unix_ms, fix) && last.place != Coordinate{});
}

[[gnu::noinline]] bool Shard::is_from_idle_phone(const Fix& fix, uint32_t track) {
  const LastSent& last = ledgers_[track].last();
  const Track& followed = tracks_[track];
  const bool has_driven = followed.holds.has_driven() && followed.unix_ms() == last.unix_ms;
  const auto phones =
      two_phones_.try_emplace(fix.driver, last.place, last.unix_ms, has_driven, followed.holds.is_in_spell()).first;
  const bool is_idle = phones->second.is_from_idle_one(fix);
  has_two_phones_[track] = !phones->second.is_over();
  if (!has_two_phones_[track]) two_phones_.erase(phones);
  return is_idle;
}

FixLedger::Verdict Shard::judge(const Queued& one, uint32_t track, int64_t upload_unix_ms, const Senders& senders) {
  const Fix& fix = one.fix;
  if (!has_recalled_[track] && one.use != Use::kTracksOnly) recall(track);
  // Nearly all fixes are on time, are their drivers' latest, and come from clocks that have never been put back.
  const int64_t sent_unix_ms = ledgers_[track].last().unix_ms;
  const bool is_plain = fix.unix_ms > std::max(sent_unix_ms, tracks_[track].times.seen_unix_ms) &&
                        !leaps_ahead(one, sent_unix_ms, 0) && !put_back_.contains(fix.driver);
  if (is_plain) marks_[track].note_new(fix, sent_unix_ms);
  if (!is_plain && check_clock(one, track, upload_unix_ms)) return {FixLedger::Kind::kRestamped};
  return ledgers_[track].add(fix, fix.sender != 0 && !fix.is_backfill && senders.was_frozen(fix.sender, one.taken()));
}

[[gnu::noinline]] bool Shard::check_clock(const Queued& one, uint32_t track, int64_t upload_unix_ms) {
  if (leaps_ahead(one, ledgers_[track].last().unix_ms, matcher_.times_of(tracks_[track], one.use).lead_s) &&
      !ledgers_[track].believes_leap(one.received.stamp)) {
    return true;
  }
  note_clock_put_back(one, track);
  // A repeat by a clock that has since been put right seems to have a new time.
  return note_clock_put_right(one, track, upload_unix_ms);
}

[[gnu::noinline]] void Shard::recall(uint32_t track) {
  has_recalled_[track] = true;
  const KnownDriver* const known = matcher_.parted(tracks_[track].driver);
  if (known != nullptr) marks_[track].take_up(known->track.rhythm, known->times.seen_unix_ms);
  if (const auto departed = departed_.take(tracks_[track].driver)) {
    ledgers_[track].go_on_from(*departed);
  } else if (known != nullptr) {
    ledgers_[track].go_on_from(FixLedger{*known});
  }
}

std::optional<int64_t> Shard::numbered_step_ms(const Fix& fix, uint32_t track, int64_t seen_unix_ms) const {
  // A sender may number an old fix anew when it sends it again, but that has hardly a place so near as well.
  constexpr double kNearM = 500;
  const int64_t step_ms = seen_unix_ms - fix.unix_ms;
  const bool is_next = fix.sequence != 0 && step_ms >= int64_t{1000} * FixTimes::kOnTimeS &&
                       ledgers_[track].numbers().comes_next(fix) && tracks_[track].is_on_road() &&
                       distance_m(fix.place, tracks_[track].trace.motion().place()) < kNearM;
  return is_next ? std::optional{step_ms} : std::nullopt;
}

size_t Shard::end_of_upload(size_t job) const {
  const auto received = [this](size_t at) { return queue_[jobs_[at].queued].received.unix_ms; };
  const uint32_t track = jobs_[job].track;
  while (job + 1 < jobs_.size() && jobs_[job + 1].track == track && received(job + 1) == received(job)) {
    // A stray stamp tells nothing of the clock that made the others.
    const int64_t unix_ms = queue_[jobs_[job].queued].fix.unix_ms;
    if (has_recalled_[track] && leaps_ahead(queue_[jobs_[job + 1].queued], unix_ms, tracks_[track].times.lead_s)) break;
    ++job;
  }
  return job;
}

bool Shard::note_clock_put_right(const Queued& one, uint32_t track, int64_t upload_unix_ms) {
  const FixTimes& times = tracks_[track].times;
  const int64_t early_ms = upload_unix_ms - one.received.unix_ms;
  if (const auto before = put_back_.find(one.fix.driver); before != put_back_.end()) {
    const auto [last_unix_ms, lead_s] = before->second;
    if (early_ms - 1000 * lead_s >= kOnTimeMs && one.fix.unix_ms <= last_unix_ms) return true;
  }
  if (early_ms >= kOnTimeMs) return false;
  const bool was_ahead = times.seen_unix_ms - one.received.unix_ms >= kOnTimeMs;
  if (!was_ahead || one.fix.unix_ms > times.seen_unix_ms) return false;
  // A fix in a gap is a late one, unless a single fix is all that says that the clock is fast.
  const bool is_lacking = ledgers_[track].lacks(one.fix);
  if (is_lacking && !ledgers_[track].is_heard_once()) return false;
  if (!matcher_.was_put_right(tracks_[track], one.fix, one.received.unix_ms - upload_unix_ms)) return !is_lacking;
  turn_back(track, one.fix, 0);
  return false;
}

void Shard::note_clock_put_back(const Queued& one, uint32_t track) {
  const int64_t sent_unix_ms = ledgers_[track].last().unix_ms;
  if (one.fix.unix_ms > sent_unix_ms) return marks_[track].note_new(one.fix, sent_unix_ms);
  std::optional<int64_t> step_ms = marks_[track].put_back_ms(one.fix, one.received.stamp, sent_unix_ms);
  if (!step_ms) step_ms = numbered_step_ms(one.fix, track, sent_unix_ms);
  if (!step_ms || ledgers_[track].lacks(one.fix)) return;
  const FixTimes times = matcher_.times_of(tracks_[track], one.use);
  const int64_t early_s = (one.fix.unix_ms - one.received.unix_ms) / 1000;
  marks_[track] = {};
  turn_back(track, one.fix, std::max(times.lead_s - *step_ms / 1000, early_s));
}

void Shard::turn_back(uint32_t track, const Fix& fix, int64_t lead_s) {
  put_back_[fix.driver] = {tracks_[track].times.seen_unix_ms, lead_s};
  matcher_.turn_back(tracks_[track], fix, lead_s);
  presences_[track].reset();
  ledgers_[track] = FixLedger{matcher_.parted(fix.driver)->times.seen_unix_ms};
  rewinds_.drop(track);
  rewind_due_.reset();
}

Worth Shard::leave_out() {
  ++output().counts.fixes;
  ++output().counts.stale;
  return Worth::kNone;
}

void Shard::follow(Queued& one, FixLedger::Verdict verdict, uint32_t track, int64_t upload_unix_ms, Stamp now) {
  auto& [fix, received, use, worth, lead_s, under_way] = one;
  if (verdict.kind == FixLedger::Kind::kRepeat || verdict.kind == FixLedger::Kind::kRestamped) {
    worth = leave_out();
    return;
  }
  FixTimes times = matcher_.times_of(tracks_[track], use);
  times.note_lateness(static_cast<float>(received.unix_ms - upload_unix_ms) * 1e-3F);
  const bool is_late = fix.unix_ms <= times.seen_unix_ms;
  if (!is_late && rewind_due_) follow_again(track, now);
  if (is_late && times.seen_unix_ms - fix.unix_ms <= Rewind::kReachMs) rewinds_.note_overtaken(track);
  const uint32_t followed = is_late && !belongs_to_track(fix, verdict.gap, track) ? spare_track_for(fix, use) : track;
  const int64_t leg_ms = is_late && followed == track ? 0 : fix.unix_ms - tracks_[followed].unix_ms();
  tracks_[followed].times.lead_s = times.lead_s;
  worth = followed != track ? matcher_.follow(tracks_[followed], fix, received, use, now)
          : is_late         ? put_in_order(one, verdict.gap, track)
                            : follow_latest(one, verdict.gap.length_ms() != 0, track, now);
  // The matcher leaves out an old reading that has a new time, and then it is no sign of life either.
  if (!is_late && tracks_[track].times.seen_unix_ms < fix.unix_ms) return;
  if (verdict.kind == FixLedger::Kind::kLatest) ledgers_[track].note_believed();
  is_halting_[followed] = tracks_[followed].is_halting;
  if (use == Use::kTracksOnly) return;

  std::optional<Presence>& presence = presences_[track];
  const int64_t lead_ms = int64_t{1000} * times.lead_s;
  if (!presence) presence.emplace(times.seen_unix_ms);
  const UnderWay added = presence->add(fix.unix_ms, received.unix_ms + lead_ms, worth == Worth::kFollowed ? leg_ms : 0,
                                       fix.unix_ms < times.seen_unix_ms && tracks_[track].has_driven_from(fix.place));
  if (followed != track && follow_later_fixes(tracks_[followed], one, now)) worth = Worth::kFollowed;
  under_way = {added.lasted_ms, static_cast<int32_t>(added.ended_after_fix_ms - lead_ms)};
  lead_s = static_cast<int16_t>(times.lead_s);
}

Worth Shard::follow_latest(const Queued& one, bool leaves_gap, uint32_t track, Stamp now) {
  const Fix& fix = one.fix;
  if (one.use == Use::kTracksOnly || !(leaves_gap || rewinds_[track] != nullptr))
    return matcher_.follow(tracks_[track], fix, one.received, one.use, now);
  if (leaves_gap && !may_have_rewind(one, track)) {
    rewinds_.refuse(track);
    return matcher_.follow(tracks_[track], fix, one.received, one.use, now);
  }
  Rewind& rewind = rewinds_.find_or_add(track);
  const Worth worth = rewind.follow(matcher_, tracks_[track], fix, leaves_gap, one.received, now);
  if (rewind.is_over()) {
    rewinds_.drop(track);
  } else if (rewind.awaits_next()) {
    rewind_due_ = one.received;
  }
  return worth;
}

// Across any other gap, one long leg tells enough to keep the floor's guarantee.
[[gnu::noinline]] bool Shard::may_have_rewind(const Queued& one, uint32_t track) {
  const Track& before = tracks_[track];
  // A fix that is much less late than its driver's others has overtaken some, and would pass for a jump of its clock.
  const float late_s = static_cast<float>(to_ms(one.received.stamp) - one.fix.unix_ms) * 1e-3F;
  if (before.is_on_road() && before.clock.is_early(late_s)) rewinds_.note_overtaken(track);
  // A new driver's late fixes may be all that shows it driving into a jam.
  const bool is_new = matcher_.times_of(before, one.use).seen_unix_ms == 0 ||
                      (rewinds_[track] != nullptr && rewinds_[track]->has_start());
  // A long leg reports no loss, so the floor would let go of a car that counts for it, or is about to.
  constexpr float kLeastLostS = 50;
  constexpr float kMostLostS = 900;
  const float lost_s = before.holds.has_driven() ? before.losses.lost_s() : 0;
  return rewinds_.has_room_for(track) || is_new || (lost_s >= kLeastLostS && lost_s <= kMostLostS);
}

bool Shard::belongs_to_track(const Fix& fix, FixLedger::Gap gap, uint32_t track) const {
  // A track that was refused a Rewind has been followed across the gap, so a spare one would count that way twice.
  return can_rewind(fix, gap, track) ||
         (rewinds_.was_refused(track) && gap.has(fix.unix_ms) && gap.length_ms() <= match::kLongestMoveMs);
}

bool Shard::can_rewind(const Fix& fix, FixLedger::Gap gap, uint32_t track) const {
  return rewinds_[track] != nullptr && rewinds_[track]->reaches(fix.unix_ms, gap.from_unix_ms);
}

[[gnu::noinline]] Worth Shard::put_in_order(const Queued& one, FixLedger::Gap gap, uint32_t track) {
  if (gap.length_ms() <= FixLedger::kLeastGapMs || !can_rewind(one.fix, gap, track) ||
      !rewinds_[track]->add_late(one.fix)) {
    return leave_out();
  }
  rewind_due_ = one.received;
  return tracks_[track].has_driven_from(one.fix.place) ? Worth::kFollowed : Worth::kStill;
}

[[gnu::noinline]] void Shard::follow_again(uint32_t track, Stamp now) {
  rewinds_[track]->follow_again(matcher_, tracks_[track], *std::exchange(rewind_due_, {}), now);
  is_halting_[track] = tracks_[track].is_halting;
}

// Fixes that come one by one, newest first, each start a track. The oldest of those takes the others in order of time.
// Returns whether its car was under way.
[[gnu::noinline]] bool Shard::follow_later_fixes(Track& oldest, const Queued& one, Stamp now) {
  const DriverHash spare = (oldest.driver ^ one.fix.driver) >> 32;
  std::array<Fix, kSpareTracks + 1> fixes;
  for (DriverHash number = 0; number <= spare; ++number) {
    const Track& track = tracks_[find_or_add(one.fix.driver ^ number << 32)];
    if (!track.is_on_road() || track.unix_ms() != track.times.gap_until_unix_ms ||
        track.unix_ms() - track.times.gap_from_unix_ms <= match::kLongestMoveMs) {
      return false;
    }
    const match::Motion& motion = track.trace.motion();
    fixes[number] = {one.fix.driver, motion.unix_ms(),      motion.place(),
                     Fix::kUnknown,  motion.reported_m_s(), one.fix.accuracy_m};
  }
  if (spare < kSpareTracks && fixes[0].unix_ms - oldest.unix_ms() < kTellingMs) return false;

  const auto [counts, listed] = std::pair{output().counts, output().matches.size()};
  bool was_under_way = false;
  for (const Fix& fix : std::span{fixes}.first(spare) | std::views::reverse) {
    was_under_way = matcher_.follow(oldest, fix, one.received, one.use, now) == Worth::kFollowed;
  }
  // Each was counted and listed when it came.
  output().counts = counts;
  output().matches.resize(listed);
  is_halting_[&oldest - tracks_.data()] = oldest.is_halting;
  return was_under_way;
}

bool Shard::is_superseded(size_t job) const {
  const auto is_followed_by = [&](size_t more) {
    return job + more < jobs_.size() && jobs_[job + more].track == jobs_[job].track;
  };
  return is_followed_by(kSlowFixesToRebuild) ||
         (is_followed_by(kFixesToRebuild) && queue_[jobs_[job + kFixesToRebuild].queued].fix.speed_m_s > kFastSpeed);
}

// Fixes that come too late for a Rewind are followed on the first spare track that has not got so far.
[[gnu::noinline]] uint32_t Shard::spare_track_for(const Fix& fix, Use use) {
  for (DriverHash spare = 1;; ++spare) {
    // Observations name a driver by the low 32 bits.
    const uint32_t track = find_or_add(fix.driver ^ spare << 32);
    was_heard_[track] = true;
    if (spare == kSpareTracks || matcher_.times_of(tracks_[track], use).seen_unix_ms < fix.unix_ms) return track;
  }
}

size_t Shard::home_of(DriverHash driver) const { return mix64(driver) & (index_.size() - 1); }

size_t Shard::slot_of(DriverHash driver) const {
  size_t slot = home_of(driver);
  while (index_[slot] != 0 && (index_[slot] & ~kTrackMask) != driver << kTrackBits)
    slot = (slot + 1) & (index_.size() - 1);
  return slot;
}

uint32_t Shard::find_or_add(DriverHash driver) {
  const size_t slot = slot_of(driver);
  return index_[slot] != 0 ? (index_[slot] & kTrackMask) - 1 : add_track(driver, slot);
}

[[gnu::noinline]] uint32_t Shard::add_track(DriverHash driver, size_t slot) {
  // A new owner meets all its drivers within seconds, so the array grows in large steps. Each move would touch fresh
  // memory, whereas room that is reserved and not used takes none.
  if (tracks_.size() == tracks_.capacity()) tracks_.reserve(8 * tracks_.size());
  tracks_.emplace_back().driver = driver;
  matcher_.welcome(driver);
  presences_.reserve(tracks_.capacity());
  presences_.emplace_back();
  marks_.reserve(tracks_.capacity());
  marks_.emplace_back();
  ledgers_.reserve(tracks_.capacity());
  ledgers_.emplace_back();
  rewinds_.reserve(tracks_.capacity());
  rewinds_.resize(tracks_.size());
  has_recalled_.push_back(false);
  has_two_phones_.push_back(false);
  was_heard_.push_back(true);
  is_halting_.push_back(false);
  KESTREL_CHECK(tracks_.size() <= kTrackMask);
  index_[slot] = driver << kTrackBits | tracks_.size();
  if (2 * tracks_.size() > index_.size()) rebuild_index(2 * index_.size());
  return tracks_.size() - 1;
}

[[gnu::noinline]] void Shard::rebuild_index(size_t capacity) {
  index_.assign(capacity, 0);
  for (size_t track = 0; track < tracks_.size(); ++track)
    index_[slot_of(tracks_[track].driver)] = tracks_[track].driver << kTrackBits | (track + 1);
}

// Orders the queue by track, which reads the tracks in the order in which they lie, and each track's fixes by time.
[[gnu::noinline, gnu::flatten]] void Shard::plan_jobs() {
  jobs_.resize(queue_.size());
  for (uint32_t i = 0; i < queue_.size(); ++i) {
    if (i + kGroup < queue_.size()) prefetch(&index_[home_of(queue_[i + kGroup].fix.driver)]);
    jobs_[i] = {find_or_add(queue_[i].fix.driver), i};
  }

  sort_space_.resize(jobs_.size());
  for (int shift = 0; tracks_.size() >> shift != 0; shift += 8) {
    std::array<uint32_t, 256> starts{};
    for (const Job& job : jobs_) ++starts[job.track >> shift & 255];
    std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
    for (const Job& job : jobs_) sort_space_[starts[job.track >> shift & 255]++] = job;
    jobs_.swap(sort_space_);
  }

  const auto by_time = [&](const Job& job) { return std::pair{queue_[job.queued].fix.unix_ms, job.queued}; };
  for (auto first = jobs_.begin(); first != jobs_.end();) {
    const auto last = std::find_if(first, jobs_.end(), [&](const Job& job) { return job.track != first->track; });
    if (last - first > 1) std::ranges::sort(first, last, {}, by_time);
    first = last;
  }
  // A repeat in a replay would take the place of one of the few fixes that are matched.
  const auto repeats = std::ranges::unique(jobs_, [&](const Job& one, const Job& next) {
    return one.track == next.track && queue_[one.queued].use == Use::kTracksOnly &&
           queue_[one.queued].fix.unix_ms == queue_[next.queued].fix.unix_ms;
  });
  jobs_.erase(repeats.begin(), repeats.end());
}

// A fix needs its track, the track's hypotheses, their pieces and the pieces after those. Each address is known only
// once the one before has loaded, so four later groups are each brought one step nearer.
void Shard::load_ahead(size_t job) const {
  const auto group = [&](size_t ahead) {
    const std::span<const Job> rest = std::span{jobs_}.subspan(std::min(job + ahead * kGroup, jobs_.size()));
    return rest.first(std::min(kGroup, rest.size()));
  };
  // For a settled car, only the best hypothesis is likely to be read. For others, only the best few drive on.
  const auto likely = [&](const Job& one, size_t most) {
    const Track& track = tracks_[one.track];
    const auto all = track.trace.hypotheses();
    return all.first(std::min(all.size(), track.holds.is_settled() ? 1 : most));
  };
  for (const Job& one : group(0)) {
    for (const match::Hypothesis& hypothesis : likely(one, kDrivingOn)) {
      const Piece piece = graph_[hypothesis.spot.piece];
      for (const int choice : {0, std::max(piece.next_count - 1, 0)}) graph_.load_ahead(piece.next(choice));
    }
  }
  for (const Job& one : group(1)) {
    for (const match::Hypothesis& hypothesis : likely(one, SIZE_MAX)) graph_.load_ahead(hypothesis.spot.piece);
    if (const auto& rewind = rewinds_[one.track]) rewind->load_ahead();
  }
  for (const Job& one : group(2)) {
    const auto all = tracks_[one.track].trace.hypotheses();
    if (all.size() > match::Hypotheses::static_capacity) prefetch_all(all[0], likely(one, SIZE_MAX).size());
    if (const auto& rewind = rewinds_[one.track]) prefetch_all(*rewind);
    marks_[one.track].load_ahead(queue_[one.queued].fix.unix_ms, ledgers_[one.track].last().unix_ms);
  }
  for (const Job& one : group(3)) {
    prefetch_all(tracks_[one.track]);
    prefetch_all(presences_[one.track]);
    prefetch_all(ledgers_[one.track]);
    prefetch(&rewinds_[one.track]);
    prefetch_all(queue_[one.queued]);
  }
}

void Shard::list_drivers(int64_t now_unix_ms, std::vector<KnownDriver>& out) const {
  const size_t first = out.size();
  matcher_.list_drivers(tracks_, marks_, now_unix_ms, out);
  for (KnownDriver& known : out | std::views::drop(first)) {
    const uint64_t entry = index_[slot_of(known.driver)];
    if (const uint32_t track = (entry & kTrackMask) - 1; entry != 0 && has_recalled_[track]) {
      known.gaps = ledgers_[track].summary(known.times.seen_unix_ms);
    } else if (const auto departed = departed_.find(known.driver)) {
      known.gaps = departed->summary(known.times.seen_unix_ms);
    }
  }
}

void Shard::list_silent(int64_t now_unix_ms, std::vector<Vanished>& out) const {
  for (size_t track = 0; track < tracks_.size(); ++track) {
    // This time is by the phone's clock.
    const int64_t since_unix_ms = now_unix_ms - match::kLongestMoveMs + int64_t{1000} * tracks_[track].times.lead_s;
    if (presences_[track] && presences_[track]->silent_from_unix_ms() >= since_unix_ms) continue;
    if (tracks_[track].times.seen_unix_ms >= since_unix_ms) continue;
    if (const auto car = matcher_.vanished(tracks_[track], now_unix_ms)) out.push_back(*car);
  }
}

void Shard::list_halted(Stamp now, std::vector<SilentCar>& out) const {
  std::vector<const Track*> halting;
  for (size_t track = 0; track < tracks_.size(); ++track) {
    if (is_halting_[track]) halting.push_back(&tracks_[track]);
  }
  matcher_.list_halted(halting, now, out);
}

void Shard::list_whereabouts(Stamp now, Whereabouts& out) const {
  for (const Track& track : tracks_) {
    const auto [previous, current] = track.meter.segments();
    if (track.may_store_way(now)) out.emplace_back(previous, static_cast<DriverTag>(track.driver));
    if (track.may_store_fix(now)) out.emplace_back(current, static_cast<DriverTag>(track.driver));
  }
}

void Shard::serialize(Serializer& serializer, Stamp now) {
  matcher_.serialize(serializer, now);
  serializer.redacted(tracks_, [=](HugeVector<Track>& tracks) {
    for (Track& track : tracks) {
      if (!track.may_store_way(now)) track.forget_way();
      // Sweeps leave such a track after an outage, or while its fixes fit no road.
      if (track.unix_ms() != 0 && !track.may_store_fix(now)) track.restart();
    }
  });
  serializer.redacted(marks_,
                      [](HugeVector<FixMarks>& marks) { std::ranges::for_each(marks, &FixMarks::forget_places); });
  serializer.redacted(ledgers_, [&](HugeVector<FixLedger>& ledgers) {
    for (size_t at = 0; at < ledgers.size(); ++at)
      ledgers[at].forget_places(tracks_[at].may_store_fix(now) ? tracks_[at].trace.motion().place() : Coordinate{});
  });
  if (serializer.is_for_disk()) {
    Departed remembered = departed_.only([this](DriverHash driver) { return matcher_.parted(driver) != nullptr; });
    decltype(two_phones_) no_phones;
    std::vector<bool> has_none(tracks_.size());
    serializer(remembered, no_phones, has_none);
  } else {
    serializer(departed_, two_phones_, has_two_phones_);
  }
  rewinds_.resize(tracks_.size());
  serializer(rewinds_, presences_, was_heard_, has_recalled_, is_halting_, put_back_);
  if (serializer.is_loading()) rebuild_index(std::bit_ceil(2 * tracks_.size() + index_.size()));
}

void Shard::part_from(uint32_t track, Departed& leaving) {
  two_phones_.erase(tracks_[track].driver);
  // A spare track has no ledger.
  if (ledgers_[track].last().unix_ms == 0) return;
  if (!has_recalled_[track]) recall(track);
  // A broken feed may have a new driver for each fix, and one fix gives no speed.
  if (ledgers_[track].is_heard_once()) return;
  ledgers_[track].forget_places();
  leaving.add(tracks_[track].driver, ledgers_[track]);
}

void Shard::drop_silent_tracks(int64_t now_unix_ms) {
  // Cars that stop while the whole feed is away must not pass for parked ones when it is back.
  if (std::ranges::count(was_heard_, true) != 0) matcher_.age_partings();
  std::erase_if(put_back_,
                [=](const auto& one) { return one.second.last_unix_ms < now_unix_ms + 1000 * one.second.lead_s; });
  Departed leaving;
  size_t kept = 0;
  for (size_t track = 0; track < tracks_.size(); ++track) {
    if (was_heard_[track]) {
      presences_[kept] = presences_[track];
      marks_[kept] = marks_[track];
      if (kept != track) ledgers_[kept] = std::move(ledgers_[track]);
      has_recalled_[kept] = has_recalled_[track];
      rewinds_.renumber(track, kept);
      has_two_phones_[kept] = has_two_phones_[track];
      is_halting_[kept] = is_halting_[track];
      if (kept != track) tracks_[kept] = std::move(tracks_[track]);
      ++kept;
    } else {
      part_from(track, leaving);
      matcher_.report_vanished(tracks_[track], now_unix_ms);
      matcher_.part_from(tracks_[track]);
    }
  }
  departed_.merge(std::move(leaving), now_unix_ms - FixLedger::kRememberedMs);
  tracks_.resize(kept);
  presences_.resize(kept);
  marks_.resize(kept);
  ledgers_.resize(kept);
  rewinds_.resize(kept);
  for (std::vector<bool>* flags : {&has_recalled_, &has_two_phones_, &is_halting_}) flags->resize(kept);
  was_heard_.assign(kept, false);
  rewinds_.age();
  rebuild_index(std::max(kSmallestIndex, std::bit_ceil(2 * kept + 1)));
}

void Shard::drop_spare_room() {
  Observations& seen = output().observations;
  // A step in calm has a fix for a fraction of the tracks, and a backlog's steps are alike. Freeing what either needs
  // would only fault it in again.
  const size_t needed = std::max({tracks_.size(), 4 * queue_.size(), kSmallestIndex});
  const auto shrink = [=](auto&... lists) { ((lists.capacity() > needed ? lists.shrink_to_fit() : void()), ...); };
  shrink(queue_, jobs_, sort_space_, seen.passages, seen.passes, seen.held, seen.losses, seen.first_fixes);
  rewinds_.drop_spare_room();
}

}  // namespace kestrel::traffic
