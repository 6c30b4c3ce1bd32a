#include "ingest/intake/probes.h"

#include <algorithm>
#include <cmath>

#include "ingest/intake/vehicle.h"
#include "map/region_grid.h"

namespace kestrel::ingest {
namespace {

constexpr double kMaxSpeedMS = 150;

static_assert(to_ms(kMaxProbeAge) <= traffic::kPackedTimeRangeMs);

template <typename... Args>
tl::unexpected<Error> reject(fmt::format_string<Args...> format, Args&&... args) {
  return error(Code::kInvalidArgument, format, std::forward<Args>(args)...);
}

float if_given(bool present, double value) {
  return present && value >= 0 ? static_cast<float>(std::min(value, 1e6)) : traffic::Fix::kUnknown;
}

Result<> check_time(int64_t unix_ms, int64_t now_unix_ms) {
  if (unix_ms > now_unix_ms + to_ms(kMaxProbeLead)) {
    return reject("unixMs {} is over {} s in the future; the cluster's clock says {}", unix_ms,
                  to_seconds(kMaxProbeLead), now_unix_ms);
  }
  if (unix_ms < now_unix_ms - to_ms(kMaxProbeAge)) {
    return reject("unixMs {} is over {} s old, or not in milliseconds; the cluster's clock says {}", unix_ms,
                  to_seconds(kMaxProbeAge), now_unix_ms);
  }
  return {};
}

}  // namespace

Result<traffic::Fix> to_fix(const v1::Probe& probe, int64_t now_unix_ms, const DriverHasher& hash_driver) {
  if (probe.driver().empty()) return reject("driver is missing");
  if (probe.driver().size() > kMaxDriverBytes) return reject("driver is longer than {} bytes", kMaxDriverBytes);
  if (!Coordinate::in_range(probe.lon(), probe.lat())) {
    return reject("lon {} must be within -180 to 180, and lat {} within -90 to 90", probe.lon(), probe.lat());
  }
  if (probe.lon() == 0 && probe.lat() == 0) return reject("lon and lat are both 0, as from a device with no position");
  if (const Result<> timely = check_time(probe.unix_ms(), now_unix_ms); !timely) return error_of(timely);
  if (!(std::abs(probe.heading()) <= 360)) return reject("heading {} must be within 0 to 360", probe.heading());
  if (!(std::abs(probe.speed()) <= kMaxSpeedMS)) {
    return reject("speed {} must be within 0 to {} m/s", probe.speed(), kMaxSpeedMS);
  }
  if (!std::isfinite(probe.accuracy())) return reject("accuracy {} must be a number of metres", probe.accuracy());
  return traffic::Fix{
      .driver = hash_driver(probe.driver()),
      .unix_ms = probe.unix_ms(),
      .place = Coordinate::from_degrees(probe.lon(), probe.lat()),
      .heading = if_given(probe.has_heading(), probe.heading()),
      .speed_m_s = if_given(probe.has_speed(), probe.speed()),
      .accuracy_m = if_given(probe.has_accuracy(), probe.accuracy()),
  };
}

bool is_car(const v1::Probe& probe) { return !is_other_than_car(probe.vehicle()); }

std::span<const RegionId> regions_for(const map::Map& map, const traffic::Fix& fix) {
  return map.region_grid().near(fix.place);
}

Result<PackedBatch> pack_batch(const map::Map& map, const v1::PushProbesRequest& request, int64_t now_unix_ms,
                               MapKey stored_key, const DriverHasher& hash_driver) {
  if (request.probes_size() > kMaxProbesInBatch) {
    return reject("{} probes exceed {}; split the batch", request.probes_size(), kMaxProbesInBatch);
  }
  // Kept between batches for the sake of their capacity.
  thread_local IdVector<RegionId, std::string> packed;
  packed.resize(map.regions().size());

  v1::PushProbesResponse reply;
  std::vector<RegionId> regions;
  const auto add = [&](const v1::Probe& probe) -> Result<> {
    const Result<traffic::Fix> fix = to_fix(probe, now_unix_ms, hash_driver);
    if (!fix) return error_of(fix);
    const std::span<const RegionId> near = regions_for(map, *fix);
    if (near.empty()) return reject("off the map: no road is near lon {}, lat {}", probe.lon(), probe.lat());
    if (!is_car(probe)) {
      reply.set_ignored(reply.ignored() + 1);
      return {};
    }
    for (const RegionId region : near) {
      if (packed[region].empty()) regions.push_back(region);
      traffic::pack_fix(*fix, now_unix_ms, packed[region]);
    }
    return {};
  };
  for (int index = 0; index < request.probes_size(); ++index) {
    if (const Result<> added = add(request.probes(index)); !added) {
      v1::Rejected& rejected = *reply.add_rejected();
      rejected.set_index(index);
      rejected.set_reason(added.error().message);
    }
  }
  reply.set_accepted(request.probes_size() - reply.rejected_size());

  std::ranges::sort(regions);
  std::vector<store::Part> parts;
  parts.reserve(regions.size());
  for (const RegionId region : regions) parts.push_back({region, packed[region]});
  store::Entry entry{parts, stored_key};
  for (const RegionId region : regions) packed[region].clear();
  return PackedBatch{std::move(entry), std::move(regions), std::move(reply)};
}

}  // namespace kestrel::ingest
