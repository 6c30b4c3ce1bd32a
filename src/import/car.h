// The car that every rule is judged for, and what the words of access tags mean to it.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace kestrel::import {

// A large car, as in OSRM's profile.
constexpr double kCarHeightM = 2;
constexpr double kCarWidthM = 1.9;
constexpr double kCarLengthM = 4.8;
constexpr double kCarWeightT = 2;

// From least to most allowed.
enum class Access : uint8_t { kNo, kPrivate, kDestination, kYes };

// Nothing for a word that is not known.
std::optional<Access> access_named(std::string_view word);

}  // namespace kestrel::import
