// Kestrel's C++ client.
//
//   kestrel::client::Client client{{.urls = {"http://127.0.0.1:8470"}}};
//   const kestrel::Result<kestrel::v1::MatrixResponse> times = client.matrix(request);
//
// It sends each call straight to a node of its thread's home team, hedges and retries within one deadline, and never
// accepts a snapshot older than one that it had received before the call began. Small matrices and routes that are made
// at the same time travel to their node as one Batch, which changes nothing but their cost.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/error.h"
#include "base/ids.h"
#include "kestrel/v1/kestrel.pb.h"

namespace kestrel::net {
class Loop;
}

namespace kestrel::client {

struct Options {
  // Any nodes of the cluster. The rest are learned from them.
  std::vector<std::string> urls;
  // Sent as a bearer token, where the cluster asks for one.
  std::string token;
  // Certificates that https nodes are checked against; the system's if empty.
  std::filesystem::path ca_file;
  // For a matching call, a small matrix or a route, retries included. Large ones (see is_bulk) get `bulk_deadline`.
  // A time of over a week counts as a week.
  Duration query_deadline = 300ms;
  Duration bulk_deadline = 10s;
  // The least for a call with `avoid` or a time, whose costs a node may have to customize first.
  Duration metric_deadline = 3s;
  Duration push_deadline = 10s;
  // The client runs so many network threads.
  unsigned threads = 1;
  // Send JSON in place of protobuf, which is only slower. It gains calls that can be read in a capture, which is not
  // measured, so turn it on only to debug or to time JSON. Off, as a matching call's transport then costs a server
  // 14.5 µs and not 4.8. See journal/transport.md.
  bool json = false;
  // The caller's zone, as its nodes have it in --zone. Calls and pushes go to those nodes while they keep up.
  std::string zone;
  // Calls no node by plain http beyond loopback, not even one that it has learned of from another.
  bool needs_tls = false;
};

// Safe to share between threads, which then share one snapshot floor.
class Client {
 public:
  // Called exactly once, on one of the client's threads. It must not block.
  template <typename Response>
  using Done = std::function<void(Result<Response>)>;

  // Throws a Failure for a malformed URL or token. Does not wait for the cluster.
  explicit Client(Options options);
  // Calls still in flight end with `canceled`.
  ~Client();

  // These wait for the reply, so they must not be called on the client's own threads.
  Result<v1::MatrixResponse> matrix(v1::MatrixRequest request);
  Result<v1::PlaceResponse> place(v1::PlaceRequest request);
  Result<v1::RouteResponse> route(v1::RouteRequest request);
  Result<v1::NavigateResponse> navigate(v1::NavigateRequest request);
  Result<v1::MatchResponse> match(v1::MatchRequest request);
  Result<v1::IsochroneResponse> isochrone(v1::IsochroneRequest request);
  Result<v1::BatchResponse> batch(v1::BatchRequest request);
  Result<v1::PushProbesResponse> push_probes(v1::PushProbesRequest request);
  Result<v1::CheckReceiptResponse> check_receipt(v1::CheckReceiptRequest request);

  // These return at once. A call made on one of the client's threads stays on it, which is the cheapest way to call.
  void matrix(v1::MatrixRequest request, Done<v1::MatrixResponse> done);
  void place(v1::PlaceRequest request, Done<v1::PlaceResponse> done);
  void route(v1::RouteRequest request, Done<v1::RouteResponse> done);
  void navigate(v1::NavigateRequest request, Done<v1::NavigateResponse> done);
  void match(v1::MatchRequest request, Done<v1::MatchResponse> done);
  void isochrone(v1::IsochroneRequest request, Done<v1::IsochroneResponse> done);
  void batch(v1::BatchRequest request, Done<v1::BatchResponse> done);
  void push_probes(v1::PushProbesRequest request, Done<v1::PushProbesResponse> done);
  void check_receipt(v1::CheckReceiptRequest request, Done<v1::CheckReceiptResponse> done);
  // The same for a PushProbesRequest that is already serialized as protobuf.
  void push_serialized_probes(std::string request, Done<v1::PushProbesResponse> done);

  // Waits until the cluster's layout is known. Calls work before that, with one more hop.
  Result<> connect(Duration patience);
  // Whether its nodes are known, which is all that pushes need of that.
  bool knows_nodes() const;

  // The event loop of one of the client's threads, for work that should run there.
  net::Loop& loop(unsigned thread);

  // The newest snapshot seen. Raising it carries a floor over from another client or an earlier run.
  SnapshotId floor() const;
  void raise_floor(SnapshotId id);

  struct Counters {
    uint64_t hedges = 0;
    uint64_t retries = 0;
  };
  Counters counters() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace kestrel::client
