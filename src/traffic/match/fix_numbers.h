#pragma once

#include "traffic/fix.h"

namespace kestrel::traffic {

// What a driver's sequences say about a fix, where its time says otherwise. A counter may begin again at any time, and
// a column of that name may mean something else, so only two plain cases are believed.
class FixNumbers {
 public:
  // Call it for each numbered fix with a new time. Returns whether it is the last fix again, stamped anew.
  bool is_restamped(uint16_t sequence, bool has_same_place) {
    const bool has_same_number = sequence == last_;
    last_ = sequence;
    is_doubted_ |= has_same_number && !has_same_place;
    return has_same_number && !is_doubted_;
  }
  // Whether a fix with an old time was taken just after the newest one, so that it cannot be a repeat.
  bool comes_next(uint16_t sequence) const {
    const int step = (sequence - last_ + kSequences) % kSequences;
    return last_ != 0 && !is_doubted_ && step >= 1 && step <= kLongestStep;
  }

 private:
  // A phone may number its fixes each second, and send one a minute.
  static constexpr int kLongestStep = 75;

  uint16_t last_ = 0;
  // Two different places have had the same number.
  bool is_doubted_ = false;
};

}  // namespace kestrel::traffic
