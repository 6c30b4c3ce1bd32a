#pragma once

#include "snapshot/overrides/override_log.h"

namespace kestrel::snapshot {

// Tells when refused orders may be made void. A desk stores an order, and acknowledges it only if it then reads no
// refusal of it. So a read that begins after the refusal was stored has every such order.
class RefusalWatch {
 public:
  // Takes the refusal that a read has ended with. Returns one whose acknowledged orders have all been read, or 0.
  uint64_t settled(uint64_t refused_through, const OrdersRead& read, Instant now) {
    if (read.complete_as_of < since_) return 0;
    if (refused_through != through_) since_ = now;
    return std::exchange(through_, refused_through);
  }

 private:
  // A refusal, and an instant by which a majority held it.
  uint64_t through_ = 0;
  Instant since_;
};

}  // namespace kestrel::snapshot
