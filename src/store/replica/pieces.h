// An entry may need longer to cross a link than any call may take. It then goes in pieces, and the receiver keeps those
// that have arrived, in memory, whichever peer sends the next.
#pragma once

#include "store/wire.h"

namespace kestrel::store {

// Leaves no entry in the page that is larger than `max_bytes`. If that was its only one, the page gets the piece of it
// that follows what the receiver holds.
void cut_to_size(pb::Page& page, size_t max_bytes, const pb::Piece& held);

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
