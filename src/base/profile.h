// The kinds of vehicle that can have roads and speeds of their own, and the one table of how they differ.
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <string_view>

#include "base/error.h"

namespace kestrel {

// The numbers are stored.
enum class Profile : uint8_t { kCar, kTaxi, kMotorbike, kBicycle };

constexpr std::array kProfiles{Profile::kCar, Profile::kTaxi, Profile::kMotorbike, Profile::kBicycle};

template <typename T>
struct ByProfile : std::array<T, kProfiles.size()> {
  constexpr T& operator[](Profile profile) { return this->data()[static_cast<size_t>(profile)]; }
  constexpr const T& operator[](Profile profile) const { return this->data()[static_cast<size_t>(profile)]; }
};

// A list that a constant table can hold.
template <typename T>
class ShortList {
 public:
  constexpr ShortList(std::initializer_list<T> items) {
    for (const T& item : items) items_.at(size_++) = item;
  }
  constexpr const T* begin() const { return items_.data(); }
  constexpr const T* end() const { return items_.data() + size_; }

 private:
  std::array<T, 8> items_{};
  size_t size_ = 0;
};

// What a profile's speeds are composed from. Beneath all of these lies the learned week, and then free flow.
enum class TrafficSource : uint8_t {
  // Its own vehicles' probes of the last minutes, with their jams.
  kProbes,
  // Its own vehicles' probes, averaged over about a day. They show no jams, and never grow old.
  kSlowAverages,
  // The cars' traffic and week, on the roads that it shares with them.
  kCars,
  // Vendors' speeds, and any other speeds that are set without naming a profile.
  kVendors,
};

// The families of rules by which OSM's tags are read. import/vehicle.cc has each of them.
enum class RoadRules : uint8_t { kMotorCar, kPublicService, kMotorcycle, kPedalCycle };

// What signs can limit.
struct VehicleSize {
  double height_m = 0;
  double width_m = 0;
  double length_m = 0;
  double weight_t = 0;
  int wheels = 0;
  int axles = 2;
};

// All that tells one profile from another. Other code asks a profile's row, and never which profile it is. Only the
// cars are known by name, as they are the default and a source for others.
struct ProfileRow {
  using Words = ShortList<std::string_view>;

  constexpr bool uses(TrafficSource source) const {
    for (const TrafficSource one : sources) {
      if (one == source) return true;
    }
    return false;
  }
  // Whether its own probes say more than the cars' do of a road that it takes from them.
  constexpr bool has_say_beside_cars() const { return uses(TrafficSource::kCars) && !counts_as_car; }
  // Whether its rider gets off and pushes it where it may not be ridden.
  constexpr bool can_be_pushed() const { return rules == RoadRules::kPedalCycle; }

  std::string_view name;
  // What a probe's `vehicle` may say, as folded_label() gives it.
  Words labels;
  // What OSRM's clients call it, besides its name. The first is also the mode of its steps.
  Words osrm_names;

  RoadRules rules = RoadRules::kMotorCar;
  // The OSM keys that speak of it, the most specific first.
  Words osm_modes;
  VehicleSize size;

  ShortList<TrafficSource> sources;
  // Whether it drives as cars do, so that its probes are among theirs on the roads that they share.
  bool counts_as_car = false;
  // Whether it may pass a part of the cars' queues.
  bool passes_queues = false;
};

// A car passes the signs which are meant to stop lorries and vans, such as 6'0" wide and 6'6" high.
inline constexpr VehicleSize kCarSize{.height_m = 1.9, .width_m = 1.8, .length_m = 4.8, .weight_t = 2, .wheels = 4};

// In the order of Profile. A "bike" or a "scooter" is no label, as it has a motor in some countries only.
inline constexpr ProfileRow kProfileTable[] = {
    {.name = "car",
     // The last five are what files hold for no label.
     .labels = {"car", "van", "", "na", "nan", "null", "none"},
     .osrm_names = {"driving"},
     .osm_modes = {"motorcar", "motor_vehicle"},
     .size = kCarSize,
     .sources = {TrafficSource::kProbes, TrafficSource::kVendors},
     .counts_as_car = true},
    {.name = "taxi",
     .labels = {"taxi"},
     .osrm_names = {"driving"},
     .rules = RoadRules::kPublicService,
     .osm_modes = {"taxi", "psv", "motorcar", "motor_vehicle"},
     .size = kCarSize,
     .sources = {TrafficSource::kProbes, TrafficSource::kCars, TrafficSource::kVendors},
     .counts_as_car = true},
    {.name = "motorbike",
     .labels = {"motorbike", "motorcycle", "moped"},
     .osrm_names = {"driving"},
     .rules = RoadRules::kMotorcycle,
     .osm_modes = {"motorcycle", "motor_vehicle"},
     .size = {.height_m = 1.7, .width_m = 0.8, .length_m = 2.1, .weight_t = 0.3, .wheels = 2},
     .sources = {TrafficSource::kProbes, TrafficSource::kCars, TrafficSource::kVendors},
     .passes_queues = true},
    {.name = "bicycle",
     .labels = {"bicycle", "ebike", "cargobike"},
     .osrm_names = {"cycling", "bike"},
     .rules = RoadRules::kPedalCycle,
     .osm_modes = {"bicycle"},
     .size = {.height_m = 1.7, .width_m = 0.5, .length_m = 1.8, .weight_t = 0.1, .wheels = 2},
     .sources = {TrafficSource::kSlowAverages}},
};
static_assert(std::size(kProfileTable) == kProfiles.size());

constexpr const ProfileRow& row_of(Profile profile) { return kProfileTable[static_cast<size_t>(profile)]; }
constexpr std::string_view name_of(Profile profile) { return row_of(profile).name; }
constexpr bool has_live_traffic(Profile profile) { return !row_of(profile).uses(TrafficSource::kSlowAverages); }

// No name is a car's. Fails with `invalid_argument`.
Result<Profile> parse_profile(std::string_view name);

// A vehicle's label as it is compared: in lower case, and without ASCII spaces or punctuation. Other scripts stay.
std::string folded_label(std::string_view label);

// Returns the profile of a query or a point. A name that is not known counts as a car's, and the call is refused for it
// elsewhere.
Profile profile_in(const auto& message, Profile unnamed = Profile::kCar) {
  return message.profile().empty() ? unnamed : parse_profile(message.profile()).value_or(Profile::kCar);
}

}  // namespace kestrel
