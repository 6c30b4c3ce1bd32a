// What `load` calls: a Kestrel cluster, or any server with OSRM's HTTP interface.
#pragma once

#include <memory>
#include <string>

#include "client/client.h"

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
  // The newest snapshot seen, where the service has snapshots.
  virtual SnapshotId snapshot() const = 0;
};

// Throws a Failure if the cluster does not answer within a few seconds.
std::unique_ptr<Service> connect_to_kestrel(const client::Options& options);

// Uses the options' URLs in turn, and their threads and deadlines. Only checks that an answer is "Ok", so the responses
// are empty.
std::unique_ptr<Service> connect_to_osrm(const client::Options& options);

// The path and query that ask OSRM the same.
std::string osrm_target(const v1::MatrixRequest& request);
std::string osrm_target(const v1::RouteRequest& request);

}  // namespace kestrel::sim
