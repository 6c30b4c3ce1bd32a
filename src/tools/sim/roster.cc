#include "tools/sim/roster.h"

#include "base/prefetch.h"
#include "map/placing/hints.h"
#include "tools/sim/points.h"

namespace kestrel::sim {
namespace {

constexpr uint64_t kDutyCycleMs = 1'200'000;
constexpr uint64_t kFreeMs = kDutyCycleMs / 3;
constexpr uint64_t kFinishingMs = 90'000;
constexpr uint32_t kDropOffDwellMs = 45'000;
// About as far as a car gets in town while it is finishing.
constexpr double kFarthestDropOffM = 700;

std::optional<Coordinate> draw_drop_off(const Places& places, Coordinate car, Random& random) {
  const std::optional<map::Position> on_road = places.around(car, 0, kFarthestDropOffM, random);
  if (!on_road) return std::nullopt;
  return map::pose_at(places.map(), *on_road).place;
}

}  // namespace

Duty duty_of(uint64_t driver, int64_t unix_ms) {
  const uint64_t into_cycle_ms = (mix64(driver) % kDutyCycleMs + static_cast<uint64_t>(unix_ms)) % kDutyCycleMs;
  if (into_cycle_ms < kFreeMs) return Duty::kFree;
  return into_cycle_ms < kDutyCycleMs - kFinishingMs ? Duty::kBusy : Duty::kFinishing;
}

Roster::Roster(size_t drivers, Profile profile, Placing placing, Finishing finishing)
    : profile_(profile), placing_(placing), finishing_(finishing), drivers_(drivers), candidates_(drivers) {}

void Roster::take(uint32_t number, const Upload& upload, const Places& places, std::string_view hint) {
  Driver& driver = drivers_[number];
  const std::lock_guard lock{driver.mutex};
  if (upload.truth.unix_ms <= driver.fixed_ms) return;
  const bool was_listed = driver.duty != Duty::kBusy;
  const Coordinate was_at = driver.listed_at();
  if (was_listed) ++replaced_;
  if (was_listed && !driver.fix_was_used) ++replaced_unused_;

  Duty duty = duty_of(upload.driver, upload.truth.unix_ms);
  if (duty == Duty::kFinishing && (driver.duty != Duty::kFinishing || driver.id != upload.driver)) {
    Random random{upload.driver, static_cast<uint64_t>(upload.truth.unix_ms)};
    const std::optional<Coordinate> drop_off = draw_drop_off(places, upload.reading.place, random);
    driver.drop_off = drop_off.value_or(Coordinate{});
    if (!drop_off) duty = Duty::kBusy;
  }
  const bool is_listed = duty != Duty::kBusy;
  if (was_listed && is_listed && driver.id == upload.driver) {
    extend_trail(driver, upload);
  } else {
    driver.trail = std::vector<Reading>{};
    std::string{}.swap(driver.hint);
  }
  driver.fix_is_placed = !hint.empty();
  if (driver.fix_is_placed) driver.hint = hint;
  driver.duty = duty;
  driver.profile = places.map().profile();
  driver.fix_was_used = false;
  driver.id = upload.driver;
  driver.fixed_ms = upload.truth.unix_ms;
  driver.fix = upload.reading;

  if (was_listed && is_listed) candidates_.move(number, was_at, driver.listed_at());
  if (was_listed && !is_listed) candidates_.remove(number, was_at);
  if (!was_listed && is_listed) candidates_.add(number, driver.listed_at());
}

bool Roster::is_news(uint32_t number, const Upload& upload) {
  const std::lock_guard lock{drivers_[number].mutex};
  return upload.truth.unix_ms > drivers_[number].fixed_ms;
}

std::string Roster::latest_hint(uint32_t number, uint64_t id) {
  const std::lock_guard lock{drivers_[number].mutex};
  return drivers_[number].id == id ? drivers_[number].hint : std::string{};
}

void Roster::extend_trail(Driver& driver, const Upload& upload) const {
  if (placing_ != Placing::kTrails) return;
  driver.trail.push_back(driver.fix);
  std::erase_if(driver.trail, [&](const Reading& old) { return upload.reading.unix_ms - old.unix_ms > kTrailMs; });
}

void Roster::write_source(const Driver& driver, v1::Point& source) const {
  if (driver.profile != profile_) source.set_profile(std::string{name_of(driver.profile)});
  // This is the only place that says how a driver who is finishing is timed.
  if (driver.duty == Duty::kFinishing) {
    if (finishing_ == Finishing::kFromDropOff) return write_pin(driver.drop_off, source);
    write_pin(driver.drop_off, *source.add_via());
    source.mutable_via(0)->set_dwell_ms(kDropOffDwellMs);
  }
  if (placing_ != Placing::kTrails) {
    write_pin(driver.fix.place, source);
    if (driver.fix.heading) source.set_heading(*driver.fix.heading);
    // The rest of a hint serves only to place the next fix.
    if (driver.fix_is_placed) source.mutable_hint()->assign(driver.hint, 0, driver.hint.find(map::kBeforeMemory));
    return;
  }
  write_reading(driver.fix, source);
  source.mutable_trail()->Reserve(static_cast<int>(driver.trail.size()));
  for (const Reading& earlier : driver.trail) write_reading(earlier, *source.add_trail());
}

v1::MatrixRequest Roster::matching_call(Coordinate pickup) {
  const std::vector<uint32_t> nearest = candidates_.nearest(pickup, kDriversInCall);
  for (const uint32_t number : nearest) {
    prefetch(&drivers_[number]);
    prefetch(&drivers_[number].trail);
  }
  auto request = request_for<v1::MatrixRequest>(profile_);
  request.set_with_distances(true);
  write_pin(pickup, *request.add_targets());
  request.mutable_sources()->Reserve(static_cast<int>(nearest.size()));
  uint64_t first_uses = 0;
  uint64_t finishing = 0;
  for (const uint32_t number : nearest) {
    Driver& driver = drivers_[number];
    const std::lock_guard lock{driver.mutex};
    if (driver.duty == Duty::kBusy) continue;  // It was given a trip during the search.
    write_source(driver, *request.add_sources());
    first_uses += std::exchange(driver.fix_was_used, true) ? 0 : 1;
    finishing += driver.duty == Duty::kFinishing ? 1 : 0;
  }
  calls_ += request.sources().empty() ? 0 : 1;
  uses_ += request.sources_size();
  fixes_used_ += first_uses;
  finishing_uses_ += finishing;
  hinted_uses_ += std::ranges::count_if(request.sources(), [](const v1::Point& one) { return !one.hint().empty(); });
  return request;
}

}  // namespace kestrel::sim
