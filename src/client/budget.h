#pragma once

#include <algorithm>

namespace kestrel::client {

// Pays for attempts that add to the servers' work. Each call earns a tenth of one, so they cannot keep an overload
// going.
class Budget {
 public:
  void earn() { saved_ = std::min(kMostSaved, saved_ + kPerCall); }
  // Returns whether there was enough.
  bool spend() {
    if (saved_ < 1) return false;
    --saved_;
    return true;
  }
  // A hedge only saves time, where a retry saves a call, so hedges leave a reserve.
  bool allows_hedge() const { return saved_ > kKeptForRetries; }

 private:
  static constexpr double kPerCall = 0.1;
  static constexpr double kMostSaved = 600;
  static constexpr double kKeptForRetries = 100;

  double saved_ = kMostSaved;
};

}  // namespace kestrel::client
