#include "ingest/fed_towns.h"

#include "ingest/owner/places_format.h"
#include "snapshot/overrides/overrides.h"
#include "snapshot/source_dates.h"
#include "traffic/carry_over.h"

namespace kestrel::ingest {

Moment FedTowns::now() const {
  const int64_t stamp_ms = 1'800'000'000'000 + second_ * 1000;
  return {stamp_from_ms(stamp_ms), stamp_ms + calendar_step_ms_, tag_of_run(snapshot::timeline_of(timeline_).resumed)};
}

void FedTowns::note_time() {
  snapshot::extend_timeline(now(), snapshot::timeline_of(timeline_).resumed, std::nullopt, timeline_);
  tracker_->set_timeline(snapshot::timeline_of(timeline_));
}

void FedTowns::run_for(Duration duration) {
  for (const int64_t end = second_ + to_ms(duration) / 1000; second_ < end;) {
    ++second_;
    std::string part;
    std::string backfill;
    for (const auto& [mark, fleet] : fleets_) {
      const auto chunk = static_cast<int>((second_ - 1) % fleet.sends_every_s);
      for (int step = 0; step < fleet.sends_every_s; ++step) {
        const int from_oldest = step * fleet.chunks / fleet.sends_every_s;
        if ((fleet.newest_first ? fleet.chunks - 1 - from_oldest : from_oldest) * fleet.chunks_apart_s == chunk)
          pack(mark, fleet, chunk + fleet.sends_every_s - 1 - step, fleet.is_backfill ? backfill : part);
      }
    }
    take(part, backfill);
    if (second_ % 5 == 0 && !is_behind_) make_seal();
  }
}

void FedTowns::make_seal() {
  note_time();
  snapshot::pb::SealRequest request;
  request.set_unix_ms(now_ms());
  request.set_stamp_ms(to_ms(now().stamp));
  *request.mutable_timeline() = timeline_;
  for (const Vendor& vendor : vendors_) {
    const snapshot::SetSpeed row{town_.segment(vendor.road), map::Speed::from_kmh(vendor.kmh), false, true};
    const std::string blob = snapshot::encode_override({&row, 1});
    snapshot::pb::Override& file = *request.add_vendors();
    file.set_blob(hash64(blob));
    file.mutable_about()->set_measured_unix_ms(now_ms() - to_ms(vendor.age));
    snapshot::set_received(now(), file);
    week_.supply(file.blob(), blob);
  }
  WeekKeeper::Update update = week_.update(request, {}, now_ms());
  if (update.expected) tracker_->expect(std::move(*update.expected));
  Draft draft = tracker_->draft(now());
  seal_ = std::move(draft.seal);
  snapshot::set_vendors(update.vendors, update.yielded, seal_);
  estimate_ = std::move(draft.estimate);
}

std::pair<double, double> FedTowns::ages_during(Duration duration, char mark) {
  std::pair<double, double> range{kUnknown, 0};
  for (; duration > 0s; duration -= 5s) {
    run_for(5s);
    range = {std::min(range.first, age_s(mark)), std::max(range.second, age_s(mark))};
  }
  return range;
}

void FedTowns::upload(char mark, const Fleet& fleet, int history_s) {
  ++second_;
  std::string part;
  for (int ago_s = history_s - 1; ago_s >= 0; --ago_s) pack(mark, fleet, ago_s, part);
  fleet.is_backfill ? take({}, part) : take(part);
}

void FedTowns::pack(char mark, const Fleet& fleet, int ago_s, std::string& part) const {
  const int64_t second = second_ - ago_s + 3600;
  for (int64_t car = second % fleet.fix_every_s; car < fleet.cars; car += fleet.fix_every_s) {
    traffic::Fix fix{static_cast<uint64_t>(mark * 1'000'000 + fleet.first_car + car),
                     now_ms() - int64_t{1000} * (fleet.late_s + ago_s)};
    const int64_t own_second = second + 371 * car;
    if (fleet.trip_s != 0) fix.driver += own_second / fleet.trip_s * 1000;
    const int64_t waited_s = own_second / 600 * fleet.waits_s + std::min<int64_t>(own_second % 600, fleet.waits_s);
    int64_t east_m = fleet.is_parked ? 300 * car : ((second - waited_s % 90) * fleet.speed_m_s + car * 37) % 900;
    if (fleet.queues_from) {
      const int64_t halt_m = 500 - 8 * car;
      east_m = std::min((second_ - fleet.late_s - ago_s - *fleet.queues_from - 3 * car) * 10, halt_m);
      fix.speed_m_s = east_m < halt_m ? 10 : 0;
    }
    fix.place = Plane{town_.place(mark)}.to_coordinate({static_cast<double>(east_m), 0});
    if (east_m >= 0) traffic::pack_fix(fix, now(), part);
  }
}

void FedTowns::take(const std::string& part, std::string backfill) {
  const store::Receipt receipt{store::MemberId{1}, {1, static_cast<uint64_t>(second_)}};
  store::RegionRead& read = latest_.emplace_back();
  const std::string& kept = latest_parts_.emplace_back(part);
  if (!kept.empty()) read.items = {{receipt, kept}};
  if (!backfill.empty()) traffic::declare({.is_backfill = true}, backfill);
  const std::string& declared = latest_parts_.emplace_back(std::move(backfill));
  if (!declared.empty()) read.items.push_back({receipt, declared});
  read.coverage.extend(receipt);
  read.horizon = {read.coverage, Instant{}};
  tracker_->take({&read, 1}, now());
  if (latest_.size() <= 30) return;
  latest_.pop_front();
  latest_parts_.pop_front();
  latest_parts_.pop_front();
}

void FedTowns::take_over(bool resumed) {
  if (resumed) timeline_.set_resumed_stamp_ms(to_ms(now().stamp) + 1);
  note_time();
  tracker_.emplace(town_.map(), RegionId{0}, 1, seal_, snapshot::timeline_of(timeline_), usual_);
  week_ = {town_.map(), RegionId{0}};
  if (seal_.made_unix_ms() == 0) return;
  estimate_.places = decode_places(encode_places(estimate_.places)).value();
  ASSERT_TRUE(tracker_->restore(estimate_));
  if (!resumed) tracker_->take(std::vector(latest_.begin(), latest_.end()), now());
}

void FedTowns::step_calendar(Duration step) {
  calendar_step_ms_ += to_ms(step);
  note_time();
}

void FedTowns::switch_maps() {
  const snapshot::pb::Seal old = seal_;
  snapshot::inherit_places(std::array{&old}, seal_);
  traffic::CarryOver carry{town_.map(), town_.map(), RegionId{0}};
  carry.add(RegionId{0}, estimate_);
  estimate_ = carry.estimate();
  take_over();
}

snapshot::PlaceIndex FedTowns::index(const std::vector<snapshot::pb::Seal>& seals) const {
  snapshot::pb::Manifest manifest;
  *manifest.mutable_timeline() = timeline_;
  const Timeline timeline = snapshot::timeline_of(timeline_);
  std::vector<std::optional<Instant>> fixes_as_of;
  std::vector<std::optional<Instant>> made;
  for (const snapshot::pb::Seal& seal : seals) {
    *manifest.add_seals() = seal;
    made.emplace_back(Instant{} - (now().stamp - snapshot::made_at(seal)));
    fixes_as_of.emplace_back(Instant{} - (now().stamp - timeline.earliest(stamp_from_ms(seal.fixes_stamp_ms()))));
  }
  snapshot::PlaceIndex places{manifest, fixes_as_of};
  places.add_vendors(manifest, made, Profile::kCar);
  return places;
}

double FedTowns::age_at_s(Coordinate point, std::vector<snapshot::pb::Seal> others) const {
  others.push_back(seal_);
  const auto oldest = index(others).oldest_of(std::array{point});
  return oldest.unknown ? kUnknown : to_seconds(Instant{} - oldest.as_of);
}

double FedTowns::age_by_way_of_s(char start, Coordinate passed) const {
  const auto oldest = index({seal_}).oldest_of(std::array{town_.place(start)}, std::array{passed});
  return oldest.unknown ? kUnknown : to_seconds(Instant{} - oldest.as_of);
}

}  // namespace kestrel::ingest
