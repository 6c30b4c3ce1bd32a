// What each speed of a snapshot rests on.
#pragma once

#include "snapshot/spreading/reader.h"

namespace kestrel::speeds {

// These numbers are stored.
enum class Source : uint8_t { kEstimate, kVendor, kProbes, kJam, kOverride };
std::string_view name_of(Source source);

class Grounds {
 public:
  // As of each region's last checkpoint. Fails with `not_found` for all but the newest snapshots.
  static Result<Grounds> of(const snapshot::WholeSnapshot& whole);
  // "KGR1", then a zstd frame with each segment's byte of evidence, and then each one's Source.
  static Result<Grounds> from_blob(const map::Map& map, std::string_view blob);
  std::string to_blob() const;

  Source source(SegmentId id) const { return Source{bytes_[bytes_.size() / 2 + id.value]}; }
  // How many vehicles have passed, of which the older count for less. A jam has no such count.
  std::optional<double> samples(SegmentId id) const;

 private:
  explicit Grounds(std::vector<uint8_t> bytes) : bytes_(std::move(bytes)) {}
  Result<> add_region(const snapshot::WholeSnapshot& whole, RegionId region);
  void borrow_from_cars(const map::Map& map, Profile profile);
  void raise(SegmentId id, Source to);

  std::vector<uint8_t> bytes_;
};

}  // namespace kestrel::speeds
