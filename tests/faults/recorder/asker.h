// Queries through the client library.
#pragma once

#include "client/client.h"
#include "faults/recorder/auditor.h"
#include "tools/sim/demand.h"

namespace kestrel::faults {

// Borrows everything that it is given, which must outlast the client's calls. For one thread.
class Asker {
 public:
  Asker(const sim::Places& places, History& history, Auditor& auditor, uint64_t seed);

  // Sends one call and does not wait: mostly a matching call, else a route or a matrix across regions.
  void ask(client::Client& client, bool audited);

  // One matching call for each region and one matrix across all, for plain HTTP clients to repeat.
  std::vector<v1::MatrixRequest> fixed_questions();

 private:
  v1::MatrixRequest across_regions();
  void write_point_in(RegionId region, v1::Point& point);
  void send(client::Client& client, std::string_view kind, v1::MatrixRequest request, bool audited);
  void send(client::Client& client, v1::RouteRequest request, bool audited);

  const sim::Places& places_;
  sim::Demand demand_{places_};
  History& history_;
  Auditor& auditor_;
  Random random_;
};

}  // namespace kestrel::faults
