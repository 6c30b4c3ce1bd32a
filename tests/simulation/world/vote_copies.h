#pragma once

#include "simulation/world/world.h"
#include "snapshot/service/vote.h"

namespace kestrel::simulation {

// A node's two copies of its vote, which outlive its programs. Change them only while the program is down.
struct VoteCopies {
  snapshot::Vote in_folder;
  snapshot::Vote by_anchor;
  Duration most_sync_time = 3ms;
  bool fails = false;
};

// One program's use of them. A save that is under way when the program ends may have reached either, both or none.
class SimulatedVoteDisk : public snapshot::VoteDisk {
 public:
  SimulatedVoteDisk(World& world, VoteCopies& copies)
      : world_(world), copies_(copies), found_(vote_in_both(copies.in_folder, copies.by_anchor)) {
    if (found_.life == 0) copies.in_folder = copies.by_anchor = {};
  }

  snapshot::Vote found() const override { return found_; }

  void save(const snapshot::Vote& vote, net::Loop& loop, Callback<void(bool)> done) override {
    const Duration time = world_.between(50us, copies_.most_sync_time);
    const bool is_saved = !copies_.fails;
    for (snapshot::Vote* copy : {&copies_.in_folder, &copies_.by_anchor}) {
      if (is_saved || world_.random().chance(0.5)) loop.after(world_.between(0s, time - 1us), [=] { *copy = vote; });
    }
    loop.after(time, [is_saved, done = std::move(done)]() mutable { done(is_saved); });
  }

 private:
  World& world_;
  VoteCopies& copies_;
  const snapshot::Vote found_;
};

}  // namespace kestrel::simulation
