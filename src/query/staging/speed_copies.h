#pragma once

#include <memory>
#include <mutex>

#include "snapshot/conditions.h"

namespace kestrel::query {

// Copies one region's speeds for each snapshot, into the memory of a copy that has been dropped. Fresh memory would
// take longer to fault in than to fill. A copy may outlive it, and may be dropped on any thread.
class SpeedCopies {
 public:
  std::shared_ptr<const snapshot::RegionSpeeds> copy(const snapshot::RegionSpeeds& speeds) {
    Owned own = spare_->exchange(nullptr);
    if (!own) own = std::make_unique<snapshot::RegionSpeeds>();
    *own = speeds;
    return {own.release(), [spare = std::weak_ptr{spare_}](snapshot::RegionSpeeds* dropped) {
              Owned kept{dropped};
              if (const std::shared_ptr<Spare> place = spare.lock()) place->exchange(std::move(kept));
            }};
  }

 private:
  using Owned = std::unique_ptr<snapshot::RegionSpeeds>;
  struct Spare {
    Owned exchange(Owned next) {
      const std::scoped_lock lock{mutex};
      return std::exchange(speeds, std::move(next));
    }

    std::mutex mutex;
    Owned speeds;
  };

  std::shared_ptr<Spare> spare_ = std::make_shared<Spare>();
};

}  // namespace kestrel::query
