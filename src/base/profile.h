// The kinds of vehicle that can have roads and speeds of their own.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/error.h"

namespace kestrel {

// The numbers are stored.
enum class Profile : uint8_t { kCar, kTaxi, kMotorbike, kBicycle };

constexpr std::array kProfiles{Profile::kCar, Profile::kTaxi, Profile::kMotorbike, Profile::kBicycle};

// Bicycles' times rest on slow averages.
constexpr bool has_live_traffic(Profile profile) { return profile != Profile::kBicycle; }

template <typename T>
struct ByProfile : std::array<T, kProfiles.size()> {
  constexpr T& operator[](Profile profile) { return this->data()[static_cast<size_t>(profile)]; }
  constexpr const T& operator[](Profile profile) const { return this->data()[static_cast<size_t>(profile)]; }
};

std::string_view name_of(Profile profile);
// No name is a car's. Fails with `invalid_argument`.
Result<Profile> parse_profile(std::string_view name);

// A vehicle's label as it is compared: in lower case, and without ASCII spaces or punctuation. Other scripts stay.
std::string folded_label(std::string_view label);

// Of a query or a point. A name that is not known counts as a car's, and the call is refused for it elsewhere.
Profile profile_in(const auto& message, Profile unnamed = Profile::kCar) {
  return message.profile().empty() ? unnamed : parse_profile(message.profile()).value_or(Profile::kCar);
}

}  // namespace kestrel
