#include "ingest/intake/probes.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cmath>
#include <protozero/pbf_reader.hpp>

#include "client/points.h"
#include "ingest/intake/taxi_roads.h"
#include "map/region_grid.h"
#include "net/unknown_fields.h"

namespace kestrel::ingest {
namespace {

constexpr double kMaxSpeedMS = 150;
// Below this level, places that differ by under a metre may be stored as equal.
constexpr FeatureLevel kFinePlacesLevel = 4;
// This is the usual work for one fix. Admission allows for that much.
constexpr float kUsualWorkS = 5e-6F;

static_assert(to_ms(kMaxProbeAge) <= traffic::kPackedTimeRangeMs);

template <typename... Args>
[[gnu::cold, gnu::noinline]] tl::unexpected<Error> reject(fmt::format_string<Args...> format, Args&&... args) {
  return error(Code::kInvalidArgument, format, std::forward<Args>(args)...);
}

float if_given(double value) { return value >= 0 ? static_cast<float>(std::min(value, 1e6)) : traffic::Fix::kUnknown; }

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

tl::unexpected<Error> too_many(int count) {
  return reject("{} probes exceed {}; split the batch", count, kMaxProbesInBatch);
}

constexpr auto kBytes = protozero::pbf_wire_type::length_delimited;

// A probe that borrows its text.
struct ProbeView {
  std::string_view driver;
  std::string_view vehicle;
  int64_t unix_ms = 0;
  double lon = 0;
  double lat = 0;
  // As phones send them when they have none.
  double degrees = client::kNoHeading;
  double speed = -1;
  double accuracy = -1;
  uint16_t sequence = 0;

  // The templates of client/points.h call these methods.
  static bool has_heading() { return true; }
  double heading() const { return degrees; }
};

ProbeView view_of(const v1::Probe& probe) {
  ProbeView view{probe.driver(), probe.vehicle(), probe.unix_ms(), probe.lon(), probe.lat()};
  if (probe.has_heading()) view.degrees = probe.heading();
  if (probe.has_speed()) view.speed = probe.speed();
  if (probe.has_accuracy()) view.accuracy = probe.accuracy();
  if (probe.has_sequence()) view.sequence = traffic::sequence_of(probe.sequence());
  return view;
}

// Throws a protozero::exception if the probe is malformed.
Result<> read_probe(protozero::pbf_reader fields, ProbeView& probe) {
  using protozero::tag_and_type;
  using v1::Probe;
  constexpr auto kDouble = protozero::pbf_wire_type::fixed64;
  const auto read_text = [&] {
    const protozero::data_view view = fields.get_view();
    return std::string_view{view.data(), view.size()};
  };
  while (fields.next()) {
    switch (fields.tag_and_type()) {
      case tag_and_type(Probe::kDriverFieldNumber, kBytes):
        probe.driver = read_text();
        break;
      case tag_and_type(Probe::kUnixMsFieldNumber, protozero::pbf_wire_type::varint):
        probe.unix_ms = fields.get_int64();
        break;
      case tag_and_type(Probe::kLonFieldNumber, kDouble):
        probe.lon = fields.get_double();
        break;
      case tag_and_type(Probe::kLatFieldNumber, kDouble):
        probe.lat = fields.get_double();
        break;
      case tag_and_type(Probe::kHeadingFieldNumber, kDouble):
        probe.degrees = fields.get_double();
        break;
      case tag_and_type(Probe::kSpeedFieldNumber, kDouble):
        probe.speed = fields.get_double();
        break;
      case tag_and_type(Probe::kAccuracyFieldNumber, kDouble):
        probe.accuracy = fields.get_double();
        break;
      case tag_and_type(Probe::kVehicleFieldNumber, kBytes):
        probe.vehicle = read_text();
        break;
      case tag_and_type(Probe::kSequenceFieldNumber, protozero::pbf_wire_type::varint):
        probe.sequence = traffic::sequence_of(fields.get_uint64());
        break;
      default:
        return net::unknown_field(static_cast<int>(fields.tag()), Probe::default_instance());
    }
  }
  return {};
}

Result<> check(const ProbeView& probe, int64_t now_unix_ms) {
  if (probe.driver.empty()) return reject("driver is missing");
  if (probe.driver.size() > kMaxDriverBytes) return reject("driver is longer than {} bytes", kMaxDriverBytes);
  if (!Coordinate::in_range(probe.lon, probe.lat)) {
    return reject("lon {} must be within -180 to 180, and lat {} within -90 to 90", probe.lon, probe.lat);
  }
  if (probe.lon == 0 && probe.lat == 0) return reject("lon and lat are both 0, as from a device with no position");
  if (Result<> timely = check_time(probe.unix_ms, now_unix_ms); !timely) return timely;
  if (!(std::abs(probe.speed) <= kMaxSpeedMS)) {
    return reject("speed {} must be within 0 to {} m/s", probe.speed, kMaxSpeedMS);
  }
  if (!std::isfinite(probe.accuracy)) return reject("accuracy {} must be a number of metres", probe.accuracy);
  return {};
}

// It must have passed check().
traffic::Fix fix_of(const ProbeView& probe, const DriverHasher& hash_driver) {
  return {
      .driver = hash_driver(probe.driver),
      .unix_ms = probe.unix_ms,
      .place = Coordinate::from_degrees(probe.lon, probe.lat),
      .heading = client::has_heading(probe) ? client::heading_of(probe) : traffic::Fix::kUnknown,
      .speed_m_s = if_given(probe.speed),
      .accuracy_m = probe.accuracy > 0 ? if_given(probe.accuracy) : traffic::Fix::kUnknown,
      .sequence = probe.sequence,
  };
}

// What a request says about all of its probes. It borrows its text.
struct BatchView {
  std::string_view sender;
  bool is_backfill = false;
};

// Reads the request's field that `fields` has reached, which is not a probe.
Result<> read_declaration(protozero::pbf_reader& fields, BatchView& batch) {
  using Request = v1::PushProbesRequest;
  switch (fields.tag_and_type()) {
    case protozero::tag_and_type(Request::kBackfillFieldNumber, protozero::pbf_wire_type::varint):
      batch.is_backfill = fields.get_uint64() != 0;
      return {};
    case protozero::tag_and_type(Request::kSenderFieldNumber, kBytes): {
      const protozero::data_view name = fields.get_view();
      batch.sender = {name.data(), name.size()};
      return {};
    }
    default:
      return net::unknown_field(static_cast<int>(fields.tag()), Request::default_instance());
  }
}

// Sorts one batch's probes into its regions' parts. A thread may have only one at a time.
class Packer {
 public:
  Packer(const map::Map& map, Moment now, const DriverHasher& hash_driver, SparseDrivers* sparse, const CarLabels& cars)
      : map_(map),
        now_(now),
        hash_driver_(hash_driver),
        sparse_(sparse),
        cars_(cars),
        packed_(thread_parts()[0]),
        fine_bytes_(thread_parts()[1]) {
    for (IdVector<RegionId, std::string>& parts : thread_parts()) {
      parts.resize(map.regions().size());
      for (std::string& part : parts) part.clear();
    }
  }

  // Its text must last until finish().
  void add(const ProbeView& probe) {
    waiting_.push_back(probe);
    if (waiting_.size() == kGroup) pack_waiting();
  }

  Result<PackedBatch> finish(MapKey stored_key, BatchView batch, FeatureLevel level) {
    if (batch.sender.size() > kMaxSenderBytes) return reject("sender is longer than {} bytes", kMaxSenderBytes);
    pack_waiting();
    const traffic::SenderTag sender = batch.sender.empty() ? 0 : 1 + hash_driver_(batch.sender) % UINT8_MAX;
    reply_.set_accepted(count_ - reply_.rejected_size());
    std::vector<RegionId> regions;
    std::vector<store::Part> parts;
    for (const RegionId region : map_.regions()) {
      if (packed_[region].empty()) continue;
      if (level >= kDeclaredLevel) {
        const auto numbered = sequences_.find(region);
        traffic::Declared declared{sender, batch.is_backfill};
        if (numbered != sequences_.end()) declared.sequences = numbered->second;
        if (level >= kFinePlacesLevel) declared.fine_bytes = fine_bytes_[region];
        traffic::declare(declared, packed_[region]);
      }
      regions.push_back(region);
      parts.push_back({region, packed_[region]});
    }
    std::vector<ExtraWork> extra_work;
    for (const auto& [region, seconds] : extra_work_s_) {
      const size_t fixes = fine_bytes_[region].size();
      if (seconds > kUsualWorkS * static_cast<float>(fixes)) extra_work.push_back({region, seconds});
    }
    if (batch.is_backfill) times_.clear();
    return PackedBatch{store::Entry{parts, stored_key}, std::move(regions), std::move(reply_), std::move(extra_work),
                       std::move(times_)};
  }

 private:
  static constexpr size_t kGroup = 64;

  // Kept between batches for the sake of their capacity.
  static std::array<IdVector<RegionId, std::string>, 2>& thread_parts() {
    thread_local std::array<IdVector<RegionId, std::string>, 2> parts;
    return parts;
  }

  // The regions are looked up in a loop of their own, so that the cache misses overlap.
  void pack_waiting() {
    const map::RegionGrid& grid = map_.region_grids()[Profile::kCar];
    std::array<std::span<const RegionId>, kGroup> near;
    for (size_t i = 0; i < waiting_.size(); ++i) {
      const ProbeView& probe = waiting_[i];
      if (Coordinate::in_range(probe.lon, probe.lat))
        near[i] = grid.near(Coordinate::from_degrees(probe.lon, probe.lat));
    }
    for (size_t i = 0; i < waiting_.size(); ++i, ++count_) {
      const Result<> packed = pack(waiting_[i], near[i]);
      if (packed) continue;
      if (const ProbeView& probe = waiting_[i]; probe.unix_ms > now_.unix_ms + to_ms(kMaxProbeLead))
        note_time(hash_driver_(probe.driver), probe.unix_ms);
      v1::Rejected& rejected = *reply_.add_rejected();
      rejected.set_index(count_);
      rejected.set_reason(packed.error().message);
    }
    waiting_.clear();
  }

  Result<> pack(const ProbeView& probe, std::span<const RegionId> cars_regions) {
    if (Result<> sound = check(probe, now_.unix_ms); !sound) return sound;
    const std::optional<Profile> profile = cars_.profile_of(probe.vehicle);
    const bool is_car = profile && row_of(*profile).counts_as_car;
    if (!is_car) cars_regions = {};
    std::span<const RegionId> own_regions;
    if (profile > Profile::kCar) {
      own_regions = regions_near(probe, *profile);
      if (is_car && is_off_cars_roads(map_, *profile, Coordinate::from_degrees(probe.lon, probe.lat)))
        cars_regions = {};
    }
    if (cars_regions.empty() && own_regions.empty()) {
      const bool has_profile = (profile && map_.has(*profile)) || (is_car && map_.has(Profile::kCar));
      if (has_profile || std::ranges::all_of(kProfiles, [&](Profile one) { return regions_near(probe, one).empty(); }))
        return reject("off the map: no road is near lon {}, lat {}", probe.lon, probe.lat);
      ignore(probe.vehicle);
      note_time(hash_driver_(probe.driver), probe.unix_ms);
      return {};
    }
    const traffic::Fix fix = fix_of(probe, hash_driver_);
    note_time(fix.driver, fix.unix_ms);
    for (const RegionId region : cars_regions) pack_into(region, fix, Profile::kCar);
    for (const RegionId region : own_regions) pack_into(region, fix, *profile);
    if (const float seconds = sparse_ != nullptr ? sparse_->extra_work_s(fix, now_.unix_ms) : 0; seconds > 0) {
      for (const RegionId region : cars_regions) extra_work_s_[region] += seconds;
      for (const RegionId region : own_regions) extra_work_s_[region] += seconds;
    }
    return {};
  }

  void note_time(uint64_t driver, int64_t unix_ms) { times_.push_back({static_cast<uint32_t>(driver), unix_ms}); }

  void pack_into(RegionId region, const traffic::Fix& fix, Profile profile) {
    traffic::pack_fix(fix, now_, packed_[region], profile);
    fine_bytes_[region].push_back(static_cast<char>(traffic::fine_byte_of(fix.place)));
    if (fix.sequence == 0) return;
    std::vector<uint16_t>& sequences = sequences_[region];
    sequences.resize(fine_bytes_[region].size());
    sequences.back() = fix.sequence;
  }

  std::span<const RegionId> regions_near(const ProbeView& probe, Profile profile) const {
    return map_.region_grids()[profile].near(Coordinate::from_degrees(probe.lon, probe.lat));
  }

  void ignore(std::string_view label) {
    reply_.set_ignored(reply_.ignored() + 1);
    const auto& named = reply_.ignored_vehicles();
    if (named.size() == kMaxLabelsNamed) return;
    std::string name = label_to_name(label);
    if (std::find(named.begin(), named.end(), name) == named.end()) reply_.add_ignored_vehicles(std::move(name));
  }

  const map::Map& map_;
  const Moment now_;
  const DriverHasher& hash_driver_;
  SparseDrivers* sparse_;
  const CarLabels& cars_;
  IdVector<RegionId, std::string>& packed_;
  IdVector<RegionId, std::string>& fine_bytes_;
  boost::container::static_vector<ProbeView, kGroup> waiting_;
  std::map<RegionId, std::vector<uint16_t>> sequences_;
  std::map<RegionId, float> extra_work_s_;
  std::vector<snapshot::SendersClock::Sent> times_;
  v1::PushProbesResponse reply_;
  int count_ = 0;
};

}  // namespace

Result<traffic::Fix> to_fix(const v1::Probe& probe, int64_t now_unix_ms, const DriverHasher& hash_driver) {
  const ProbeView view = view_of(probe);
  return check(view, now_unix_ms).map([&] { return fix_of(view, hash_driver); });
}

Result<PackedBatch> pack_batch(const map::Map& map, const v1::PushProbesRequest& request, Moment now, MapKey stored_key,
                               const DriverHasher& hash_driver, SparseDrivers* sparse, const CarLabels& cars,
                               FeatureLevel level) {
  if (request.probes_size() > kMaxProbesInBatch) return too_many(request.probes_size());
  Packer packer{map, now, hash_driver, sparse, cars};
  for (const v1::Probe& probe : request.probes()) packer.add(view_of(probe));
  return packer.finish(stored_key, {request.sender(), request.backfill()}, level);
}

Result<PackedBatch> pack_encoded_batch(const map::Map& map, std::string_view request, Moment now, MapKey stored_key,
                                       const DriverHasher& hash_driver, SparseDrivers* sparse, const CarLabels& cars,
                                       FeatureLevel level) {
  Packer packer{map, now, hash_driver, sparse, cars};
  int count = 0;
  BatchView batch;
  try {
    protozero::pbf_reader fields{request.data(), request.size()};
    while (fields.next()) {
      if (fields.tag_and_type() != protozero::tag_and_type(v1::PushProbesRequest::kProbesFieldNumber, kBytes)) {
        if (const Result<> read = read_declaration(fields, batch); !read) return error_of(read);
        continue;
      }
      const protozero::pbf_reader encoded = fields.get_message();
      if (++count > kMaxProbesInBatch) continue;
      ProbeView probe;
      if (const Result<> read = read_probe(encoded, probe); !read) return error_of(read);
      packer.add(probe);
    }
  } catch (const protozero::exception&) {
    return reject("the body is not a valid {}", v1::PushProbesRequest::default_instance().GetTypeName());
  }
  if (count > kMaxProbesInBatch) return too_many(count);
  return packer.finish(stored_key, batch, level);
}

}  // namespace kestrel::ingest
