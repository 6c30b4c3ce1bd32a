#include "traffic/region_traffic.h"

#include <tbb/parallel_for_each.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <cmath>
#include <future>
#include <utility>

#include "map/geometry.h"
#include "traffic/estimate/flow.h"
#include "traffic/estimate/held_jams.h"
#include "traffic/estimate/jams.h"
#include "traffic/match/shard.h"

namespace kestrel::traffic {
namespace {

// The number of shards follows from the region alone, so that the order in which evidence is summed does not depend on
// the number of threads.
constexpr size_t kSegmentsPerShard = 40'000;
constexpr size_t kMaxShards = 16;
// Threads that are woken for less, about 80 ms of work, spend more time spinning than they save.
constexpr size_t kFixesWorthThreads = 80'000;
// A bigger step of the clock is taken for a step, not for time that has passed.
constexpr int64_t kLongestRoundMs = 600'000;
static_assert(kJamEvidence > Flow::kMostEvidence);

template <typename Part>
std::future<Part> make_aside(const map::Map& map, RegionId region) {
  return std::async(std::launch::async, [&map, region] { return Part{map, region}; });
}

}  // namespace

class RegionTraffic::Parts {
 public:
  // A new owner waits for this, so the three large parts are made side by side.
  Parts(const map::Map& map, RegionId region, Options options, std::future<PieceGraph> graph, std::future<Flow> flow)
      : map_(map),
        region_(region),
        segments_(map.region(region).segments),
        options_(std::move(options)),
        arena_(std::max(options_.threads, 1)),
        jams_(map_, region),
        graph_(graph.get()),
        places_(map_, region, options_.usual),
        flow_(flow.get()),
        held_jams_(map_, region, places_) {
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
    jams_.restore(estimate);
    places_.pass_time(made_unix_ms);
    places_.restore(estimate.places);
    held_jams_.restore(estimate, jams_.now());
    heard_.restore(estimate.heard);
    for (const KnownDriver& known : estimate.drivers) shards_[shard_of(known.driver)].restore(known);
    return {};
  }

  void restore(const Places::Times& places, int64_t made_unix_ms, bool undated, int64_t set_back_ms) {
    now_unix_ms_ = made_unix_ms;
    set_back_ms_ = set_back_ms;
    places_.restore(places, made_unix_ms, undated, set_back_ms);
  }

  void keep(Keeper& keeper) {
    for (Shard& shard : shards_) keeper(shard);
    keeper(jams_, silent_lines_, places_, heard_, flow_, held_jams_, now_unix_ms_, set_back_ms_, since_drop_ms_);
  }

  void doubt_times(bool undated, int64_t set_back_ms) {
    const Places trusted = std::exchange(places_, Places{map_, region_, options_.usual});
    restore(trusted.times(), now_unix_ms_.value_or(0), undated, set_back_ms);
    places_.restore(trusted.memory());
  }

  void add(std::span<const Fix> fixes, int64_t received_unix_ms, Use use) {
    for (const Fix& fix : fixes) shards_[arrivals_.emplace_back(shard_of(fix.driver))].add(fix, received_unix_ms, use);
  }

  void add(const Places::News& news) { places_.add(news); }

  void advance(int64_t now_unix_ms) {
    const int64_t elapsed_ms = pass_time(now_unix_ms);
    const bool drops_tracks = (since_drop_ms_ += elapsed_ms) >= KnownDriver::kSweepMs;
    if (drops_tracks) since_drop_ms_ = 0;
    const auto advance_shard = [&](Shard& shard) {
      shard.advance(now_unix_ms);
      if (drops_tracks) shard.drop_silent_tracks(now_unix_ms);
    };
    if (arrivals_.size() < kFixesWorthThreads) {
      std::ranges::for_each(shards_, advance_shard);
    } else {
      arena_.execute([&] { tbb::parallel_for_each(shards_, advance_shard); });
    }
    hear_arrivals();
    for (Shard& shard : shards_) collect(shard.output());
  }

  void skip_time(int64_t step_ms) {
    if (!now_unix_ms_ || step_ms == 0) return;
    *now_unix_ms_ += step_ms;
    places_.skip_time(step_ms);
  }

  void backdate_by(int64_t set_back_ms) { set_back_ms_ = set_back_ms; }

  Estimate estimate() {
    places_.close_round();
    heard_.trim(now_unix_ms_.value_or(0));
    std::vector<SilentCar> halted;
    for (const Shard& shard : shards_) shard.list_halted(now_unix_ms_.value_or(0), halted);
    jams_.add(silent_lines_.review(halted));
    Jams::Memory memory;
    std::vector<Vanished> silent;
    for (const Shard& shard : shards_) shard.list_silent(now_unix_ms_.value_or(0), silent);
    std::vector<Jams::Jammed> jammed = jams_.find(places_, silent, memory);
    std::erase_if(jammed, [this](const Jams::Jammed& jam) {
      return places_.has_outlived(held_jams_.square_of(jam.index), jams_.now() - jam.heard);
    });
    // What was learned in a jam would outlast it. But in a starved place, it shows that somebody got through.
    for (const Jams::Jammed& jam : jammed) {
      if (jam.is_deep && !places_.is_starved(held_jams_.square_of(jam.index))) flow_.forget(jam.index);
    }
    Estimate estimate = flow_.estimate(places_);
    estimate.spells = std::move(memory.spells);
    estimate.gates = std::move(memory.gates);
    estimate.ended = std::move(memory.ended);
    estimate.awaited = std::move(memory.awaited);
    estimate.heard = heard_.memory();
    for (const Shard& shard : shards_) shard.list_drivers(now_unix_ms_.value_or(0), estimate.drivers);
    for (const Jams::Jammed& jam : jammed) slow_down(jam, estimate);
    held_jams_.apply(jammed, jams_.now(), estimate);
    places_.note_jams(held_jams_.ages_s(jams_.now()));
    estimate.places = places_.memory();
    for (const uint32_t copy : copies_) {
      estimate.speeds[copy] = estimate.speeds[copy - 1];
      estimate.waits[copy] = estimate.waits[copy - 1];
      estimate.evidence[copy] = estimate.evidence[copy - 1];
    }
    return estimate;
  }

  const Places& places() const { return places_; }

  Counts counts() const {
    Counts counts = counts_;
    for (const Shard& shard : shards_) counts.tracks += shard.track_count();
    return counts;
  }

 private:
  // By the low bits, which a driver's spare tracks share.
  uint8_t shard_of(DriverHash driver) const {
    return (mix64(static_cast<uint32_t>(driver)) >> 32) * shards_.size() >> 32;
  }

  void hear_arrivals() {
    std::array<size_t, kMaxShards> taken{};
    for (const uint8_t shard : arrivals_) {
      const Shard::Queued& one = shards_[shard].queued(taken[shard]++);
      heard_.add(one.fix, one.worth == Worth::kFollowed || one.worth == Worth::kSparse);
      if (one.use == Use::kEvidence) date_place(one, 0);
      if (one.use == Use::kBackdated) date_place(one, set_back_ms_);
    }
    arrivals_.clear();
    std::ranges::for_each(shards_, &Shard::clear_queue);
  }

  void date_place(Shard::Queued one, int64_t older_by_ms) {
    one.fix.unix_ms -= older_by_ms;
    one.received_unix_ms -= older_by_ms;
    // Such a fix came by a fast clock, or has waited while the clocks were set back. Its age cannot be known.
    const bool is_in_future = std::min(one.fix.unix_ms, one.received_unix_ms - kMostLeadMs) > *now_unix_ms_;
    if (!is_in_future) places_.add(one.fix, one.received_unix_ms, one.worth, one.under_way);
  }

  // A jam's delay includes the standing at the lights, which stays a wait.
  void slow_down(const Jams::Jammed& jam, Estimate& estimate) const {
    const map::Segment& segment = map_.segment(segments_[jam.index]);
    const float length_m = static_cast<float>(segment.length_cm) / 100;
    const float moving_s = length_m / metres_per_second(segment.free_flow) + jam.delay_s -
                           static_cast<float>(estimate.waits[jam.index].seconds);
    if (moving_s <= length_m / metres_per_second(estimate.speeds[jam.index])) return;
    estimate.speeds[jam.index] = map::Speed::from_kmh(3.6F * length_m / moving_s);
    estimate.evidence[jam.index] = kJamEvidence;
  }

  // The calendar may step, but evidence only ever gets older.
  int64_t pass_time(int64_t now_unix_ms) {
    places_.pass_time(now_unix_ms);
    const int64_t elapsed_ms =
        std::clamp<int64_t>(now_unix_ms - now_unix_ms_.value_or(now_unix_ms), 0, kLongestRoundMs);
    now_unix_ms_ = now_unix_ms;
    flow_.pass_time(static_cast<float>(elapsed_ms) / 1000);
    jams_.pass_time(static_cast<float>(elapsed_ms) / 1000);
    return elapsed_ms;
  }

  void mark_if_blind(Gap& gap) const {
    const int64_t since_unix_ms = gap.until_unix_ms - std::llround(gap.seconds * 1000);
    const Coordinate from = map::pose_at(map_, gap.from).place;
    const Coordinate to = map::pose_at(map_, gap.to).place;
    gap.is_blind |= !gap.is_usual && heard_.was_silent(from, to, since_unix_ms, gap.until_unix_ms, !gap.stood);
  }

  // A gateway that has lost its phones may go on sending their last places. Nobody is then heard to move.
  bool may_be_frozen(const Hold* hold) const {
    return hold != nullptr && hold->is_repeat &&
           places_.was_still(Square::at(map_.junction(map_.segment(hold->segment).tail)), std::lround(hold->age_s));
  }

  void collect(Matcher::Output& output) {
    std::erase_if(output.observations.held, [this](const auto& one) { return may_be_frozen(std::get_if<Hold>(&one)); });
    for (auto& report : output.observations.held) {
      Gap* const gap = std::get_if<Gap>(&report);
      if (gap == nullptr) continue;
      if (!gap->from.segment.valid()) gap->from = jams_.inherited_start(*gap);
      if (gap->from.segment.valid()) mark_if_blind(*gap);
    }
    std::erase_if(output.observations.passages, [this](const Passage& passage) { return jams_.is_on_ramp(passage); });
    flow_.add(output.observations.passages);
    flow_.add(jams_.add(output.observations));
    for (const Match& match : output.matches) options_.on_match(match);
    counts_.fixes += output.counts.fixes;
    counts_.matched += output.counts.matched;
    counts_.unmatched += output.counts.unmatched;
    counts_.stale += output.counts.stale;
    output.counts = {};
    output.observations.clear();
    output.matches.clear();
  }

  map::Map map_;
  RegionId region_;
  IdRange<SegmentId> segments_;
  Options options_;
  tbb::task_arena arena_;
  Jams jams_;
  PieceGraph graph_;
  std::vector<Shard> shards_;
  SilentLines silent_lines_{graph_};
  Places places_;
  HeardTimes heard_;
  Flow flow_;
  HeldJams held_jams_;
  std::vector<uint32_t> copies_;
  Counts counts_;

  std::optional<int64_t> now_unix_ms_;
  int64_t set_back_ms_ = 0;
  int64_t since_drop_ms_ = 0;
  // The shard of each queued fix.
  std::vector<uint8_t> arrivals_;
};

RegionTraffic::RegionTraffic(const map::Map& map, RegionId region, Options options)
    : parts_(std::make_unique<Parts>(map, region, std::move(options), make_aside<PieceGraph>(map, region),
                                     make_aside<Flow>(map, region))) {}
RegionTraffic::RegionTraffic(RegionTraffic&&) noexcept = default;
RegionTraffic& RegionTraffic::operator=(RegionTraffic&&) noexcept = default;
RegionTraffic::~RegionTraffic() = default;

Result<> RegionTraffic::restore(const Estimate& estimate, int64_t made_unix_ms) {
  return parts_->restore(estimate, made_unix_ms);
}
void RegionTraffic::restore(const Places::Times& places, int64_t made_unix_ms, bool undated, int64_t set_back_ms) {
  parts_->restore(places, made_unix_ms, undated, set_back_ms);
}
void RegionTraffic::keep(Keeper& keeper) { parts_->keep(keeper); }
void RegionTraffic::doubt_times(bool undated, int64_t set_back_ms) { parts_->doubt_times(undated, set_back_ms); }
void RegionTraffic::add(std::span<const Fix> fixes, int64_t received_unix_ms, Use use) {
  parts_->add(fixes, received_unix_ms, use);
}
void RegionTraffic::add(const Places::News& news) { parts_->add(news); }
void RegionTraffic::advance(int64_t now_unix_ms) { parts_->advance(now_unix_ms); }
void RegionTraffic::skip_time(int64_t step_ms) { parts_->skip_time(step_ms); }
void RegionTraffic::backdate_by(int64_t set_back_ms) { parts_->backdate_by(set_back_ms); }
Estimate RegionTraffic::estimate() { return parts_->estimate(); }
const Places& RegionTraffic::places() const { return parts_->places(); }
Counts RegionTraffic::counts() const { return parts_->counts(); }

}  // namespace kestrel::traffic
