#include "tools/speeds/grounds.h"

#include "ingest/owner/checkpoint_format.h"
#include "ingest/owner/evidence_format.h"
#include "map/identity/same_road.h"
#include "snapshot/overrides/overrides.h"
#include "snapshot/packed_bytes.h"
#include "traffic/borrowed_speeds.h"

namespace kestrel::speeds {
namespace {

constexpr std::string_view kMagic = "KGR1";
constexpr double kEvidenceOfAVehicle = 16;
constexpr std::array<std::string_view, 5> kSourceNames{"estimate", "vendor", "probes", "jam", "override"};

}  // namespace

std::string_view name_of(Source source) { return kSourceNames.at(static_cast<size_t>(source)); }

Result<Grounds> Grounds::of(const snapshot::WholeSnapshot& whole) {
  Grounds grounds{std::vector<uint8_t>(2 * whole.speeds.size())};
  for (const RegionId region : whole.map.regions()) {
    if (const Result<> added = grounds.add_region(whole, region); !added) return error_of(added);
  }
  for (const Profile profile : whole.map.profiles()) {
    if (traffic::borrows_from_cars(profile)) grounds.borrow_from_cars(whole.map, profile);
  }
  for (const SegmentId id : whole.map.segments()) {
    const uint8_t evidence = grounds.bytes_[id.value];
    if (evidence != 0) grounds.raise(id, evidence == traffic::kJamEvidence ? Source::kJam : Source::kProbes);
  }
  return grounds;
}

void Grounds::raise(SegmentId id, Source to) {
  bytes_[bytes_.size() / 2 + id.value] = static_cast<uint8_t>(std::max(source(id), to));
}

// A checkpoint has only a region's own probes. This starts from the roads that cars have driven, as those are few.
void Grounds::borrow_from_cars(const map::Map& map, Profile profile) {
  if (!map.has(Profile::kCar)) return;
  const std::vector<uint8_t> own{bytes_.begin(), bytes_.begin() + map.segments().size()};
  for (const SegmentId car : map.segments()) {
    const map::Segment& driven = map.segment(car);
    if (own[car.value] == 0 || map.profile_of(car) != Profile::kCar || driven.has(map::Segment::kCopy)) continue;
    const map::OsmRoad road = map::OsmRoad::of(map, driven.road);
    for (const map::Overlap& overlap : map::find_road(map.of(profile), road)) {
      const SegmentId id = driven.has(map::Segment::kReversed) ? overlap.backward : overlap.forward;
      if (!id.valid() || map.segment(id).has_own_lane || map.road(map.segment(id).road).osm_way != road.way) continue;
      if (row_of(profile).has_say_beside_cars() && own[id.value] >= traffic::kEvidenceOfTwo) continue;
      bytes_[id.value] = std::max(bytes_[id.value], own[car.value]);
    }
  }
}

Result<> Grounds::add_region(const snapshot::WholeSnapshot& whole, RegionId region) {
  const snapshot::pb::Seal& seal = whole.snapshot->manifest.seals(region.value);
  const Result<store::Bytes> speeds = whole.blobs(seal.speeds());
  if (!speeds) return error_of(speeds);
  const auto evidence = whole.blobs(seal.evidence()).and_then([](auto blob) { return ingest::unpack_evidence(*blob); });
  if (!evidence) return error_of(evidence);
  const Result<traffic::Estimate> estimate = ingest::decode_estimate(whole.map, {region, **speeds, *evidence});
  if (!estimate) return error_of(estimate);
  const IdRange<SegmentId> own = whole.map.region(region).segments;
  std::ranges::copy(estimate->evidence, bytes_.begin() + own.first.value);

  for (const store::BlobHash hash : seal.overrides()) {
    const auto& entries = whole.snapshot->manifest.overrides().overrides();
    const auto gives_it = [&](const snapshot::pb::Override& entry) {
      return entry.blob() == hash && entry.about().action() == snapshot::kVendorAction;
    };
    // The seal leaves out one that is too old.
    const auto is_used = [&](const snapshot::pb::Override& entry) {
      return gives_it(entry) &&
             (entry.about().measured_unix_ms() == 0 ||
              std::ranges::count(seal.vendors(), entry.about().name(), &snapshot::pb::VendorPlaces::vendor) != 0);
    };
    const bool is_vendor = std::ranges::any_of(entries, gives_it);
    if (is_vendor && std::ranges::none_of(entries, is_used)) continue;
    const Source kind = is_vendor ? Source::kVendor : Source::kOverride;
    const auto layer = whole.blobs(hash).and_then([](const auto& blob) { return snapshot::decode_override(*blob); });
    if (!layer) return error_of(layer);
    for (const snapshot::SetSpeed& set : *layer) {
      // A speed file gives way to a jam.
      if (own.contains(set.segment) && (kind == Source::kVendor || whole.speeds[set.segment] == set.speed))
        raise(set.segment, kind);
    }
  }
  return {};
}

Result<Grounds> Grounds::from_blob(const map::Map& map, std::string_view blob) {
  return snapshot::unpack_bytes(kMagic, blob, size_t{2} * map.segments().size()).map([](std::vector<uint8_t> bytes) {
    return Grounds{std::move(bytes)};
  });
}

std::string Grounds::to_blob() const { return snapshot::pack_bytes_with_checksum(kMagic, bytes_); }

std::optional<double> Grounds::samples(SegmentId id) const {
  if (bytes_[id.value] == traffic::kJamEvidence) return std::nullopt;
  return bytes_[id.value] / kEvidenceOfAVehicle;
}

}  // namespace kestrel::speeds
