#pragma once

#include <string>
#include <vector>

#include "cluster/etcd/etcd.pb.h"
#include "net/scope.h"

namespace kestrel::cluster::etcd {

using LeaseId = int64_t;

// The few calls to etcd that a controller needs. Each is tried once, and after a failure the next goes to the next
// member. Its coroutines run in the scope that it is given.
class Client {
 public:
  // Starts with the member at `first`, counted round the list. Members are shown `pass`, and never the
  // loop's token.
  Client(net::Scope& scope, std::vector<std::string> urls, size_t first, std::string pass)
      : scope_(scope), urls_(std::move(urls)), member_(first), pass_(std::move(pass)) {}

  net::Task<Result<LeaseId>> grant(std::chrono::seconds time_to_live);
  // False if the lease has run out.
  net::Task<Result<bool>> keep_alive(LeaseId lease);
  // Makes a key that lasts as long as the lease. False if it exists.
  net::Task<Result<bool>> create(std::string key, std::string value, LeaseId lease);

  net::Task<Result<>> put(std::string key, std::string value);
  // Empty if there is no such key.
  net::Task<Result<std::string>> get(std::string key);

 private:
  template <typename Out>
  net::Task<Result<Out>> post(std::string path, const google::protobuf::Message& message);

  net::Scope& scope_;
  std::vector<std::string> urls_;
  size_t member_;
  std::string pass_;
};

}  // namespace kestrel::cluster::etcd
