#include "tools/speeds/grounds.h"

#include "ingest/owner/checkpoint_format.h"
#include "ingest/owner/evidence_format.h"
#include "snapshot/overrides.h"
#include "snapshot/packed_bytes.h"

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
  return grounds;
}

Result<> Grounds::add_region(const snapshot::WholeSnapshot& whole, RegionId region) {
  const snapshot::pb::Seal& seal = whole.snapshot->manifest.seals(region.value);
  const Result<store::Bytes> speeds = whole.blobs(seal.speeds());
  if (!speeds) return error_of(speeds);
  const auto evidence = whole.blobs(seal.evidence()).and_then([](auto blob) { return ingest::unpack_evidence(*blob); });
  if (!evidence) return error_of(evidence);
  const Result<traffic::Estimate> estimate = ingest::decode_estimate(whole.map, {region, **speeds, *evidence});
  if (!estimate) return error_of(estimate);
  const auto raise = [this](SegmentId id, Source to) {
    bytes_[bytes_.size() / 2 + id.value] = static_cast<uint8_t>(std::max(source(id), to));
  };
  const IdRange<SegmentId> own = whole.map.region(region).segments;
  for (const SegmentId id : own) {
    const uint8_t evidence = bytes_[id.value] = estimate->evidence[id.value - own.first.value];
    if (evidence != 0) raise(id, evidence == traffic::kJamEvidence ? Source::kJam : Source::kProbes);
  }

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

std::string Grounds::to_blob() const { return snapshot::pack_bytes(kMagic, bytes_); }

std::optional<double> Grounds::samples(SegmentId id) const {
  if (bytes_[id.value] == traffic::kJamEvidence) return std::nullopt;
  return bytes_[id.value] / kEvidenceOfAVehicle;
}

}  // namespace kestrel::speeds
