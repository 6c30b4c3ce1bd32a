#pragma once

#include <array>
#include <span>
#include <vector>

#include "traffic/known_driver.h"

namespace kestrel::traffic {

// Notices a named gateway that has lost its phones, and goes on sending their last places with new times.
//
// Real cars stop one after another. When a gateway freezes, every car that was driving stops dead on the spot of its
// last fix, after the last time that any of that gateway's places changed.
class Senders {
 public:
  // A named sender's fix had a new place, or else repeated the place of a car that was driving.
  struct Report {
    SenderTag sender = 0;
    bool has_moved = false;
    Stamp at;
  };

  // Takes a round's reports in any order, before any of that round's fixes is judged.
  void add(std::vector<Report> reports);
  // Its repeated places are then no fixes. That ends with the first place that changes.
  bool was_frozen(SenderTag sender, Stamp at) const;

  // A new owner has seen no car stop dead, so a summary lists these. Several regions may have listed one sender.
  std::vector<FrozenSender> frozen() const;
  void restore(const FrozenSender& frozen);
  void serialize(auto& serializer) { serializer(senders_); }

 private:
  static constexpr int64_t kLeastDeadStops = 8;

  struct Sender {
    Stamp moved;
    // This counts the dead stops since the sender last moved.
    int64_t dead_stops = 0;
  };

  struct Freeze {
    SenderTag sender = 0;
    Stamp from;
    Stamp until;
  };

  bool is_frozen(SenderTag sender) const { return senders_[sender].dead_stops >= kLeastDeadStops; }

  std::array<Sender, size_t{UINT8_MAX} + 1> senders_{};
  // These freezes ended in the latest round.
  std::vector<Freeze> ended_;
};

}  // namespace kestrel::traffic
