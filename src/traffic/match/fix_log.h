#pragma once

#include <boost/container/small_vector.hpp>
#include <memory_resource>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/prefetch.h"
#include "traffic/fix.h"

namespace kestrel::traffic {

// One driver's recent fixes and what its track reported at each, in about 15 bytes a fix. After a gap in the whole feed
// every driver has one at once. It keeps exactly all that a Matcher reads of a fix, apart from the driver.
class FixLog {
 public:
  // The track reported a passage or a pass of that segment.
  struct Report {
    bool operator==(const Report&) const = default;

    SegmentId segment;
    bool is_pass = false;
  };
  struct Entry {
    bool operator==(const Entry&) const = default;

    Fix fix;
    // Whether it has yet to be followed.
    bool is_late = false;
    boost::container::small_vector<Report, 8> reports;
  };

  explicit FixLog(std::pmr::memory_resource* pool = std::pmr::get_default_resource()) : bytes_(pool) {}

  void add(const Entry& entry);
  void assign(std::span<const Entry> entries);
  std::vector<Entry> entries(DriverHash driver) const;

  bool empty() const { return bytes_.empty(); }
  // These are the times of the entries that were added first and last.
  int64_t first_unix_ms() const { return first_unix_ms_; }
  int64_t last_unix_ms() const { return last_.unix_ms; }
  // Starts to load what the next `add` writes.
  void load_ahead() const { prefetch(bytes_.data() + bytes_.size()); }

  void serialize(auto& serializer) { serializer(bytes_, first_unix_ms_, last_); }

 private:
  // Each of these is written as its difference from the one before.
  struct Last {
    int64_t unix_ms = 0;
    Coordinate place;
    uint32_t segment = 0;
  };

  std::pmr::vector<uint8_t> bytes_;
  int64_t first_unix_ms_ = 0;
  Last last_;
};

}  // namespace kestrel::traffic
