#pragma once

#include <boost/container/flat_set.hpp>
#include <map>
#include <span>
#include <vector>

#include "base/square.h"
#include "traffic/fix.h"

namespace kestrel::traffic {

// When fixes were taken in each square, by their own clocks. This tells one car's silence, as in a tunnel, from a time
// of which the feed says nothing, because its fixes were lost or the clock that stamps them jumped.
class HeardTimes {
 public:
  void add(std::span<const Fix> fixes);
  // Drops the times that are too old to raise a jam.
  void trim(int64_t now_unix_ms);

  // Whether hardly anybody was heard at either end of a way during that time, though that is unusual there, or the
  // whole region fell silent too.
  bool was_silent(Coordinate from, Coordinate to, int64_t since_unix_ms, int64_t until_unix_ms) const;

 private:
  bool has(Square square, int32_t slot) const;

  std::map<Square, boost::container::flat_set<int32_t>> slots_;
  boost::container::flat_set<int32_t> anywhere_;
  // The latest additions, by the low bits of row, column and slot.
  std::vector<std::pair<Square, int32_t>> recent_ = decltype(recent_)(32 * 32 * 2);
};

}  // namespace kestrel::traffic
