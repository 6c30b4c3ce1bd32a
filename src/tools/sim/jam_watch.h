// Times how long a planted jam takes to show in a cluster's answers.
#pragma once

#include "client/client.h"
#include "tools/sim/report.pb.h"
#include "tools/sim/world.h"

namespace kestrel::sim {

class JamWatch {
 public:
  // Takes the cluster's present answer as the time without the jam, so make it as the jam starts. Borrows the world.
  JamWatch(const World& world, const Jam& jam, client::Client& client);

  // Asks the cluster again, and waits for the answer. Does nothing once the jam has shown or ended.
  void poll(client::Client& client);

  const pb::JamTiming& timing() const { return timing_; }

 private:
  // What the jam adds to a drive along its stretch.
  double true_delay_ms(int64_t unix_ms) const;

  const World& world_;
  Jam jam_;
  v1::RouteRequest request_;
  std::optional<double> before_ms_;
  pb::JamTiming timing_;
};

}  // namespace kestrel::sim
