#include "traffic/region_traffic.h"

#include <tbb/parallel_for_each.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <utility>

#include "traffic/estimate/flow.h"
#include "traffic/estimate/jams.h"
#include "traffic/match/shard.h"

namespace kestrel::traffic {
namespace {

// The number of shards follows from the region alone, so that the order in which evidence is summed does not depend on
// the number of threads.
constexpr size_t kSegmentsPerShard = 40'000;
constexpr size_t kMaxShards = 16;
// Threads that are woken for less, about 20 ms of work, spend more time spinning than they save.
constexpr size_t kFixesWorthThreads = 20'000;
constexpr int64_t kTrackLastsMs = 120'000;
// A bigger step of the clock is taken for a step, not for time that has passed.
constexpr int64_t kLongestRoundMs = 600'000;
static_assert(kJamEvidence > Flow::kMostEvidence);

// The times of the latest fixes, thinned out.
class RecentFixes {
 public:
  void add(std::span<const Fix> fixes, int64_t received_unix_ms) {
    const size_t stride = fixes.size() / kPerBatch + 1;
    for (size_t i = 0; i < fixes.size(); i += stride) {
      times_[added_++ % times_.size()] = {std::min(fixes[i].unix_ms, received_unix_ms), received_unix_ms};
    }
  }

  std::optional<int64_t> median() const {
    if (added_ == 0) return std::nullopt;
    const std::span<const Time> held = std::span{times_}.first(std::min(added_, times_.size()));
    const int64_t latest = times_[(added_ - 1) % times_.size()].received_unix_ms;
    std::vector<int64_t> own;
    for (const Time& time : held) {
      if (std::abs(time.received_unix_ms - latest) <= kWindowMs) own.push_back(time.own_unix_ms);
    }
    const auto middle = own.begin() + static_cast<ptrdiff_t>(own.size() / 2);
    std::ranges::nth_element(own, middle);
    return *middle;
  }

 private:
  static constexpr size_t kPerBatch = 16;
  static constexpr int64_t kWindowMs = 10'000;
  struct Time {
    int64_t own_unix_ms = 0;
    int64_t received_unix_ms = 0;
  };

  std::array<Time, 1024> times_;
  size_t added_ = 0;
};

}  // namespace

class RegionTraffic::Parts {
 public:
  Parts(const map::Map& map, RegionId region, Options options)
      : map_(map),
        segments_(map.region(region).segments),
        options_(std::move(options)),
        arena_(std::max(options_.threads, 1)),
        graph_(map_, region),
        flow_(map_, region),
        jams_(map_, region) {
    const size_t shards = std::min(segments_.size() / kSegmentsPerShard + 2, kMaxShards);
    shards_.reserve(shards);
    for (size_t i = 0; i < shards; ++i) shards_.emplace_back(graph_, options_.on_match != nullptr);
    for (const SegmentId id : segments_) {
      if (map.segment(id).has(map::Segment::kCopy)) copies_.push_back(segments_.index_of(id));
    }
  }

  Result<> restore(const Estimate& estimate, int64_t made_unix_ms) {
    if (estimate.speeds.size() != segments_.size() || estimate.evidence.size() != segments_.size()) {
      return error(Code::kInvalidArgument, "{} speeds and {} evidence bytes do not fit a region of {} segments",
                   estimate.speeds.size(), estimate.evidence.size(), segments_.size());
    }
    now_unix_ms_ = made_unix_ms;
    flow_.restore(estimate);
    for (const SegmentId id : segments_) {
      const uint32_t index = segments_.index_of(id);
      if (estimate.evidence[index] != kJamEvidence || estimate.speeds[index].is_closed()) continue;
      jams_.restore({index, metres_per_second(map_.segment(id).free_flow) / metres_per_second(estimate.speeds[index])});
    }
    return {};
  }

  void add(std::span<const Fix> fixes, int64_t received_unix_ms, Use use) {
    queued_ += fixes.size();
    recent_.add(fixes, received_unix_ms);
    for (const Fix& fix : fixes) shards_[(mix64(fix.driver) >> 32) * shards_.size() >> 32].add(fix, use);
  }

  void advance(int64_t now_unix_ms) {
    const int64_t elapsed_ms = pass_time(now_unix_ms);
    const bool drops_tracks = (since_drop_ms_ += elapsed_ms) >= kTrackLastsMs;
    if (drops_tracks) since_drop_ms_ = 0;
    const auto advance_shard = [&](Shard& shard) {
      shard.advance(now_unix_ms);
      if (drops_tracks) shard.drop_silent_tracks();
    };
    if (std::exchange(queued_, 0) < kFixesWorthThreads) {
      std::ranges::for_each(shards_, advance_shard);
    } else {
      arena_.execute([&] { tbb::parallel_for_each(shards_, advance_shard); });
    }
    for (Shard& shard : shards_) collect(shard.output());
  }

  void skip_time(int64_t step_ms) {
    if (now_unix_ms_) *now_unix_ms_ += step_ms;
  }

  Estimate estimate() {
    std::vector<Jams::Jammed> jammed = jams_.find();
    std::erase_if(jammed, [&](Jams::Jammed jam) { return !flow_.is_unusual(jam.index, jam.pace); });
    // What was learned in a jam would outlast it.
    for (const Jams::Jammed& jam : jammed) flow_.forget(jam.index);
    Estimate estimate = flow_.estimate();
    for (const Jams::Jammed& jam : jammed) {
      const map::Speed speed = map::Speed::from_kmh(map_.segment(segments_[jam.index]).free_flow.kmh() / jam.pace);
      if (speed.code >= estimate.speeds[jam.index].code) continue;
      estimate.speeds[jam.index] = speed;
      estimate.evidence[jam.index] = kJamEvidence;
    }
    for (const uint32_t copy : copies_) {
      estimate.speeds[copy] = estimate.speeds[copy - 1];
      estimate.evidence[copy] = estimate.evidence[copy - 1];
    }
    return estimate;
  }

  std::optional<int64_t> recent_fixes_unix_ms() const { return recent_.median(); }

  Counts counts() const {
    Counts counts = counts_;
    for (const Shard& shard : shards_) counts.tracks += shard.track_count();
    return counts;
  }

 private:
  // The calendar may step, but evidence only ever gets older.
  int64_t pass_time(int64_t now_unix_ms) {
    const int64_t elapsed_ms =
        std::clamp<int64_t>(now_unix_ms - now_unix_ms_.value_or(now_unix_ms), 0, kLongestRoundMs);
    now_unix_ms_ = now_unix_ms;
    flow_.pass_time(static_cast<float>(elapsed_ms) / 1000);
    jams_.pass_time(static_cast<float>(elapsed_ms) / 1000);
    return elapsed_ms;
  }

  void collect(Matcher::Output& output) {
    flow_.add(output.observations.passages);
    jams_.add(output.observations);
    for (const Match& match : output.matches) options_.on_match(match);
    counts_.fixes += output.counts.fixes;
    counts_.matched += output.counts.matched;
    counts_.unmatched += output.counts.unmatched;
    counts_.stale += output.counts.stale;
    output.counts = {};
    output.observations.passages.clear();
    output.observations.complaints.clear();
    output.observations.waits.clear();
    output.matches.clear();
  }

  map::Map map_;
  IdRange<SegmentId> segments_;
  Options options_;
  tbb::task_arena arena_;
  PieceGraph graph_;
  std::vector<Shard> shards_;
  Flow flow_;
  Jams jams_;
  std::vector<uint32_t> copies_;
  RecentFixes recent_;
  Counts counts_;

  std::optional<int64_t> now_unix_ms_;
  int64_t since_drop_ms_ = 0;
  size_t queued_ = 0;
};

RegionTraffic::RegionTraffic(const map::Map& map, RegionId region, Options options)
    : parts_(std::make_unique<Parts>(map, region, std::move(options))) {}
RegionTraffic::RegionTraffic(RegionTraffic&&) noexcept = default;
RegionTraffic& RegionTraffic::operator=(RegionTraffic&&) noexcept = default;
RegionTraffic::~RegionTraffic() = default;

Result<> RegionTraffic::restore(const Estimate& estimate, int64_t made_unix_ms) {
  return parts_->restore(estimate, made_unix_ms);
}
void RegionTraffic::add(std::span<const Fix> fixes, int64_t received_unix_ms, Use use) {
  parts_->add(fixes, received_unix_ms, use);
}
void RegionTraffic::advance(int64_t now_unix_ms) { parts_->advance(now_unix_ms); }
void RegionTraffic::skip_time(int64_t step_ms) { parts_->skip_time(step_ms); }
Estimate RegionTraffic::estimate() { return parts_->estimate(); }
std::optional<int64_t> RegionTraffic::recent_fixes_unix_ms() const { return parts_->recent_fixes_unix_ms(); }
Counts RegionTraffic::counts() const { return parts_->counts(); }

}  // namespace kestrel::traffic
