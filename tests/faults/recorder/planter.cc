#include "faults/recorder/planter.h"

#include <algorithm>

#include "map/same_road.h"
#include "tools/sim/points.h"

namespace kestrel::faults {
namespace {

constexpr int kRegions = 2;
// Passing cars may disprove one jam, and one street may be slow already, so most of a region's streets decide.
constexpr int kStreetsInRegion = 3;
constexpr int kPlanted = kRegions * kStreetsInRegion;
constexpr size_t kLeastStreets = 500;

constexpr uint32_t kShortestStreetCm = 10'000;
constexpr int kCars = 6;
constexpr int kFixes = 12;
constexpr int64_t kFixPeriodMs = 4000;
constexpr double kCrawlMS = 0.8;
constexpr double kFirstCarM = 20;
constexpr double kCarLengthM = 5;
// A look times the way between these two places. Turning round must not be quicker than a jam.
constexpr double kLookFromM = 45;
constexpr double kLookToM = 55;
constexpr double kSlowTimesFreeFlow = 4;

// The promise is 120 s. The rest is for outages, which do not count against it.
constexpr Duration kFollowFor = 240s;
// If the push failed, a batch may or may not show.
constexpr Duration kFollowUnknownFor = 40s;

bool is_side_street(const map::Segment& segment) {
  return sim::is_ordinary(segment) && segment.road_class == map::RoadClass::kResidential &&
         segment.length_cm >= kShortestStreetCm;
}

bool is_unchanged(const map::Map& map, SegmentId id, const map::Map& next_map) {
  const map::Segment& segment = map.segment(id);
  const std::vector<map::Overlap> found = map::find_road(next_map, map::OsmRoad::of(map, segment.road));
  if (found.size() != 1) return false;
  const SegmentId next = segment.has(map::Segment::kReversed) ? found.front().backward : found.front().forward;
  return next.valid() && is_side_street(next_map.segment(next)) &&
         next_map.segment(next).length_cm == segment.length_cm;
}

}  // namespace

struct Planter::Batch {
  enum class State { kSent, kAcknowledged, kUnknown };

  bool is_settled(Instant now) const {
    const Duration patience = state == State::kUnknown ? kFollowUnknownFor : kFollowFor;
    return now > sent + patience || (shown && (covered || state == State::kUnknown));
  }

  uint32_t number = 0;
  Instant sent = BootClock::now();
  // The planted ones region by region, and then a control.
  std::vector<SegmentId> streets;
  // Written before the state changes.
  std::string receipt;
  std::atomic<State> state = State::kSent;
  std::atomic<bool> covered = false;
  std::atomic<bool> shown = false;
};

Planter::Planter(const map::Map& map, const map::Map& next_map, History& history, uint64_t seed)
    : map_(map), history_(history), random_(seed) {
  streets_.resize(map.regions().size());
  used_.resize(map.regions().size());
  for (const RegionId region : map.regions()) {
    for (const SegmentId id : map.region(region).segments) {
      if (is_side_street(map.segment(id)) && is_unchanged(map, id, next_map)) streets_[region].push_back(id);
    }
    std::ranges::shuffle(streets_[region], random_);
    if (streets_[region].size() >= kLeastStreets) regions_.push_back(region);
  }
  if (regions_.size() < kRegions)
    fail(Code::kInvalidArgument, "the map needs {} regions with {} side streets each", kRegions, kLeastStreets);
}

SegmentId Planter::next_street(RegionId region) { return streets_[region][used_[region]++ % streets_[region].size()]; }

v1::Point Planter::point_at(SegmentId street, double metres) const {
  const auto offset = static_cast<uint16_t>(map::Position::kEnd * metres * 100 / map_.segment(street).length_cm);
  v1::Point point;
  sim::write_point(map::pose_at(map_, {street, offset}), point);
  return point;
}

void Planter::add_crawlers(SegmentId street, uint32_t batch, v1::PushProbesRequest& request) const {
  const int64_t first_unix_ms = unix_now_ms() - (kFixes - 1) * kFixPeriodMs;
  for (int car = 0; car < kCars; ++car) {
    for (int fix = 0; fix < kFixes; ++fix) {
      const int64_t elapsed_ms = fix * kFixPeriodMs;
      const double crawled_m = kCrawlMS * static_cast<double>(elapsed_ms) / 1000;
      const v1::Point point = point_at(street, kFirstCarM + car * kCarLengthM + crawled_m);
      v1::Probe& probe = *request.add_probes();
      probe.set_driver(fmt::format("planted-driver-{}-{}-{}", batch, street, car));
      probe.set_unix_ms(first_unix_ms + elapsed_ms);
      probe.set_lon(point.lon());
      probe.set_lat(point.lat());
      probe.set_heading(point.heading());
      probe.set_speed(kCrawlMS);
      probe.set_accuracy(3);
    }
  }
}

void Planter::plant(client::Client& client) {
  const auto batch = std::make_shared<Batch>();
  batch->number = ++batches_;
  std::ranges::shuffle(regions_, random_);
  v1::PushProbesRequest request;
  for (int i = 0; i < kPlanted; ++i) {
    batch->streets.push_back(next_street(regions_[i / kStreetsInRegion]));
    add_crawlers(batch->streets.back(), batch->number, request);
  }
  batch->streets.push_back(next_street(regions_.front()));
  followed_.push_back(batch);

  pb::Event event = history_.begin("push");
  event.set_batch(batch->number);
  event.set_asked(request.probes_size());
  client.push_probes(std::move(request), [this, batch, event](const Result<v1::PushProbesResponse>& reply) mutable {
    history_.note_outcome(reply, event);
    if (reply) {
      event.set_answered(reply->accepted());
      event.set_subject(reply->receipt());
      if (reply->rejected_size() > 0) event.set_message(reply->rejected(0).reason());
      batch->receipt = reply->receipt();
    }
    history_.write(event);
    batch->state = reply && reply->accepted() > 0 ? Batch::State::kAcknowledged : Batch::State::kUnknown;
  });
}

void Planter::follow_up(client::Client& client) {
  std::erase_if(followed_, [now = BootClock::now()](const auto& batch) { return batch->is_settled(now); });
  for (const auto& batch : followed_) {
    if (batch->state == Batch::State::kAcknowledged && !batch->covered) check_receipt(client, batch);
    if (batch->state != Batch::State::kSent && !batch->shown) look(client, batch);
  }
}

bool Planter::is_waiting() const {
  return std::ranges::any_of(followed_, [](const auto& batch) { return batch->state != Batch::State::kUnknown; });
}

void Planter::check_receipt(client::Client& client, const std::shared_ptr<Batch>& batch) {
  v1::CheckReceiptRequest request;
  request.set_receipt(batch->receipt);
  pb::Event event = history_.begin("receipt");
  event.set_batch(batch->number);
  client.check_receipt(std::move(request), [this, batch, event](const Result<v1::CheckReceiptResponse>& reply) mutable {
    history_.note_outcome(reply, event);
    if (reply && reply->has_snapshot_id()) {
      event.set_snapshot(reply->snapshot_id());
      event.set_not_in_service(reply->not_in_service());
      batch->covered = true;
    }
    history_.write(event);
  });
}

bool Planter::is_slow(SegmentId street, int32_t duration_ms) const {
  const map::Segment& segment = map_.segment(street);
  const double share = (kLookToM - kLookFromM) * 100 / segment.length_cm;
  return duration_ms >= kSlowTimesFreeFlow * share * map_.weight(street, segment.free_flow).ms();
}

void Planter::look(client::Client& client, const std::shared_ptr<Batch>& batch) {
  v1::MatrixRequest request;
  for (const SegmentId street : batch->streets) {
    *request.add_sources() = point_at(street, kLookFromM);
    *request.add_targets() = point_at(street, kLookToM);
  }
  const int side = request.sources_size();
  pb::Event event = history_.begin("look");
  event.set_batch(batch->number);
  event.set_asked(side * side);
  client.matrix(std::move(request), [this, batch, event, side](const Result<v1::MatrixResponse>& reply) mutable {
    history_.note_outcome(reply, event);
    if (reply) {
      note_snapshot(reply->snapshot(), event);
      event.set_answered(reply->durations_ms_size());
    }
    if (event.answered() == event.asked()) {
      const auto slow = [&](int i) { return is_slow(batch->streets[i], reply->durations_ms(i * side + i)) ? 1 : 0; };
      std::array<uint32_t, kRegions> counts{};
      for (int i = 0; i < kPlanted; ++i) counts[i / kStreetsInRegion] += slow(i);
      event.mutable_slow()->Assign(counts.begin(), counts.end());
      event.set_slow_controls(slow(kPlanted));
      if (std::ranges::min(counts) > kStreetsInRegion / 2) batch->shown = true;
    }
    history_.write(event);
  });
}

}  // namespace kestrel::faults
