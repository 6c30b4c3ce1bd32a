#pragma once

#include <map>

#include "cluster/etcd/etcd.pb.h"
#include "net/json.h"
#include "net/router.h"

namespace kestrel::cluster {

// As much of etcd as a controller uses, for a simulated machine. It forgets everything when it is killed.
class FakeEtcd {
 public:
  FakeEtcd(net::Loop& loop, net::Router& router) : loop_(loop) {
    serve<etcd::Lease>(router, "/v3/lease/grant", [this](etcd::Lease lease) {
      lease.set_id(loop_.now().time_since_epoch().count() + std::ssize(expiries_));
      expiries_[lease.id()] = loop_.now() + kLease;
      return lease;
    });
    serve<etcd::Lease>(router, "/v3/lease/keepalive", [this](const etcd::Lease& lease) {
      etcd::KeepAliveResponse response;
      if (expiries_[lease.id()] < loop_.now()) return response;
      expiries_[lease.id()] = loop_.now() + kLease;
      response.mutable_result()->set_ttl(kLease.count());
      return response;
    });
    serve<etcd::TxnRequest>(router, "/v3/kv/txn", [this](const etcd::TxnRequest& txn) {
      const etcd::KeyValue& pair = txn.success(0).request_put();
      etcd::TxnResponse response;
      response.set_succeeded(keys_.emplace(pair.key(), pair).second);
      return response;
    });
    serve<etcd::KeyValue>(router, "/v3/kv/put", [this](const etcd::KeyValue& pair) {
      keys_[pair.key()] = pair;
      return etcd::TxnResponse{};
    });
    serve<etcd::KeyValue>(router, "/v3/kv/range", [this](const etcd::KeyValue& pair) {
      etcd::RangeResponse response;
      if (keys_.contains(pair.key())) *response.add_kvs() = keys_[pair.key()];
      return response;
    });
  }

 private:
  static constexpr std::chrono::seconds kLease{2};

  template <typename In, typename F>
  void serve(net::Router& router, std::string_view path, F answer) {
    router.handle("POST", path, net::Access::kNode, [this, answer](const net::ExchangePtr& exchange) {
      std::erase_if(keys_, [&](const auto& entry) {
        return entry.second.lease() != 0 && expiries_[entry.second.lease()] < loop_.now();
      });
      In request;
      value_or_fail(net::from_json(exchange->request().body, request));
      exchange->respond(net::make_response(200, net::kJsonType, net::to_json(answer(request))));
    });
  }

  net::Loop& loop_;
  std::map<int64_t, Instant> expiries_;
  std::map<std::string, etcd::KeyValue> keys_;
};

}  // namespace kestrel::cluster
