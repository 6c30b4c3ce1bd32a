#include "traffic/match/shard.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

namespace kestrel::traffic {
namespace {

constexpr int kTrackBits = 64 - kDriverBits;
constexpr uint64_t kTrackMask = (uint64_t{1} << kTrackBits) - 1;
constexpr size_t kSmallestIndex = 64;
// How many fixes lie between one step of prefetching and the next.
constexpr size_t kStride = 4;
constexpr size_t kFixesToRebuild = 2;

void prefetch(const void* start, size_t bytes) {
  for (size_t at = 0; at < bytes; at += 64) __builtin_prefetch(static_cast<const char*>(start) + at);
}

}  // namespace

Shard::Shard(const PieceGraph& graph, bool lists_matches)
    : graph_(graph), matcher_(graph, lists_matches), index_(kSmallestIndex) {}

void Shard::advance(const Orders& orders) {
  matcher_.set_time(orders.now_unix_ms, static_cast<uint16_t>(orders.round));
  plan_jobs();
  run_jobs(orders.round);
  queue_.clear();
  decide_overdue(orders);
  if (orders.expire_before != 0) expire(orders.expire_before);
}

size_t Shard::home_of(DriverHash driver) const { return mix64(driver) & (index_.size() - 1); }

uint32_t Shard::find_or_add(DriverHash driver) {
  size_t slot = home_of(driver);
  for (; index_[slot] != 0; slot = (slot + 1) & (index_.size() - 1)) {
    if ((index_[slot] & ~kTrackMask) == driver << kTrackBits) return (index_[slot] & kTrackMask) - 1;
  }
  tracks_.emplace_back().driver = driver;
  waiting_since_.push_back(kNever);
  heard_in_.push_back(0);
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
    if (i + 4 * kStride < queue_.size()) __builtin_prefetch(&index_[home_of(queue_[i + 4 * kStride].fix.driver)]);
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
}

// A fix needs its track, the track's hypotheses, their pieces and the pieces after those. Each address is known only
// once the one before has loaded, so four later fixes are each brought one step nearer.
void Shard::run_jobs(Round round) {
  const auto job_at = [&](size_t index) { return jobs_[std::min(index, jobs_.size() - 1)]; };
  for (size_t i = 0; i < jobs_.size(); ++i) {
    prefetch(&tracks_[job_at(i + 4 * kStride).track], sizeof(Track));
    prefetch(&queue_[job_at(i + 4 * kStride).queued], 2 * sizeof(Queued));
    const std::span<const Hypothesis> hypotheses = tracks_[job_at(i + 3 * kStride).track].hypotheses;
    prefetch(hypotheses.data(), hypotheses.size_bytes() + 63);
    for (const Hypothesis& hypothesis : tracks_[job_at(i + 2 * kStride).track].hypotheses) {
      __builtin_prefetch(&graph_[hypothesis.spot().piece]);
    }
    for (const Hypothesis& hypothesis : tracks_[job_at(i + kStride).track].hypotheses) {
      const Piece& piece = graph_[hypothesis.spot().piece];
      prefetch(&graph_[piece.first_next], (piece.next_count + 1) * sizeof(Piece));
    }

    const Job job = jobs_[i];
    const Queued& queued = queue_[job.queued];
    // Rebuilding a track takes only its last few fixes.
    const bool is_superseded = queued.use == Use::kTracksOnly && i + kFixesToRebuild < jobs_.size() &&
                               jobs_[i + kFixesToRebuild].track == job.track;
    if (!is_superseded) matcher_.follow(tracks_[job.track], queued.fix, queued.use);
    heard_in_[job.track] = round;
    note_waiting(job.track, round);
  }
}

void Shard::note_waiting(uint32_t track, Round round) {
  const Track& waiting = tracks_[track];
  waiting_since_[track] = waiting.undecided == 0
                              ? kNever
                              : round - static_cast<uint16_t>(round - waiting.moments[waiting.undecided - 1].round);
}

void Shard::decide_overdue(const Orders& orders) {
  oldest_waiting_ = kNever;
  for (uint32_t track = 0; track < tracks_.size(); ++track) {
    while (waiting_since_[track] < orders.decide_before) {
      matcher_.decide_oldest(tracks_[track]);
      note_waiting(track, orders.round);
    }
    oldest_waiting_ = std::min(oldest_waiting_, waiting_since_[track]);
  }
}

void Shard::expire(Round before) {
  const size_t count = tracks_.size();
  for (size_t track = count; track-- > 0;) {
    if (heard_in_[track] >= before || waiting_since_[track] != kNever) continue;
    const auto remove = [track](auto& items) {
      std::swap(items[track], items.back());
      items.pop_back();
    };
    remove(tracks_);
    remove(waiting_since_);
    remove(heard_in_);
  }
  if (tracks_.size() < count) rebuild_index(std::max(kSmallestIndex, std::bit_ceil(2 * tracks_.size() + 1)));
}

}  // namespace kestrel::traffic
