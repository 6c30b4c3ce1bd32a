// What a dispatch service knows of its drivers, and the matching calls that it makes of that. No I/O and no clock.
#pragma once

#include <tbb/spin_mutex.h>

#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "tools/sim/nearby.h"
#include "tools/sim/uplink.h"

namespace kestrel::sim {

enum class Duty : uint8_t { kBusy, kFinishing, kFree };

// Each driver goes round a cycle of 20 minutes, from a point that its id decides: free for a third of it, then busy,
// and finishing for the last 90 s of that.
Duty duty_of(uint64_t driver, int64_t unix_ms);

// What a call sends of a driver beside its latest fix.
enum class Placing { kPlain, kTrails, kHints };

// How a call times a driver who is finishing: from its fix by way of its drop-off, or from the drop-off alone, as with
// a release that has no `via`.
enum class Finishing { kVia, kFromDropOff };

// Drivers who are free or finishing are *candidates*. Safe to share between threads.
class Roster {
 public:
  static constexpr size_t kDriversInCall = 50;
  static constexpr int64_t kTrailMs = 60'000;

  // Since the start.
  struct Counts {
    // The candidates' fixes that newer ones have replaced, and those of them that had been in no call.
    uint64_t replaced = 0;
    uint64_t replaced_unused = 0;
    // The fixes that have been in a call.
    uint64_t fixes_used = 0;
    uint64_t calls = 0;
    // The drivers in all calls, and those of them who were finishing or had a hint.
    uint64_t uses = 0;
    uint64_t finishing_uses = 0;
    uint64_t hinted_uses = 0;
  };

  // Drivers are numbered from 0. A call is for `profile`, and names that of each driver who has another.
  Roster(size_t drivers, Profile profile, Placing placing, Finishing finishing = Finishing::kFromDropOff);

  // Takes a fix of the driver with this number, who is on the roads of `places`. One that is no newer than the last is
  // ignored. A new id under the number is a new driver, with no trail. `hint` is what `Place` gave for the fix.
  void take(uint32_t number, const Upload& upload, const Places& places, std::string_view hint = {});
  // Whether `take` would not ignore the fix.
  bool is_news(uint32_t number, const Upload& upload);
  // The newest whole hint of the driver with this number and id, if it is a candidate and has had one.
  std::string latest_hint(uint32_t number, uint64_t id);

  // From the kDriversInCall candidates that are nearest to the pickup, or all within Nearby::kReachM if those are
  // fewer. One who is finishing counts as being at its drop-off.
  v1::MatrixRequest matching_call(Coordinate pickup);

  Counts counts() const {
    return {replaced_, replaced_unused_, fixes_used_, calls_, uses_, finishing_uses_, hinted_uses_};
  }

 private:
  struct alignas(64) Driver {
    // Where `candidates_` has it, unless it is busy.
    Coordinate listed_at() const { return duty == Duty::kFinishing ? drop_off : fix.place; }

    tbb::spin_mutex mutex;
    Duty duty = Duty::kBusy;
    Profile profile = Profile::kCar;
    bool fix_was_used = false;
    // Whether `hint` is that of `fix`, and not of an earlier one.
    bool fix_is_placed = false;
    Coordinate drop_off;
    uint64_t id = 0;
    // By the true clock.
    int64_t fixed_ms = 0;
    Reading fix;
    // The fixes before `fix`, oldest first. Only a candidate has them.
    std::vector<Reading> trail;
    std::string hint;
  };

  void extend_trail(Driver& driver, const Upload& upload) const;
  void write_source(const Driver& driver, v1::Point& source) const;

  const Profile profile_;
  const Placing placing_;
  const Finishing finishing_;
  std::vector<Driver> drivers_;
  Nearby candidates_;
  alignas(64) std::atomic<uint64_t> replaced_ = 0;
  std::atomic<uint64_t> replaced_unused_ = 0;
  alignas(64) std::atomic<uint64_t> fixes_used_ = 0;
  std::atomic<uint64_t> calls_ = 0;
  std::atomic<uint64_t> uses_ = 0;
  std::atomic<uint64_t> finishing_uses_ = 0;
  std::atomic<uint64_t> hinted_uses_ = 0;
};

}  // namespace kestrel::sim
