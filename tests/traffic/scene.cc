#include "traffic/scene.h"

#include "map/geometry.h"
#include "traffic/carry_over.h"

namespace kestrel::traffic {
namespace {

struct Progress {
  double driven_m = 0;
  double m_s = 0;
};

std::optional<Progress> progress_after(const Car& car, double seconds) {
  double driven_m = 0;
  for (const Car::Phase& phase : car.phases) {
    if (seconds < phase.seconds) return Progress{driven_m + phase.m_s * seconds, phase.m_s};
    driven_m += phase.m_s * phase.seconds;
    seconds -= phase.seconds;
  }
  return std::nullopt;
}

std::optional<map::Position> position_along(const test::Town& town, std::string_view route, double driven_m) {
  for (; route.size() >= 2; route.remove_prefix(1)) {
    const double length_m = town.map().segment(town.segment(route.substr(0, 2))).length_cm / 100.0;
    if (driven_m < length_m) return town.position(route.substr(0, 2), driven_m / length_m);
    driven_m -= length_m;
  }
  return std::nullopt;
}

}  // namespace

test::TownOptions main_roads() {
  return {.column_m = 100, .kmh = 54, .edit = [](std::string_view, map::Segment& segment) {
            segment.road_class = map::RoadClass::kPrimary;
          }};
}

Scene::Scene(std::string_view drawing, const test::TownOptions& options, int threads)
    : town_(drawing, options), threads_(threads), traffic_(make_traffic()), estimate_(traffic_.estimate()) {
  lowest_kmh_.assign(estimate_.speeds.size(), 1000);
}

RegionTraffic Scene::make_traffic() {
  return {town_.map(), RegionId{0}, {.threads = threads_, .on_match = [this](const Match& match) { judge(match); }}};
}

void Scene::add(const Car& car) {
  const DriverHash driver = car.driver != 0 ? car.driver : ++drivers_;
  const double kept = std::exp(-car.every_s / 30);
  Metres error{random_.normal() * car.error_m, random_.normal() * car.error_m};
  for (double seconds = random_.uniform(0, car.every_s);; seconds += car.every_s) {
    const std::optional<Progress> progress = progress_after(car, seconds);
    const auto position = progress ? position_along(town_, car.route, progress->driven_m) : std::nullopt;
    if (!position) return;
    const double fresh_m = car.error_m * std::sqrt(1 - kept * kept);
    error = {error.east * kept + random_.normal() * fresh_m, error.north * kept + random_.normal() * fresh_m};
    const map::Pose pose = map::pose_at(town_.map(), *position);
    const double north_m = car.north_m ? car.north_m(progress->driven_m) : 0;
    Fix fix{driver, kStartUnixMs + std::llround((car.start_s + seconds + car.clock_ahead_s) * 1000),
            Plane{pose.place}.to_coordinate({error.east, error.north + north_m})};
    if (car.has_sensors) {
      fix.heading = static_cast<float>(pose.heading);
      fix.speed_m_s = static_cast<float>(progress->m_s);
      fix.accuracy_m = static_cast<float>(car.error_m);
    }
    truth_[{driver, fix.unix_ms}] = *position;
    const std::optional<double> sent_s = car.sent ? car.sent(car.start_s + seconds) : car.start_s + seconds;
    if (sent_s) upload(fix, *sent_s + car.upload_delay_s);
  }
}

void Scene::add_stream(Car car, int count, double gap_s) {
  for (int i = 0; i < count; ++i, car.start_s += gap_s) add(car);
}

void Scene::receive_next_second() {
  ++second_;
  std::vector<Fix> fixes;
  for (; !uploads_.empty() && uploads_.begin()->first <= second_; uploads_.erase(uploads_.begin())) {
    fixes.push_back(uploads_.begin()->second);
  }
  traffic_.add(fixes, moment(receiver_ahead_s_));
}

Moment Scene::moment(int calendar_ahead_s) const {
  return {stamp_from_ms(kStartUnixMs + second_ * 1000), kStartUnixMs + (second_ + calendar_ahead_s) * 1000};
}

void Scene::set_calendar(int receiver_ahead_s, int owner_ahead_s) {
  receiver_ahead_s_ = receiver_ahead_s;
  owner_ahead_s_ = owner_ahead_s;
  Timeline timeline = traffic_.places().timeline();
  timeline.note(moment(owner_ahead_s), moment(0).stamp);
  traffic_.set_timeline(timeline);
}

void Scene::stall_until(int second) {
  while (second_ < second) receive_next_second();
}

void Scene::run_until(int second) {
  while (second_ < second) {
    receive_next_second();
    traffic_.advance(moment(owner_ahead_s_));
    if (second_ % 5 != 0) continue;
    estimate_ = traffic_.estimate();
    for (size_t i = 0; i < lowest_kmh_.size(); ++i)
      lowest_kmh_[i] = std::min(lowest_kmh_[i], kmh(SegmentId{i}, estimate_));
  }
}

double Scene::kmh(SegmentId id, const Estimate& estimate) const {
  const double moving_kmh = estimate.speeds[id.value].kmh();
  const double wait_s = estimate.waits[id.value].seconds;
  return wait_s == 0 ? moving_kmh : 1 / (1 / moving_kmh + wait_s / 3600 / (town_.map().segment(id).length_cm / 1e5));
}

void Scene::take_over() {
  const Places::Times places = traffic_.places().times();
  traffic_ = make_traffic();
  traffic_.restore(places, kStartUnixMs + second_ * 1000);
  value_or_fail(traffic_.restore(estimate_, kStartUnixMs + second_ * 1000));
}

void Scene::take_over_by(Serializer saved) {
  saved(traffic_);
  traffic_ = make_traffic();
  Serializer loaded = Serializer::loading(saved.bytes());
  loaded(traffic_);
  KESTREL_CHECK(loaded.has_loaded_all());
}

void Scene::switch_maps() {
  CarryOver carry{town_.map(), town_.map(), RegionId{0}};
  carry.add(RegionId{0}, estimate_);
  estimate_ = carry.estimate();
  take_over();
}

void Scene::judge(const Match& match) {
  const auto found = truth_.find({match.driver, match.unix_ms});
  if (found == truth_.end() || !match.position) return;
  const map::Map& map = town_.map();
  const map::Segment& real = map.segment(found->second.segment);
  const map::Segment& guess = map.segment(match.position->segment);
  const bool joins = real.road != guess.road && (real.head == guess.tail || real.tail == guess.head);
  const double apart_m = distance_m(map::pose_at(map, found->second).place, map::pose_at(map, *match.position).place);
  right_ += &real == &guess || (joins && apart_m < 15);
}

}  // namespace kestrel::traffic
