#include "traffic/match/shard.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <ranges>

#include "traffic/prefetch_all.h"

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

// Whether its car could not have stopped on that very spot.
bool is_driving(const Fix& fix, const match::Motion& before) {
  constexpr float kLeastSpeed = 5;
  const float elapsed_s = static_cast<float>(fix.unix_ms - before.unix_ms()) * 1e-3F;
  return fix.speed_m_s >= 0 ? fix.speed_m_s > kLeastSpeed
                            : distance_m(fix.place, before.place()) > kLeastSpeed * elapsed_s;
}

}  // namespace

Shard::Shard(const PieceGraph& graph, bool lists_matches)
    : graph_(graph), matcher_(graph, lists_matches), index_(kSmallestIndex) {}

void Shard::advance(Stamp now, const Senders& senders) {
  sender_reports_.clear();
  if (queue_.empty()) return;
  plan_jobs();
  matcher_.start_step();
  for (size_t i = 0, last = 0; i < jobs_.size(); ++i) {
    if (i % kGroup == 0) load_ahead(i);
    if (i >= last) last = end_of_upload(i);
    Queued& one = queue_[jobs_[i].queued];
    const uint32_t track = jobs_[i].track;
    was_heard_[track] = true;
    if (one.use == Use::kTracksOnly && jobs_.size() > kFewFixes && is_superseded(i)) {
      tracks_[track].times.note(one.fix.unix_ms);
    } else if ((one.fix.sequence | one.fix.sender) != 0 && is_echo(one, track, senders)) {
      ++output().counts.fixes;
      ++output().counts.stale;
    } else {
      follow(one, track, queue_[jobs_[last].queued].fix.unix_ms, now);
    }
  }
}

bool Shard::is_echo(const Queued& one, uint32_t track, const Senders& senders) {
  const Fix& fix = one.fix;
  const Track& known = tracks_[track];
  if (fix.unix_ms <= known.times.seen_unix_ms) return false;
  if (fix.sequence != 0 && numbers_[track].is_restamped(fix)) return true;
  if (fix.sender == 0 || fix.is_backfill || !known.is_on_road()) return false;
  const match::Motion& motion = known.trace.motion();
  const bool has_same_place = fix.place == motion.place();
  const bool stops_dead = has_same_place && was_driving_[track];
  was_driving_[track] = !has_same_place && is_driving(fix, motion);
  if (stops_dead || !has_same_place)
    sender_reports_.push_back(
        {fix.sender, !has_same_place, std::min(one.received.date_of(fix.unix_ms), one.received.stamp)});
  return has_same_place && senders.is_frozen(fix.sender);
}

std::optional<int64_t> Shard::numbered_step_ms(const Fix& fix, uint32_t track, int64_t seen_unix_ms) const {
  // A sender may number an old fix anew when it sends it again, but that has hardly a place so near as well.
  constexpr double kNearM = 500;
  const int64_t step_ms = seen_unix_ms - fix.unix_ms;
  const bool is_next = fix.sequence != 0 && step_ms >= int64_t{1000} * FixTimes::kOnTimeS &&
                       numbers_[track].comes_next(fix) && tracks_[track].is_on_road() &&
                       distance_m(fix.place, tracks_[track].trace.motion().place()) < kNearM;
  return is_next ? std::optional{step_ms} : std::nullopt;
}

size_t Shard::end_of_upload(size_t job) const {
  const auto received = [this](size_t at) { return queue_[jobs_[at].queued].received.unix_ms; };
  while (job + 1 < jobs_.size() && jobs_[job + 1].track == jobs_[job].track && received(job + 1) == received(job))
    ++job;
  return job;
}

bool Shard::note_clock_put_right(const Queued& one, uint32_t track, int64_t upload_unix_ms) {
  constexpr int64_t kOnTimeMs = int64_t{1000} * FixTimes::kOnTimeS;
  const FixTimes& times = tracks_[track].times;
  const int64_t early_ms = upload_unix_ms - one.received.unix_ms;
  if (const auto before = put_back_.find(one.fix.driver); before != put_back_.end()) {
    const auto [last_unix_ms, lead_s] = before->second;
    if (early_ms - 1000 * lead_s >= kOnTimeMs && one.fix.unix_ms <= last_unix_ms) return true;
  }
  if (early_ms >= kOnTimeMs) return false;
  const bool was_ahead = times.seen_unix_ms - one.received.unix_ms >= kOnTimeMs;
  if (!was_ahead || one.fix.unix_ms > times.seen_unix_ms || times.lacks(one.fix.unix_ms)) return false;
  if (!matcher_.was_put_right(tracks_[track], one.fix, one.received.unix_ms - upload_unix_ms)) return true;
  turn_back(track, one.fix, 0);
  return false;
}

void Shard::note_clock_put_back(const Queued& one, uint32_t track) {
  const FixTimes times = matcher_.times_of(tracks_[track], one.use);
  if (!tracks_[track].has_recalled && one.use != Use::kTracksOnly) {
    if (const KnownDriver* const known = matcher_.parted(one.fix.driver))
      marks_[track].take_up(known->track.rhythm, known->times.seen_unix_ms);
  }
  if (one.fix.unix_ms > times.seen_unix_ms) return marks_[track].note_new(one.fix, times.seen_unix_ms);
  std::optional<int64_t> step_ms = marks_[track].put_back_ms(one.fix, one.received.stamp, times.seen_unix_ms);
  if (!step_ms) step_ms = numbered_step_ms(one.fix, track, times.seen_unix_ms);
  if (!step_ms || times.lacks(one.fix.unix_ms)) return;
  const int64_t early_s = (one.fix.unix_ms - one.received.unix_ms) / 1000;
  marks_[track] = {};
  turn_back(track, one.fix, std::max(times.lead_s - *step_ms / 1000, early_s));
}

void Shard::turn_back(uint32_t track, const Fix& fix, int64_t lead_s) {
  put_back_[fix.driver] = {tracks_[track].times.seen_unix_ms, lead_s};
  matcher_.turn_back(tracks_[track], fix, lead_s);
  presences_[track].reset();
  numbers_[track] = {};
}

void Shard::follow(Queued& one, uint32_t track, int64_t upload_unix_ms, Stamp now) {
  auto& [fix, received, use, worth, lead_s, under_way] = one;
  const int64_t received_unix_ms = received.unix_ms;
  note_clock_put_back(one, track);
  if (note_clock_put_right(one, track, upload_unix_ms)) {
    ++output().counts.fixes;
    ++output().counts.stale;
    return;
  }
  FixTimes times = matcher_.times_of(tracks_[track], use);
  times.note_lateness(static_cast<float>(received_unix_ms - upload_unix_ms) * 1e-3F);
  Track& followed = tracks_[track_for(fix, track, use)];
  const int64_t leg_ms = fix.unix_ms - followed.unix_ms();
  followed.times.lead_s = times.lead_s;
  worth = matcher_.follow(followed, fix, received, use, now);
  is_halting_[&followed - tracks_.data()] = followed.is_halting;
  if (use == Use::kTracksOnly) return;

  std::optional<Presence>& presence = presences_[track];
  const int64_t lead_ms = int64_t{1000} * times.lead_s;
  if (!presence) presence.emplace(times.seen_unix_ms);
  under_way = presence->add(fix.unix_ms, received_unix_ms + lead_ms, worth == Worth::kFollowed ? leg_ms : 0,
                            fix.unix_ms < times.seen_unix_ms && tracks_[track].has_driven_from(fix.place));
  if (&followed != &tracks_[track] && follow_later_fixes(followed, one, now)) worth = Worth::kFollowed;
  under_way.ended_after_fix_ms -= lead_ms;
  lead_s = static_cast<int16_t>(times.lead_s);
}

// Fixes that come one by one, newest first, each start a track. The oldest of those takes the others in order of time.
// Returns whether its car was under way.
bool Shard::follow_later_fixes(Track& oldest, const Queued& one, Stamp now) {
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

// Fixes that come late, into a gap in a driver's track, are followed on a spare track. That may have a gap of its own.
uint32_t Shard::track_for(const Fix& fix, uint32_t track, Use use) {
  for (DriverHash spare = 1; spare <= kSpareTracks && matcher_.times_of(tracks_[track], use).lacks(fix.unix_ms);
       ++spare) {
    // Observations name a driver by the low 32 bits.
    track = find_or_add(fix.driver ^ spare << 32);
    was_heard_[track] = true;
  }
  return track;
}

size_t Shard::home_of(DriverHash driver) const { return mix64(driver) & (index_.size() - 1); }

uint32_t Shard::find_or_add(DriverHash driver) {
  size_t slot = home_of(driver);
  for (; index_[slot] != 0; slot = (slot + 1) & (index_.size() - 1)) {
    if ((index_[slot] & ~kTrackMask) == driver << kTrackBits) return (index_[slot] & kTrackMask) - 1;
  }
  // A new owner meets all its drivers within seconds, so the array grows in large steps. Each move would touch fresh
  // memory, whereas room that is reserved and not used takes none.
  if (tracks_.size() == tracks_.capacity()) tracks_.reserve(8 * tracks_.size());
  tracks_.emplace_back().driver = driver;
  presences_.reserve(tracks_.capacity());
  presences_.emplace_back();
  marks_.reserve(tracks_.capacity());
  marks_.emplace_back();
  numbers_.emplace_back();
  was_heard_.push_back(true);
  is_halting_.push_back(false);
  was_driving_.push_back(false);
  KESTREL_CHECK(tracks_.size() <= kTrackMask);
  index_[slot] = driver << kTrackBits | tracks_.size();
  if (2 * tracks_.size() > index_.size()) rebuild_index(2 * index_.size());
  return tracks_.size() - 1;
}

void Shard::rebuild_index(size_t capacity) {
  index_.assign(capacity, 0);
  for (size_t track = 0; track < tracks_.size(); ++track) {
    size_t slot = home_of(tracks_[track].driver);
    while (index_[slot] != 0) slot = (slot + 1) & (capacity - 1);
    index_[slot] = tracks_[track].driver << kTrackBits | (track + 1);
  }
}

// Orders the queue by track, which reads the tracks in the order in which they lie, and each track's fixes by time.
void Shard::plan_jobs() {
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
  }
  for (const Job& one : group(2)) {
    const auto all = tracks_[one.track].trace.hypotheses();
    if (all.size() > match::Hypotheses::static_capacity) prefetch_all(all[0], likely(one, SIZE_MAX).size());
  }
  for (const Job& one : group(3)) {
    prefetch_all(tracks_[one.track]);
    prefetch_all(presences_[one.track]);
    prefetch_all(queue_[one.queued]);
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
  serializer.redacted(numbers_, [](auto& numbers) { std::ranges::for_each(numbers, &FixNumbers::forget_place); });
  serializer(presences_, was_heard_, is_halting_, was_driving_, put_back_);
  if (serializer.is_loading()) rebuild_index(std::bit_ceil(2 * tracks_.size() + index_.size()));
}

void Shard::drop_silent_tracks(int64_t now_unix_ms) {
  // Cars that stop while the whole feed is away must not pass for parked ones when it is back.
  if (std::ranges::count(was_heard_, true) != 0) matcher_.age_partings();
  std::erase_if(put_back_,
                [=](const auto& one) { return one.second.last_unix_ms < now_unix_ms + 1000 * one.second.lead_s; });
  size_t kept = 0;
  for (size_t track = 0; track < tracks_.size(); ++track) {
    if (was_heard_[track]) {
      presences_[kept] = presences_[track];
      marks_[kept] = marks_[track];
      numbers_[kept] = numbers_[track];
      is_halting_[kept] = is_halting_[track];
      was_driving_[kept] = was_driving_[track];
      if (kept != track) tracks_[kept] = std::move(tracks_[track]);
      ++kept;
    } else {
      matcher_.report_vanished(tracks_[track], now_unix_ms);
      matcher_.part_from(tracks_[track]);
    }
  }
  tracks_.resize(kept);
  presences_.resize(kept);
  marks_.resize(kept);
  numbers_.resize(kept);
  was_driving_.resize(kept);
  was_heard_.assign(kept, false);
  rebuild_index(std::max(kSmallestIndex, std::bit_ceil(2 * kept + 1)));
}

void Shard::drop_spare_room() {
  Observations& seen = output().observations;
  // A step in calm has a fix for a fraction of the tracks. Freeing that much would only fault it in again.
  const auto shrink = [this](auto&... lists) {
    ((lists.capacity() > tracks_.size() ? lists.shrink_to_fit() : void()), ...);
  };
  shrink(queue_, sender_reports_, jobs_, sort_space_, seen.passages, seen.passes, seen.held, seen.losses,
         seen.first_fixes);
}

}  // namespace kestrel::traffic
