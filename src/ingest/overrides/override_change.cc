#include "ingest/overrides/override_change.h"

#include <algorithm>
#include <cctype>

#include "ingest/overrides/named_roads.h"
#include "ingest/overrides/speed_file.h"
#include "store/entry.h"

namespace kestrel::ingest {
namespace {

using Request = v1::SetOverrideRequest;
using Speeds = std::vector<RoadSpeed>;

constexpr double kSlowestKmh = map::Speed{1}.kmh();
constexpr double kFastestKmh = map::Speed{255}.kmh();
// In 2001.
constexpr int64_t kEarliestUnixMs = 1'000'000'000'000;
// The whole change must fit one batch.
constexpr size_t kMaxChangeBytes = store::Entry::kMaxBytes - (1 << 20);

Result<> check_name(const std::string& name) {
  const auto is_control = [](unsigned char byte) { return std::iscntrl(byte) != 0; };
  if (name.empty() || name.size() > kMaxOverrideNameBytes || std::ranges::any_of(name, is_control)) {
    return error(Code::kInvalidArgument, "name must be one line of 1 to {} bytes", kMaxOverrideNameBytes);
  }
  return {};
}

// Empty if the request has none.
std::string_view action_of(const Request& request) {
  if (request.close()) return snapshot::kCloseAction;
  if (request.has_vendor()) return snapshot::kVendorAction;
  if (request.ignore_live()) return snapshot::kIgnoreLiveAction;
  if (request.action_case() == Request::kSpeedKmh) return snapshot::kSpeedAction;
  return request.action_case() == Request::kSpeedFile ? snapshot::kSpeedFileAction : "";
}

bool has_file(const Request& request) { return request.action_case() == Request::kSpeedFile || request.has_vendor(); }

Result<> check_request(const Request& request) {
  const std::string_view action = action_of(request);
  if (action.empty())
    return error(Code::kInvalidArgument, "give one of close, speedKmh, ignoreLive, speedFile and vendor");
  if (request.duration_s() == 0 || std::chrono::seconds{request.duration_s()} > kMaxOverrideDuration) {
    return error(Code::kInvalidArgument, "durationS {} must be from 1 to {}: every override expires",
                 request.duration_s(), to_ms(kMaxOverrideDuration) / 1000);
  }
  if (action == snapshot::kSpeedAction && !(request.speed_kmh() >= kSlowestKmh && request.speed_kmh() <= kFastestKmh)) {
    return error(Code::kInvalidArgument, "speedKmh {} must be from {} to {}; to close a road, use close",
                 request.speed_kmh(), kSlowestKmh, kFastestKmh);
  }
  if (const int64_t measured = request.vendor().measured_unix_ms(); measured != 0 && measured < kEarliestUnixMs)
    return error(Code::kInvalidArgument, "measuredUnixMs {} is not a time in milliseconds", measured);
  if (request.has_vendor() && (request.start_unix_ms() != 0 || !request.profiles().empty()))
    return error(Code::kInvalidArgument,
                 "a vendor's speeds are those of all motor traffic now; leave out profiles and startUnixMs");
  if (has_file(request) && request.roads().ByteSizeLong() != 0) {
    return error(Code::kInvalidArgument, "a speed file names its own roads; leave out roads");
  }
  if (request.note().size() > kMaxOverrideNoteBytes) {
    return error(Code::kInvalidArgument, "note is longer than {} bytes", kMaxOverrideNoteBytes);
  }
  return check_name(request.name());
}

int64_t end_of(const Request& request, int64_t now_unix_ms) {
  return (request.start_unix_ms() != 0 ? request.start_unix_ms() : now_unix_ms) + int64_t{request.duration_s()} * 1000;
}

Result<> check_start(const Request& request, int64_t now_unix_ms) {
  if (request.start_unix_ms() <= now_unix_ms + to_ms(kMaxOverrideDuration) &&
      end_of(request, now_unix_ms) > now_unix_ms)
    return {};
  return error(
      Code::kInvalidArgument,
      "startUnixMs {} must be in milliseconds, at most a year ahead, and not so early that the override is over",
      request.start_unix_ms());
}

v1::Override describe(const Request& request, int64_t unix_ms) {
  v1::Override about;
  about.set_name(request.name());
  about.set_action(std::string{action_of(request)});
  if (request.speed_kmh() > 0) about.set_speed_kmh(map::Speed::from_kmh(request.speed_kmh()).kmh());
  about.set_set_unix_ms(unix_ms);
  about.set_start_unix_ms(request.start_unix_ms());
  about.set_expires_unix_ms(end_of(request, unix_ms));
  about.set_measured_unix_ms(std::min(request.vendor().measured_unix_ms(), unix_ms));
  about.set_note(request.note());
  *about.mutable_profiles() = request.profiles();
  return about;
}

Result<> check_profiles(const map::Map& map, const v1::Override& about) {
  for (const std::string& name : about.profiles()) {
    if (const Result<Profile> known = map.profile_named(name); !known) return error_of(known);
    if (name.empty() || std::ranges::count(about.profiles(), name) > 1)
      return error(Code::kInvalidArgument, "profiles: has a name that is empty or repeated");
  }
  if (!profiles_under(map, about).empty()) return {};
  return error(Code::kInvalidArgument, "profiles: must name bicycle, as only a closure applies to it by default");
}

Result<Speeds> speeds_of_roads(const map::Map& map, const v1::Roads& roads, const v1::Override& about) {
  const map::Speed speed = speed_set_by(about);
  const bool closes = about.action() == snapshot::kCloseAction;
  return choose_roads(map, roads, profiles_under(map, about), closes).map([&](const std::vector<DirectedRoad>& chosen) {
    Speeds speeds;
    speeds.reserve(chosen.size());
    for (const DirectedRoad along : chosen) speeds.push_back({along, speed});
    return speeds;
  });
}

Result<Speeds> speeds_of_file(const map::Map& map, const Request& request, const v1::Override& about,
                              v1::SetOverrideResponse& reply) {
  Result<SpeedFile> file =
      read_speed_file(map, request.has_vendor() ? request.vendor().speed_file() : request.speed_file(),
                      profiles_under(map, about), profiles_stopped_by(map, about));
  if (!file) return error_of(file);
  reply.set_rows_used(file->rows_used);
  std::string reasons;
  for (const v1::SkippedRows& skipped : file->skipped) {
    *reply.add_skipped() = skipped;
    reasons += fmt::format("; {} from line {} on: {}", skipped.count(), skipped.first_line(), skipped.reason());
  }
  // A feed with nothing to report sends no rows, and that replaces its last file. Rows that all miss are another map's.
  if (file->rows_used == 0 && !file->skipped.empty()) {
    return error(Code::kInvalidArgument, "no row of the speed file matches a road{}", reasons);
  }
  return std::move(file->speeds);
}

}  // namespace

Result<PlannedOverride> plan_override(const map::Map& map, const Request& request, int64_t unix_ms) {
  if (const Result<> sound = check_request(request); !sound) return error_of(sound);
  if (const Result<> sound = check_start(request, unix_ms); !sound) return error_of(sound);
  PlannedOverride planned;
  snapshot::pb::Order& change = planned.change;
  snapshot::pb::Override& entry = *change.mutable_override();
  *entry.mutable_about() = describe(request, unix_ms);
  if (const Result<> known = check_profiles(map, entry.about()); !known) return error_of(known);
  Result<Speeds> speeds = has_file(request) ? speeds_of_file(map, request, entry.about(), planned.reply)
                                            : speeds_of_roads(map, request.roads(), entry.about());
  if (!speeds) return error_of(speeds);

  const std::vector<v1::Box> boxes{request.roads().boxes().begin(), request.roads().boxes().end()};
  change.set_roads(name_roads(map, std::move(*speeds), boxes));
  Result<Fitted> fitted = fit_override(map, entry.about(), change.roads());
  if (!fitted) return error_of(fitted);
  change.set_map(map.id());
  change.set_speeds(std::move(fitted->speeds));
  *entry.add_fits() = std::move(fitted->fit);
  snapshot::use_fit(entry, map.id());
  if (change.ByteSizeLong() > kMaxChangeBytes) {
    return error(Code::kInvalidArgument, "{} segments take {} MiB, which is over {}; split the override, or use boxes",
                 entry.about().segments(), change.ByteSizeLong() >> 20, kMaxChangeBytes >> 20);
  }
  *planned.reply.mutable_override() = entry.about();
  return planned;
}

Result<snapshot::pb::Order> plan_removal(const map::Map& map, const std::string& name, int64_t unix_ms) {
  return check_name(name).map([&] {
    snapshot::pb::Order change;
    change.set_map(map.id());
    v1::Override& about = *change.mutable_override()->mutable_about();
    about.set_name(name);
    about.set_expires_unix_ms(unix_ms);
    return change;
  });
}

}  // namespace kestrel::ingest
