#include "base/profile.h"

#include <fmt/ranges.h>

#include <ranges>

namespace kestrel {

Result<Profile> parse_profile(std::string_view name) {
  if (name.empty()) return Profile::kCar;
  for (const Profile profile : kProfiles) {
    if (name_of(profile) == name) return profile;
  }
  return error(Code::kInvalidArgument, "profile: is none of {}",
               fmt::join(kProfiles | std::views::transform(name_of), ", "));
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
