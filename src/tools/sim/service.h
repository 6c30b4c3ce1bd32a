// What `load` calls: a Kestrel cluster, or any server with OSRM's HTTP interface.
#pragma once

#include <memory>
#include <string>

#include "client/client.h"
#include "tools/sim/meter.h"
#include "tools/sim/phases.h"

namespace kestrel::sim {

// Calls are made on one of the service's own threads, and answered on the same.
class Service {
 public:
  template <typename Response>
  using Done = client::Client::Done<Response>;

  virtual ~Service() = default;

  virtual unsigned threads() const = 0;
  virtual net::Loop& loop(unsigned thread) = 0;
  virtual void call(unsigned thread, v1::MatrixRequest request, Done<v1::MatrixResponse> done) = 0;
  virtual void call(unsigned thread, v1::RouteRequest request, Done<v1::RouteResponse> done) = 0;
  virtual void call(unsigned thread, v1::BatchRequest request, Done<v1::BatchResponse> done) = 0;
  virtual void place(unsigned /*thread*/, v1::PlaceRequest /*request*/, Done<v1::PlaceResponse> done) {
    done(error(Code::kUnimplemented, "this service has no Place"));
  }
  // Asks where the time of the thread's next call goes. Only stock clients tell, and do so just before its reply.
  virtual void time_next_call(unsigned /*thread*/, std::function<void(const Phases&)> /*told*/) {}
  // The newest snapshot seen, where the service has snapshots. Only on that thread.
  virtual SnapshotId snapshot(unsigned thread) const = 0;
  // Before the first call: where to count answers whose snapshot went back, if the service lets that happen.
  virtual void count_in(Meter& /*meter*/) {}
};

// Through the C++ library. Throws a Failure if the cluster does not answer within a few seconds.
std::unique_ptr<Service> connect_to_kestrel(const client::Options& options);

// With kMixed, half of each URL's clients speak each.
enum class Protocol { kHttp, kGrpc, kMixed };

// Stock clients, which know nothing of Kestrel: they do not route, hedge or send a snapshot floor.
struct OrdinaryClients {
  Protocol protocol = Protocol::kHttp;
  unsigned count = 1000;
  // The most that one client opens for HTTP/1.1. A gRPC client has one.
  unsigned connections = 16;
  // How often a call that is refused or unavailable is sent again, each time after 10 ms and within its deadline.
  unsigned retries = 0;
  // Calls go as through a balancer that costs nothing: only to URLs that are ready, and each retry at once to any of
  // them. A small call's try is given up after 80 ms, unless it is the last or the TryBudget is spent.
  bool balanced = false;
};

// The clients take the options' URLs in turn and keep to them. Each call comes from a client drawn at random. Throws a
// Failure if a URL does not answer within a few seconds.
std::unique_ptr<Service> connect_ordinary_clients(const client::Options& options, const OrdinaryClients& clients);

// Uses the options' URLs in turn, and their threads and deadlines. Only checks that an answer is "Ok", so the responses
// are empty.
std::unique_ptr<Service> connect_to_osrm(const client::Options& options);

// The path and query that ask OSRM the same.
std::string osrm_target(const v1::MatrixRequest& request);
std::string osrm_target(const v1::RouteRequest& request);

}  // namespace kestrel::sim
