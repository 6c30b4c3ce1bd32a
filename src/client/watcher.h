#pragma once

#include <map>

#include "client/node_chooser.h"
#include "net/scope.h"

namespace kestrel::client {

// Tells a node that is at work on a large call from one that is frozen or cut off, as both say nothing. It asks the
// nodes that it watches for signs of life, and marks those that give none as lost. Belongs to one loop.
class Watcher {
 public:
  static constexpr Duration kPeriod = 100ms;

  explicit Watcher(net::Loop& loop) : scope_(loop) {}

  // A node is watched until each start() has had its end().
  void start(Peer& peer);
  void end(Peer& peer) { --watched_.at(&peer).calls; }

 private:
  struct Watch {
    int calls = 0;
    int silent_periods = 0;
    bool is_asked = false;
  };

  void look_later(Peer& peer);
  void look(Peer& peer, Instant last_look);
  void ask(Peer& peer);

  std::map<Peer*, Watch> watched_;
  net::Scope scope_;
};

}  // namespace kestrel::client
