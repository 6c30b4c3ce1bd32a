#include "traffic/region_traffic.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "map/geometry.h"
#include "traffic/estimate/flow.h"
#include "traffic/estimate/held_jams.h"
#include "traffic/estimate/jam_estimator.h"
#include "traffic/estimate/jam_floor.h"
#include "traffic/estimate/jams.h"
#include "traffic/lesson_book.h"
#include "traffic/match/drivers.h"

namespace kestrel::traffic {
namespace {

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
  const Expected& expected() const { return flow_.expected(); }
  std::span<const history::Lesson> ended_lessons() const { return lessons_.ended(); }

  Result<> restore(const Estimate& estimate, Moment made) {
    if (estimate.speeds.size() != segments_.size() || estimate.evidence.size() != segments_.size()) {
      return error(Code::kInvalidArgument, "{} speeds and {} evidence bytes do not fit a region of {} segments",
                   estimate.speeds.size(), estimate.evidence.size(), segments_.size());
    }
    now_ = made;
    places_.pass_time(made.stamp);
    places_.restore(estimate.places);
    flow_.restore(estimate, places_);
    heard_.restore(estimate.heard);
    lessons_.restore(estimate.lessons, made.unix_ms);
    if (!knows_of_cars(estimate)) return {};
    wake();
    jams_->restore(estimate);
    floor_->restore(estimate.delayed, jams_->now());
    held_jams_.restore(estimate, jams_->now());
    for (const KnownDriver& known : estimate.drivers) drivers_->restore(known);
    for (const FrozenSender& sender : estimate.frozen) drivers_->senders().restore(sender);
    return {};
  }

  void restore(const Places::Times& places, Moment made) {
    now_ = made;
    places_.restore(places, made.stamp);
    // The caller may decode the estimate meanwhile.
    if (places.newest != Stamp{}) wake();
  }

  void hold_jams(const Places::Times& sealed, Stamp sealed_at) {
    if (!jams_) return;
    const int64_t later_ms = std::clamp<int64_t>(to_ms(sealed_at - now().stamp), 0, kLongestRoundMs);
    held_jams_.bridge_gap(sealed, jams_->now() + static_cast<int32_t>(later_ms / 1000));
  }

  void note_renaming(Stamp renamed) { renamed_ = renamed; }

  void serialize(Serializer& serializer) {
    bool is_awake = drivers_ != nullptr;
    serializer(is_awake);
    if (is_awake) {
      wake();
      drivers_->serialize(serializer, now().stamp);
      serializer(*jams_, *floor_);
    }
    const Whereabouts present = is_awake && serializer.redacts() ? drivers_->whereabouts(now().stamp) : Whereabouts{};
    flow_.serialize(serializer, present);
    lessons_.serialize(serializer, present);
    heard_.serialize(serializer, now().unix_ms);
    serializer(places_, held_jams_, now_, since_drop_ms_);
  }

  void undate() { places_.undate(); }

  // A step forward shows that the evidence may be older than it seemed. Ordinary speeds fade by as much, but no jam
  // ends, as it may just as well be new.
  void set_timeline(const Timeline& timeline) {
    const Stamp newest = places_.times().newest;
    const Duration older_by = places_.timeline().earliest(newest) - timeline.earliest(newest);
    if (newest != Stamp{} && older_by > 0s) fade_flow(std::min(to_ms(older_by), kLongestRoundMs));
    places_.set_timeline(timeline);
  }

  void add(std::span<const Fix> fixes, Moment received, Use use) {
    if (fixes.empty()) return;
    wake();
    drivers_->add(fixes, received, use);
  }

  void add(const Places::News& news) { places_.add(news); }

  void advance(Moment now) {
    const int64_t elapsed_ms = pass_time(now);
    const bool drops_tracks = (since_drop_ms_ += elapsed_ms) >= KnownDriver::kSweepMs;
    if (drops_tracks) since_drop_ms_ = 0;
    if (!drivers_) return;
    drivers_->advance(now, drops_tracks, threads_);
    collect();
  }

  Estimate estimate_speeds(Jams::Given given) {
    places_.close_round();
    lessons_.end_round(now().unix_ms);
    heard_.trim(now().unix_ms);
    Estimate estimate = jams_ && is_live() ? estimate_with_jams(given) : flow_.estimate(places_);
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
    estimate.drivers = drivers_->list(now().unix_ms);
    estimate.frozen = drivers_->senders().frozen();
    jams_->summarize(silent_cars(), estimate);
    estimate.delayed = floor_->summary(jams_->now());
  }

  std::span<const FoundJam> found_jams() const { return jams_ ? jams_->found() : std::span<const FoundJam>{}; }
  const Places& places() const { return places_; }

  Counts counts() const {
    Counts counts = counts_;
    if (!drivers_) return counts;
    for (const Shard& shard : drivers_->shards()) counts.tracks += shard.track_count();
    return counts;
  }

 private:
  Moment now() const { return now_.value_or(Moment{}); }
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
    if (!options_.jam_estimator) return;
    other_jams_ = options_.jam_estimator(map_, jams_->corridors());
    for (Shard& shard : drivers_->shards()) shard.output().legs.emplace();
  }

  std::vector<Vanished> silent_cars() const {
    std::vector<Vanished> silent;
    for (const Shard& shard : drivers_->shards()) shard.list_silent(now().unix_ms, silent);
    return silent;
  }

  Estimate estimate_with_jams(Jams::Given given) {
    jams_->add(drivers_->review_silence(now().stamp));
    places_.note_late_queues(jams_->late_queues());
    std::vector<Jams::Jammed> jammed = jams_->find(places_, silent_cars(), threads_, given);
    if (other_jams_) jammed.clear();
    std::erase_if(jammed, [this](const Jams::Jammed& jam) {
      return places_.has_outlived(held_jams_.square_of(jam.index), jams_->now() - jam.heard);
    });
    // What was learned in a jam would outlast it. But in a starved place, it shows that somebody got through.
    for (const Jams::Jammed& jam : jammed) {
      if (jam.is_deep && !places_.is_starved(held_jams_.square_of(jam.index))) flow_.forget(jam.index);
    }
    Estimate estimate = flow_.estimate(places_);
    if (other_jams_) jammed = other_jams_->find(estimate, jams_->now());
    for (Jams::Jammed& jam : jammed) {
      jam.flow_evidence = estimate.evidence[jam.index];
      slow_down(jam, estimate);
    }
    held_jams_.note_renaming(to_ms(now().stamp - renamed_) / 1000);
    held_jams_.apply(jammed, jams_->now(), estimate);
    floor_->apply(jams_->now(), std::bind_front(&Places::may_be_old, &places_), estimate);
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
      if (one.use == Use::kTracksOnly) continue;
      if (one.received.date_of(one.fix.unix_ms) > now().stamp && one.received.stamp > now().stamp + kMostLead) continue;
      // An undated fix dates nothing, but its driver is one of the usual.
      const Worth worth = one.use == Use::kUndated ? Worth::kNone : one.worth;
      places_.add(one.fix, one.dated_by(), worth, one.under_way);
      if (worth == Worth::kFollowed) places_.note_lead(one.fix.unix_ms - to_ms(one.received.stamp));
    }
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

  void fade_flow(int64_t elapsed_ms) { flow_.pass_time(static_cast<float>(elapsed_ms) / 1000); }

  // Evidence only ever gets older, though a backlog's present may lie a little before the last.
  int64_t pass_time(Moment now) {
    const Moment last = std::exchange(now_, now).value_or(now);
    const int64_t elapsed_ms = std::clamp<int64_t>(to_ms(now.stamp - last.stamp), 0, kLongestRoundMs);
    places_.pass_time(now.stamp);
    lessons_.pass_time(now.unix_ms);
    fade_flow(std::max<int64_t>(to_ms(now.stamp - last.stamp), 0));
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
    std::erase_if(passages,
                  [this](const Passage& passage) { return jams_->is_on_ramp(passage) || floor_->is_aside(passage); });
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
    if (other_jams_) other_jams_->add(drivers_->graph(), std::exchange(*output.legs, {}), jams_->now());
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
  std::unique_ptr<JamEstimator> other_jams_;
  Places places_;
  HeardTimes heard_;
  Flow flow_;
  LessonBook lessons_{map_, region_};
  HeldJams held_jams_;
  Stamp renamed_;
  std::vector<uint32_t> copies_;
  Counts counts_;

  std::optional<Moment> now_;
  int64_t since_drop_ms_ = 0;
};

RegionTraffic::RegionTraffic(const map::Map& map, RegionId region, Options options)
    : parts_(std::make_unique<Parts>(map, region, std::move(options))) {}
RegionTraffic::RegionTraffic(RegionTraffic&&) noexcept = default;
RegionTraffic& RegionTraffic::operator=(RegionTraffic&&) noexcept = default;
RegionTraffic::~RegionTraffic() = default;

void RegionTraffic::expect(Expected expected) { parts_->expect(std::move(expected)); }
const Expected& RegionTraffic::expected() const { return parts_->expected(); }
std::span<const history::Lesson> RegionTraffic::ended_lessons() const { return parts_->ended_lessons(); }
Result<> RegionTraffic::restore(const Estimate& estimate, Moment made) { return parts_->restore(estimate, made); }
void RegionTraffic::restore(const Places::Times& places, Moment made) { parts_->restore(places, made); }
void RegionTraffic::hold_jams(const Places::Times& sealed, Stamp sealed_at) { parts_->hold_jams(sealed, sealed_at); }
void RegionTraffic::note_renaming(Stamp renamed) { parts_->note_renaming(renamed); }
void RegionTraffic::serialize(Serializer& serializer) { parts_->serialize(serializer); }
void RegionTraffic::undate() { parts_->undate(); }
void RegionTraffic::set_timeline(const Timeline& timeline) { parts_->set_timeline(timeline); }
void RegionTraffic::add(std::span<const Fix> fixes, Moment received, Use use) { parts_->add(fixes, received, use); }
void RegionTraffic::add(const Places::News& news) { parts_->add(news); }
void RegionTraffic::advance(Moment now) { parts_->advance(now); }
Estimate RegionTraffic::estimate_speeds() { return parts_->estimate_speeds(std::nullopt); }
std::span<const FoundJam> RegionTraffic::found_jams() const { return parts_->found_jams(); }
Estimate RegionTraffic::estimate_speeds_from(std::span<const FoundJam> found) { return parts_->estimate_speeds(found); }
void RegionTraffic::summarize(Estimate& estimate) const { parts_->summarize(estimate); }
Estimate RegionTraffic::estimate() {
  Estimate estimate = estimate_speeds();
  summarize(estimate);
  return estimate;
}
const Places& RegionTraffic::places() const { return parts_->places(); }
Counts RegionTraffic::counts() const { return parts_->counts(); }

}  // namespace kestrel::traffic
