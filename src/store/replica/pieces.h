// An entry may need longer to cross a link than any call may take. It then goes in pieces, and the receiver keeps those
// that have arrived, in memory, whichever peer sends the next.
#pragma once

#include <optional>

#include "base/clock.h"
#include "store/wire.h"

namespace kestrel::store {

// Leaves no entry in the page that is larger than `max_bytes`. If that was its only one, the page gets the piece of it
// that follows what the receiver holds.
void cut_to_size(pb::Page& page, size_t max_bytes, const pb::Piece& held);

// When to cut. Small pages also come of long round trips and slow disks, where pieces would only cost time. So an entry
// goes whole unless a page has failed lately, or its first pieces have gone.
class Cutting {
 public:
  bool is_due(Position after, Instant now) const { return now < until_ || after == last_cut_after_; }
  void note_failure(Instant now) { until_ = now + 20s; }
  void note_piece(Position after) { last_cut_after_ = after; }

 private:
  Instant until_ = Instant::min();
  std::optional<Position> last_cut_after_;
};

// The entry of one log that is arriving in pieces.
class Pieces {
 public:
  // Takes the page's piece, and if that was the last, gives the page the whole entry.
  void join(pb::Page& page);
  pb::Piece held() const;

 private:
  uint64_t hash_ = 0;
  std::string bytes_;
};

}  // namespace kestrel::store
