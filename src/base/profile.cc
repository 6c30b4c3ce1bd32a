#include "base/profile.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace kestrel {
namespace {

constexpr ByProfile<std::string_view> kNames{{"car", "taxi", "motorbike", "bicycle"}};

}  // namespace

std::string_view name_of(Profile profile) { return kNames[profile]; }

Result<Profile> parse_profile(std::string_view name) {
  if (name.empty()) return Profile::kCar;
  const auto* const found = std::ranges::find(kNames, name);
  if (found != kNames.end()) return static_cast<Profile>(found - kNames.begin());
  return error(Code::kInvalidArgument, "profile: is none of {}", fmt::join(kNames, ", "));
}

std::string folded_label(std::string_view label) {
  std::string letters;
  for (const char byte : label) {
    if ((byte & 0x80) != 0) {
      letters.push_back(byte);
    } else if (std::isalnum(byte) != 0) {
      letters.push_back(static_cast<char>(std::tolower(byte)));
    }
  }
  return letters;
}

}  // namespace kestrel
