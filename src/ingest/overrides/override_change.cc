#include "ingest/overrides/override_change.h"

#include <algorithm>
#include <cctype>

#include "base/hash.h"
#include "ingest/overrides/road_choice.h"
#include "ingest/overrides/speed_file.h"
#include "store/entry.h"

namespace kestrel::ingest {
namespace {

using Request = v1::SetOverrideRequest;
using Speeds = std::vector<snapshot::SetSpeed>;

constexpr double kSlowestKmh = map::Speed{1}.kmh();
constexpr double kFastestKmh = map::Speed{255}.kmh();
// A segment takes about two bytes, and the whole change must fit one batch.
constexpr size_t kMaxSegments = store::Entry::kMaxBytes / 3;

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
  if (request.ignore_live()) return snapshot::kIgnoreLiveAction;
  if (request.action_case() == Request::kSpeedKmh) return snapshot::kSpeedAction;
  return request.action_case() == Request::kSpeedFile ? snapshot::kSpeedFileAction : "";
}

Result<> check_request(const Request& request) {
  const std::string_view action = action_of(request);
  if (action.empty()) return error(Code::kInvalidArgument, "give one of close, speedKmh, ignoreLive and speedFile");
  if (request.duration_s() == 0 || std::chrono::seconds{request.duration_s()} > kMaxOverrideDuration) {
    return error(Code::kInvalidArgument, "durationS {} must be from 1 to {}: every override expires",
                 request.duration_s(), to_ms(kMaxOverrideDuration) / 1000);
  }
  if (action == snapshot::kSpeedAction && !(request.speed_kmh() >= kSlowestKmh && request.speed_kmh() <= kFastestKmh)) {
    return error(Code::kInvalidArgument, "speedKmh {} must be from {} to {}; to close a road, use close",
                 request.speed_kmh(), kSlowestKmh, kFastestKmh);
  }
  if (action == snapshot::kSpeedFileAction && request.roads().ByteSizeLong() != 0) {
    return error(Code::kInvalidArgument, "a speed file names its own roads; leave out roads");
  }
  if (request.note().size() > kMaxOverrideNoteBytes) {
    return error(Code::kInvalidArgument, "note is longer than {} bytes", kMaxOverrideNoteBytes);
  }
  return check_name(request.name());
}

Result<Speeds> speeds_of_roads(const map::Map& map, const Request& request) {
  return choose_roads(map, request.roads()).map([&](const std::vector<bool>& chosen) {
    return speeds_where(map, [&](const map::Segment& segment) -> std::optional<map::Speed> {
      if (!chosen[DirectedRoad::of(segment).index()]) return std::nullopt;
      if (request.close()) return map::Speed::closed();
      return request.ignore_live() ? segment.free_flow : map::Speed::from_kmh(request.speed_kmh());
    });
  });
}

Result<Speeds> speeds_of_file(const map::Map& map, const Request& request, v1::SetOverrideResponse& reply) {
  Result<SpeedFile> file = read_speed_file(map, request.speed_file());
  if (!file) return error_of(file);
  reply.set_rows_used(file->rows_used);
  std::string reasons;
  for (const v1::SkippedRows& skipped : file->skipped) {
    *reply.add_skipped() = skipped;
    reasons += fmt::format("; {} from line {} on: {}", skipped.count(), skipped.first_line(), skipped.reason());
  }
  if (file->rows_used == 0) return error(Code::kInvalidArgument, "no row of the speed file matches a road{}", reasons);
  return std::move(file->speeds);
}

}  // namespace

Result<PlannedOverride> plan_override(const map::Map& map, const Request& request, int64_t unix_ms) {
  if (const Result<> sound = check_request(request); !sound) return error_of(sound);
  PlannedOverride planned;
  const Result<Speeds> speeds = request.action_case() == Request::kSpeedFile
                                    ? speeds_of_file(map, request, planned.reply)
                                    : speeds_of_roads(map, request);
  if (!speeds) return error_of(speeds);
  if (speeds->size() > kMaxSegments) {
    return error(Code::kInvalidArgument, "{} segments exceed {}; split the override", speeds->size(), kMaxSegments);
  }

  v1::Override& about = *planned.reply.mutable_override();
  about.set_name(request.name());
  about.set_action(std::string{action_of(request)});
  if (request.speed_kmh() > 0) about.set_speed_kmh(map::Speed::from_kmh(request.speed_kmh()).kmh());
  about.set_segments(speeds->size());
  about.set_set_unix_ms(unix_ms);
  about.set_expires_unix_ms(unix_ms + int64_t{request.duration_s()} * 1000);
  about.set_note(request.note());

  planned.change.set_map(map.id());
  planned.change.set_speeds(snapshot::encode_override(*speeds));
  snapshot::pb::Override& entry = *planned.change.mutable_override();
  *entry.mutable_about() = about;
  entry.set_blob(hash64(planned.change.speeds()));
  for (const RegionId region : map.regions()) {
    const IdRange<SegmentId> segments = map.region(region).segments;
    const auto first = std::ranges::lower_bound(*speeds, segments.first, {}, &snapshot::SetSpeed::segment);
    if (first != speeds->end() && segments.contains(first->segment)) entry.add_regions(region.value);
  }
  return planned;
}

Result<snapshot::pb::OverrideChange> plan_removal(const map::Map& map, const std::string& name, int64_t unix_ms) {
  return check_name(name).map([&] {
    snapshot::pb::OverrideChange change;
    change.set_map(map.id());
    v1::Override& about = *change.mutable_override()->mutable_about();
    about.set_name(name);
    about.set_expires_unix_ms(unix_ms);
    return change;
  });
}

}  // namespace kestrel::ingest
