#pragma once

#include <optional>
#include <vector>

#include "base/serializer.h"
#include "traffic/match/fix_ledger.h"

namespace kestrel::traffic {

// What the ledgers of the drivers who have no track still tell: each one's last time, and its gaps. They are kept for
// an hour, in which a fleet may have as many leave as it has under way. So each takes only 24 bytes, and 8 for each
// gap.
class Departed {
 public:
  // Adds a driver whose ledger holds no places. It is not found until it has been merged.
  void add(DriverHash driver, const FixLedger& ledger);
  // Adds or replaces those drivers, and drops the others that were last heard before that time. It moves all of them,
  // so it is for a sweep.
  void merge(Departed more, int64_t heard_since_unix_ms);
  std::optional<FixLedger> find(DriverHash driver) const;
  // Also forgets the driver.
  std::optional<FixLedger> take(DriverHash driver);
  // A copy with only those drivers.
  Departed only(auto is_wanted) const {
    Departed some;
    for (const Driver& one : drivers_) {
      if (!one.is_taken && is_wanted(one.driver)) some.add(one, gaps_of(one));
    }
    return some;
  }

  void serialize(Serializer& serializer) { serializer(drivers_, gaps_); }

 private:
  struct Driver {
    DriverHash driver = 0;
    int64_t last_unix_ms = 0;
    uint32_t first_gap = 0;
    uint16_t gaps = 0;
    bool is_taken = false;
  };
  // How long before the driver's last time each end lies. The most stands for the beginning of time.
  struct Gap {
    uint32_t from_ms = 0;
    uint32_t until_ms = 0;
  };

  std::span<const Gap> gaps_of(const Driver& one) const { return std::span{gaps_}.subspan(one.first_gap, one.gaps); }
  // It is the number of drivers if there is none.
  size_t index_of(DriverHash driver) const;
  void add(Driver one, std::span<const Gap> gaps);

  // They are in the order of their hashes.
  std::vector<Driver> drivers_;
  std::vector<Gap> gaps_;
};

}  // namespace kestrel::traffic
