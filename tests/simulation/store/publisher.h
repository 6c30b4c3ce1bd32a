#pragma once

#include "simulation/store/history.h"

namespace kestrel::simulation {

// A stand-in for a traffic node and a publisher in one: it reads every region, and commits what it has read as often
// as it can, with no regard for other publishers. It tells the history all that it sees.
class ToyPublisher {
 public:
  // With `publishes` off it only reads.
  ToyPublisher(Machine& machine, std::vector<std::string> ingest_urls, History& history, const bool& publishes);

 private:
  net::Task<> read_on();
  net::Task<> publish_on();
  net::Task<> publish();

  Machine& machine_;
  History& history_;
  const bool& publishes_;
  store::StoreClient client_;
  std::vector<store::Cursor> cursors_;
  net::Scope scope_;
};

}  // namespace kestrel::simulation
