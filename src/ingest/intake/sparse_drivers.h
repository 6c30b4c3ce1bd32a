#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "traffic/fix.h"

namespace kestrel::ingest {

// Foresees the fixes that are slow to match. The roads to be searched grow with the time since a driver's last fix, and
// a fix after a minute can cost fifty times as much as one after 4 s. It watches a sample of the drivers.
//
// For any number of threads. A race only loses one sample.
class SparseDrivers {
 public:
  // The seconds of one thread that matching may take beyond the usual, for all the fixes that this one is a sample of.
  float extra_work_s(const traffic::Fix& fix, int64_t now_unix_ms) {
    return fix.driver % kOneIn == 0 ? sample(fix, now_unix_ms) : 0;
  }

 private:
  static constexpr uint32_t kOneIn = 64;

  // Other ingest nodes may get the fixes between those seen here, so the least of the last few gaps counts. Those that
  // are not known yet are 0.
  struct Seen {
    uint8_t tag = 0;
    uint8_t received_s = 0;
    uint16_t at_s = 0;
    std::array<uint8_t, 4> gaps_s{};
  };

  float sample(const traffic::Fix& fix, int64_t now_unix_ms);

  std::vector<std::atomic<uint64_t>> seen_ = std::vector<std::atomic<uint64_t>>(1 << 18);
};

}  // namespace kestrel::ingest
