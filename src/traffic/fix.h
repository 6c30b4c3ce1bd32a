// One GPS fix, and the form in which fixes are stored: 16 bytes, and from feature level 4 on a 17th.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/geo.h"
#include "base/hash.h"
#include "base/profile.h"
#include "base/stamp.h"

namespace kestrel::traffic {

// 40 bits of the hash of a driver's id. Among a million drivers in one region, about one pair shares a value.
using DriverHash = uint64_t;
constexpr int kDriverBits = 40;
inline DriverHash hash_driver(std::string_view id) { return hash64(id) >> (64 - kDriverBits); }

// A hash of a sender's name, or 0 for none. It is so short that it cannot tell drivers apart, even if each phone is a
// sender of its own.
using SenderTag = uint8_t;

// A fix is identified by its driver and time.
struct Fix {
  // Any negative heading, speed or accuracy means that the device gave none.
  static constexpr float kUnknown = -1;
  bool operator==(const Fix&) const = default;

  DriverHash driver = 0;
  // This time is by the device's own clock.
  int64_t unix_ms = 0;
  Coordinate place;
  // Degrees clockwise from north, up to 360.
  float heading = kUnknown;
  float speed_m_s = kUnknown;
  float accuracy_m = kUnknown;
  // The device's count of its fixes, from `sequence_of`, or 0 if it gave none.
  uint16_t sequence = 0;
  // These two are declared for a whole batch.
  SenderTag sender = 0;
  bool is_backfill = false;
};

constexpr int kSequences = UINT16_MAX;
constexpr uint16_t sequence_of(uint64_t count) { return 1 + count % kSequences; }

// How far a packed fix's time may lie from the time at which it was received, either way.
constexpr int64_t kPackedTimeRangeMs = 7 * 3'600'000;

// A part is a header and then its fixes. If the calendar and the cluster's time have parted, their difference takes the
// place of one fix more.
constexpr size_t kPartHeaderBytes = 8;
constexpr size_t kPackedFixBytes = 16;

// Adds a fix to `part`, which starts empty. All of a part's fixes have one `received`, and the caller has
// rejected those beyond kPackedTimeRangeMs of it. Rounds to 0.1 s, 1e-5 degrees, 3 degrees of heading and 0.5 m/s, in a
// way that does not depend on the time received, so a repeated fix is still equal to the first.
void pack_fix(const Fix& fix, Moment received, std::string& part, Profile profile = Profile::kCar);

// The place that a packed fix has without its fine byte.
Coordinate rounded_place(Coordinate place);
// The lowest bits of a place. With them, two places that round alike are nearly always unpacked as different ones, and
// only a place that was sent again is sure to be equal.
constexpr uint8_t fine_byte_of(Coordinate place) { return static_cast<uint8_t>((place.x & 15) | (place.y & 15) << 4); }

// What a sender may say about a part's fixes.
struct Declared {
  SenderTag sender = 0;
  bool is_backfill = false;
  // These are by fix, as in Fix. Those at the end that have none may be left out.
  std::span<const uint16_t> sequences;
  // This has each fix's `fine_byte_of`, or nothing. Only nodes of feature level 4 can read a part that has them.
  std::string_view fine_bytes;
};

// Ends a part with that, unless there is nothing to say. Only nodes of feature level 3 can read it then.
void declare(const Declared& declared, std::string& part);

// Replaces `fixes` with a part's, and returns when they were received. A part that was packed for another
// profile has none. Fails on a foreign version or a wrong size.
Result<Moment> unpack_fixes(std::string_view part, std::vector<Fix>& fixes, Profile profile = Profile::kCar);
Result<Moment> received_at(std::string_view part);

}  // namespace kestrel::traffic
