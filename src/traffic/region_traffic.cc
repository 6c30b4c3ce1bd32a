#include "traffic/region_traffic.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "map/geometry.h"
#include "traffic/estimate/flow.h"
#include "traffic/estimate/held_jams.h"
#include "traffic/estimate/jam_floor.h"
#include "traffic/estimate/jams.h"
#include "traffic/lesson_book.h"
#include "traffic/match/drivers.h"

namespace kestrel::traffic {
namespace {

// Without live traffic, evidence lasts so many times as long: a road's pace for about a day.
constexpr float kSlowAverageFactor = 1000;
static_assert(kJamEvidence > Flow::kMostEvidence);

bool knows_of_cars(const Estimate& estimate) {
  return !estimate.drivers.empty() || !estimate.spells.empty() || !estimate.gates.empty() || !estimate.ended.empty() ||
         !estimate.awaited.empty() || std::ranges::any_of(estimate.evidence, std::identity{});
}

}  // namespace

class RegionTraffic::Parts {
 public:
  Parts(const map::Map& map, RegionId region, Options options)
      : map_(map.of(region)),
        region_(region),
        segments_(map.region(region).segments),
        options_(std::move(options)),
        threads_(options_.threads, options_.plain_threads),
        places_(map_, region, options_.usual),
        flow_(map_, region, threads_),
        held_jams_(map_, region, places_) {
    for (const SegmentId id : segments_) {
      if (map.segment(id).has(map::Segment::kCopy)) copies_.push_back(segments_.index_of(id));
    }
  }

  void expect(Expected expected) {
    places_.note_vendors(expected.vendor_squares);
    if (jams_) held_jams_.note_change(flow_.expected(), expected, jams_->now());
    flow_.expect(std::move(expected));
  }
  std::vector<history::Lesson> take_lessons() { return lessons_.take_ended(); }

  Result<> restore(const Estimate& estimate, int64_t made_unix_ms) {
    if (estimate.speeds.size() != segments_.size() || estimate.evidence.size() != segments_.size()) {
      return error(Code::kInvalidArgument, "{} speeds and {} evidence bytes do not fit a region of {} segments",
                   estimate.speeds.size(), estimate.evidence.size(), segments_.size());
    }
    now_unix_ms_ = made_unix_ms;
    flow_.restore(estimate);
    places_.pass_time(made_unix_ms);
    places_.restore(estimate.places);
    heard_.restore(estimate.heard);
    lessons_.restore(estimate.lessons, made_unix_ms);
    if (!knows_of_cars(estimate)) return {};
    wake();
    jams_->restore(estimate);
    floor_->restore(estimate.spells, jams_->now());
    held_jams_.restore(estimate, jams_->now());
    for (const KnownDriver& known : estimate.drivers) drivers_->restore(known);
    return {};
  }

  void restore(const Places::Times& places, int64_t made_unix_ms, bool undated, int64_t set_back_ms) {
    now_unix_ms_ = made_unix_ms;
    set_back_ms_ = set_back_ms;
    places_.restore(places, made_unix_ms, undated, set_back_ms);
    // The caller may decode the estimate meanwhile.
    if (places.newest_unix_ms != 0) wake();
  }

  void hold_jams(const Places::Times& sealed, int64_t sealed_unix_ms) {
    if (!jams_) return;
    const int64_t later_ms = std::clamp<int64_t>(sealed_unix_ms - now_unix_ms_.value_or(0), 0, kLongestRoundMs);
    held_jams_.bridge_gap(sealed, jams_->now() + static_cast<int32_t>(later_ms / 1000));
  }

  void note_renaming(int64_t unix_ms) { renamed_unix_ms_ = unix_ms; }

  void keep(Keeper& keeper) {
    wake();
    drivers_->keep(keeper, now_unix_ms_.value_or(0));
    const Whereabouts present = keeper.redacts() ? drivers_->whereabouts(now_unix_ms_.value_or(0)) : Whereabouts{};
    flow_.keep(keeper, present);
    lessons_.keep(keeper, present);
    heard_.keep(keeper, now_unix_ms_.value_or(0));
    keeper(*jams_, *floor_, places_, held_jams_, now_unix_ms_, set_back_ms_, since_drop_ms_);
  }

  void doubt_times(bool undated, int64_t set_back_ms) {
    const Places trusted = std::exchange(places_, Places{map_, region_, options_.usual});
    restore(trusted.times(), now_unix_ms_.value_or(0), undated, set_back_ms);
    places_.restore(trusted.memory());
    places_.note_vendors(flow_.expected().vendor_squares);
  }

  void add(std::span<const Fix> fixes, int64_t received_unix_ms, Use use) {
    if (fixes.empty()) return;
    wake();
    drivers_->add(fixes, received_unix_ms, use);
  }

  void add(const Places::News& news) { places_.add(news); }

  void advance(int64_t now_unix_ms) {
    const int64_t elapsed_ms = pass_time(now_unix_ms);
    const bool drops_tracks = (since_drop_ms_ += elapsed_ms) >= KnownDriver::kSweepMs;
    if (drops_tracks) since_drop_ms_ = 0;
    if (!drivers_) return;
    drivers_->advance(now_unix_ms, drops_tracks, threads_);
    collect();
  }

  void skip_time(int64_t step_ms) {
    if (!now_unix_ms_ || step_ms == 0) return;
    *now_unix_ms_ += step_ms;
    places_.skip_time(step_ms);
    if (jams_ && step_ms < 0) jams_->note_set_back(-step_ms / 1000);
  }

  void step_forward(int64_t step_ms) {
    if (!now_unix_ms_) return;
    const Places::Times times = places_.times();
    const int64_t until_last_fix_ms = std::clamp<int64_t>(times.newest_unix_ms - *now_unix_ms_, 0, step_ms);
    skip_time(until_last_fix_ms);
    const int64_t rise_ms = step_ms - until_last_fix_ms;
    // A calendar that starts far behind takes no probes. Nothing is then new, and the next `advance` lets the time
    // pass.
    const bool was_outage =
        step_ms > kMostLeadMs && !times.entries.empty() && std::ranges::all_of(times.entries, &SquareFeed::undated);
    if (rise_ms == 0 || was_outage) return;
    *now_unix_ms_ += rise_ms;
    places_.note_rise(rise_ms);
    fade_flow(std::min(rise_ms, kLongestRoundMs));
  }

  void backdate_by(int64_t set_back_ms) { set_back_ms_ = set_back_ms; }

  Estimate estimate_speeds() {
    places_.close_round();
    heard_.trim(now_unix_ms_.value_or(0));
    Estimate estimate = jams_ && is_live() ? estimate_with_jams() : flow_.estimate(places_);
    places_.note_jams(held_jams_.ages_s(jams_ ? jams_->now() : 0));
    for (const uint32_t copy : copies_) {
      estimate.speeds[copy] = estimate.speeds[copy - 1];
      estimate.waits[copy] = estimate.waits[copy - 1];
      estimate.evidence[copy] = estimate.evidence[copy - 1];
    }
    return estimate;
  }

  void summarize(Estimate& estimate) const {
    estimate.lasting = flow_.lasting();
    estimate.heard = heard_.memory();
    estimate.places = places_.memory();
    estimate.lessons = lessons_.memory();
    if (!drivers_) return;
    for (const Shard& shard : drivers_->shards()) shard.list_drivers(now_unix_ms_.value_or(0), estimate.drivers);
    jams_->summarize(silent_cars(), estimate);
  }

  const Places& places() const { return places_; }

  Counts counts() const {
    Counts counts = counts_;
    if (!drivers_) return counts;
    for (const Shard& shard : drivers_->shards()) counts.tracks += shard.track_count();
    return counts;
  }

 private:
  bool is_live() const { return has_live_traffic(map_.profile()); }

  void wake() {
    if (drivers_) return;
    constexpr size_t kNsPerSegment = 300;
    const auto make_drivers = [this] {
      drivers_ = std::make_unique<Drivers>(map_, region_, options_.on_match != nullptr);
    };
    const auto make_jams = [this] { jams_ = std::make_unique<Jams>(map_, region_); };
    threads_.share(segments_.size() * kNsPerSegment, {make_drivers, make_jams});
    floor_.emplace(map_, jams_->corridors());
  }

  std::vector<Vanished> silent_cars() const {
    std::vector<Vanished> silent;
    for (const Shard& shard : drivers_->shards()) shard.list_silent(now_unix_ms_.value_or(0), silent);
    return silent;
  }

  Estimate estimate_with_jams() {
    jams_->add(drivers_->review_silence(now_unix_ms_.value_or(0)));
    std::vector<Jams::Jammed> jammed = jams_->find(places_, silent_cars(), threads_);
    std::erase_if(jammed, [this](const Jams::Jammed& jam) {
      return places_.has_outlived(held_jams_.square_of(jam.index), jams_->now() - jam.heard);
    });
    // What was learned in a jam would outlast it. But in a starved place, it shows that somebody got through.
    for (const Jams::Jammed& jam : jammed) {
      if (jam.is_deep && !places_.is_starved(held_jams_.square_of(jam.index))) flow_.forget(jam.index);
    }
    Estimate estimate = flow_.estimate(places_);
    for (Jams::Jammed& jam : jammed) {
      jam.flow_evidence = estimate.evidence[jam.index];
      slow_down(jam, estimate);
    }
    held_jams_.note_renaming((now_unix_ms_.value_or(0) - renamed_unix_ms_) / 1000);
    held_jams_.apply(jammed, jams_->now(), estimate);
    floor_->apply(jams_->now(), estimate);
    return estimate;
  }

  // The three steps change nothing that another of them reads.
  void collect() {
    std::vector<Passage> underground;
    const auto tell_places = [this] {
      for (const Shard& shard : drivers_->shards()) date_places(shard.queue());
    };
    const auto tell_flow = [this] {
      for (Shard& shard : drivers_->shards()) add_passages(shard.output().observations.passages);
    };
    const auto tell_jams = [&] {
      if (!is_live()) return;
      drivers_->for_each_arrival([this](const Shard::Queued& one) {
        heard_.add(one.fix, one.worth == Worth::kFollowed || one.worth == Worth::kSparse);
      });
      for (Shard& shard : drivers_->shards())
        std::ranges::copy(add_holds(shard.output().observations), std::back_inserter(underground));
      for (Shard& shard : drivers_->shards()) floor_->add(shard.output().observations.losses, jams_->now());
      for (Shard& shard : drivers_->shards()) floor_->add(shard.output().observations.passes, jams_->now());
    };
    constexpr size_t kNsPerFix = 300;
    threads_.share(drivers_->queued() * kNsPerFix, {tell_places, tell_flow, tell_jams});
    flow_.add(underground);
    lessons_.add(underground);
    drivers_->clear_queue();
    for (Shard& shard : drivers_->shards()) count_and_clear(shard.output());
  }

  void date_places(std::span<const Shard::Queued> fixes) {
    for (const Shard::Queued& one : fixes) {
      if (one.use != Use::kTracksOnly) date_place(one, one.use == Use::kBackdated ? set_back_ms_ : 0);
    }
  }

  void date_place(Shard::Queued one, int64_t older_by_ms) {
    one.fix.unix_ms -= older_by_ms;
    one.received_unix_ms -= older_by_ms;
    // Such a fix came by a fast clock, or has waited while the clocks were set back. Its age cannot be known.
    const bool is_in_future = std::min(one.fix.unix_ms, one.received_unix_ms - kMostLeadMs) > *now_unix_ms_;
    // It dates nothing, but its driver is one of the usual.
    if (one.use == Use::kUndated) one.worth = Worth::kNone;
    if (!is_in_future) places_.add(one.fix, one.received_unix_ms, one.worth, one.under_way);
  }

  // A jam's delay includes the standing at the lights, which stays a wait.
  void slow_down(const Jams::Jammed& jam, Estimate& estimate) const {
    const map::Segment& segment = map_.segment(segments_[jam.index]);
    const float length_m = static_cast<float>(segment.length_cm) / 100;
    const float moving_s = length_m / metres_per_second(segment.free_flow) + jam.delay_s -
                           static_cast<float>(estimate.waits[jam.index].seconds);
    const bool is_slower = moving_s > length_m / metres_per_second(estimate.speeds[jam.index]);
    if (is_slower) estimate.speeds[jam.index] = map::Speed::from_kmh(3.6F * length_m / moving_s);
    // It is still a jam once the mean speed has come down to it.
    if (is_slower || moving_s > length_m / metres_per_second(segment.free_flow))
      estimate.evidence[jam.index] = kJamEvidence;
  }

  void fade_flow(int64_t elapsed_ms) {
    flow_.pass_time(static_cast<float>(elapsed_ms) / 1000 / (is_live() ? 1 : kSlowAverageFactor));
  }

  // The calendar may step, but evidence only ever gets older.
  int64_t pass_time(int64_t now_unix_ms) {
    places_.pass_time(now_unix_ms);
    const int64_t elapsed_ms =
        std::clamp<int64_t>(now_unix_ms - now_unix_ms_.value_or(now_unix_ms), 0, kLongestRoundMs);
    now_unix_ms_ = now_unix_ms;
    lessons_.pass_time(now_unix_ms);
    fade_flow(elapsed_ms);
    if (jams_) jams_->pass_time(static_cast<float>(elapsed_ms) / 1000);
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

  // Returns the passages that cars made unheard.
  std::vector<Passage> add_holds(Observations& observations) {
    std::erase_if(observations.held, [this](const auto& one) { return may_be_frozen(std::get_if<Hold>(&one)); });
    for (auto& report : observations.held) {
      if (Hold* const hold = std::get_if<Hold>(&report))
        hold->drove_in |= held_jams_.awaits_drivers(hold->segment, jams_->now());
      Gap* const gap = std::get_if<Gap>(&report);
      if (gap == nullptr) continue;
      if (!gap->from.segment.valid()) gap->from = jams_->inherited_start(*gap);
      if (gap->from.segment.valid()) mark_if_blind(*gap);
    }
    return jams_->add(observations);
  }

  void add_passages(std::vector<Passage>& passages) {
    std::erase_if(passages, [this](const Passage& passage) { return jams_->is_on_ramp(passage); });
    flow_.add(passages);
    lessons_.add(passages);
  }

  void count_and_clear(Matcher::Output& output) {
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
  Threads threads_;
  // These two hold most of the memory, and are made once there is a driver.
  std::unique_ptr<Drivers> drivers_;
  std::unique_ptr<Jams> jams_;
  std::optional<JamFloor> floor_;
  Places places_;
  HeardTimes heard_;
  Flow flow_;
  LessonBook lessons_{map_, region_};
  HeldJams held_jams_;
  int64_t renamed_unix_ms_ = 0;
  std::vector<uint32_t> copies_;
  Counts counts_;

  std::optional<int64_t> now_unix_ms_;
  int64_t set_back_ms_ = 0;
  int64_t since_drop_ms_ = 0;
};

RegionTraffic::RegionTraffic(const map::Map& map, RegionId region, Options options)
    : parts_(std::make_unique<Parts>(map, region, std::move(options))) {}
RegionTraffic::RegionTraffic(RegionTraffic&&) noexcept = default;
RegionTraffic& RegionTraffic::operator=(RegionTraffic&&) noexcept = default;
RegionTraffic::~RegionTraffic() = default;

void RegionTraffic::expect(Expected expected) { parts_->expect(std::move(expected)); }
std::vector<history::Lesson> RegionTraffic::take_lessons() { return parts_->take_lessons(); }
Result<> RegionTraffic::restore(const Estimate& estimate, int64_t made_unix_ms) {
  return parts_->restore(estimate, made_unix_ms);
}
void RegionTraffic::restore(const Places::Times& places, int64_t made_unix_ms, bool undated, int64_t set_back_ms) {
  parts_->restore(places, made_unix_ms, undated, set_back_ms);
}
void RegionTraffic::hold_jams(const Places::Times& sealed, int64_t sealed_unix_ms) {
  parts_->hold_jams(sealed, sealed_unix_ms);
}
void RegionTraffic::note_renaming(int64_t unix_ms) { parts_->note_renaming(unix_ms); }
void RegionTraffic::keep(Keeper& keeper) { parts_->keep(keeper); }
void RegionTraffic::doubt_times(bool undated, int64_t set_back_ms) { parts_->doubt_times(undated, set_back_ms); }
void RegionTraffic::add(std::span<const Fix> fixes, int64_t received_unix_ms, Use use) {
  parts_->add(fixes, received_unix_ms, use);
}
void RegionTraffic::add(const Places::News& news) { parts_->add(news); }
void RegionTraffic::advance(int64_t now_unix_ms) { parts_->advance(now_unix_ms); }
void RegionTraffic::skip_time(int64_t step_ms) { parts_->skip_time(step_ms); }
void RegionTraffic::step_forward(int64_t step_ms) { parts_->step_forward(step_ms); }
void RegionTraffic::backdate_by(int64_t set_back_ms) { parts_->backdate_by(set_back_ms); }
Estimate RegionTraffic::estimate_speeds() { return parts_->estimate_speeds(); }
void RegionTraffic::summarize(Estimate& estimate) const { parts_->summarize(estimate); }
Estimate RegionTraffic::estimate() {
  Estimate estimate = estimate_speeds();
  summarize(estimate);
  return estimate;
}
const Places& RegionTraffic::places() const { return parts_->places(); }
Counts RegionTraffic::counts() const { return parts_->counts(); }

}  // namespace kestrel::traffic
