#include "ingest/intake/vehicle.h"

#include <simdjson.h>

#include <algorithm>
#include <functional>

namespace kestrel::ingest {
namespace {

constexpr Duration kNamedFor = 10min;

bool is_ascii(char byte) { return (byte & 0x80) == 0; }

}  // namespace

CarLabels::CarLabels(std::span<const std::string> own) {
  for (const std::string_view entry : own) {
    const size_t equals = entry.find('=');
    const Result<Profile> profile =
        parse_profile(equals == std::string_view::npos ? "" : folded_label(entry.substr(equals)));
    if (!profile) fail(Code::kInvalidArgument, "in the vehicle label \"{}\", the {}", entry, profile.error().message);
    own_[folded_label(entry.substr(0, equals))] = *profile;
  }
}

std::vector<std::string> CarLabels::own() const {
  std::vector<std::string> entries;
  entries.reserve(own_.size());
  for (const auto& [label, profile] : own_) entries.push_back(fmt::format("{}={}", label, name_of(profile)));
  return entries;
}

std::optional<Profile> CarLabels::profile_of_other(std::string_view label) const {
  const std::string name = folded_label(label);
  if (const auto own = own_.find(name); own != own_.end()) return own->second;
  for (const Profile profile : kProfiles) {
    if (std::ranges::count(row_of(profile).labels, name) != 0) return profile;
  }
  return std::nullopt;
}

std::string label_to_name(std::string_view label) {
  size_t size = std::min(label.size(), kMaxLabelBytes);
  while (size > 0 && size < label.size() && (label[size] & 0xC0) == 0x80) --size;
  std::string name{label.substr(0, size)};
  if (!simdjson::validate_utf8(name)) std::ranges::replace_if(name, std::not_fn(is_ascii), '?');
  return name;
}

void IgnoredLabels::note(const std::string& label, Instant now) {
  last_seen_[label] = now;
  if (last_seen_.size() > kMaxLabelsNamed)
    last_seen_.erase(std::ranges::min_element(last_seen_, {}, [](const auto& entry) { return entry.second; }));
}

std::vector<std::string> IgnoredLabels::list(Instant now) const {
  std::vector<std::string> labels;
  for (const auto& [label, seen] : last_seen_) {
    if (now - seen < kNamedFor) labels.push_back(label);
  }
  return labels;
}

}  // namespace kestrel::ingest
