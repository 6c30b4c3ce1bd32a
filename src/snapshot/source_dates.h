// What a region's speeds rest on, square by square, and how a seal stores that.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/square.h"
#include "snapshot/dates.h"

namespace kestrel::snapshot {

// Below feature level 3, a date further ahead than this is by a calendar from before a step back.
constexpr Duration kMostAhead = 5s;

struct SourceDates {
  struct Probes {
    // Its `lag_ms` has no meaning here, unless it says that the square has never had a time.
    SquareFeed place;
    // If the place is undated, its probes may be older than this by any time.
    Stamp heard;
  };

  // A vendor's file whose speeds are in use. It may date the places in its squares.
  struct Vendor {
    std::string name;
    // kUnknownAge, and then with no squares, if the file may be older than it seems by any time.
    Stamp measured;
    std::set<Square> squares;
  };
  static constexpr Stamp kUnknownAge{};

  static SourceDates of(const pb::Seal& seal);
  // Leaves the seal's `made` and `complete` times as they are.
  void store_in(pb::Seal& seal) const;
  // For a seal from before every ingest node restarted, as nothing shows how long ago that was made.
  void undate();

  bool has_dated_probes() const;
  std::set<Square> vendors_squares() const;
  // The squares that have the probes' speeds, however old those are by now. Either the region knew of no vendor there
  // when it was sealed, or they were still too new to give way. No vendor may date a square that any source keeps.
  std::set<Square> kept_by_probes() const;

  Stamp made;
  bool is_of_earlier_run = false;
  // Every batch that was acknowledged before this is counted.
  Stamp complete;
  std::map<Square, Probes> probes;
  // This means the same as `jam_age_ms` in Places.
  int64_t jam_age_ms = 0;
  std::vector<Vendor> vendors;
  // Where old probes give way to the vendors of other regions too.
  std::set<Square> yielded;
};

// Lists the vendors in a draft's seal, which has only its own probes' places so far. An undated place keeps its probes'
// speeds for as long as any other does, so no vendor is listed there until its last time is that old.
void set_vendors(std::span<const pb::VendorPlaces> vendors, std::set<Square> yielded, pb::Seal& seal);

// Tells each region of a map in which of its places the last seals had a vendor's speeds.
void share_vendors_squares(std::span<pb::SealRequest> requests);
// Likewise for a region of another map, from the seals that it overlaps.
void inherit_vendors_squares(std::span<const pb::Seal* const> sources, pb::SealRequest& request);

}  // namespace kestrel::snapshot
