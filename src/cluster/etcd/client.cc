#include "cluster/etcd/client.h"

#include "cluster/etcd/pass.h"
#include "net/json.h"

namespace kestrel::cluster::etcd {
namespace {

constexpr Duration kTimeout = 700ms;

Result<> decode(const Result<net::Response>& response, google::protobuf::Message& message) {
  if (!response) return error_of(response);
  if (response->status != 200) return tl::unexpected{net::error_in(*response)};
  return net::from_json(response->body, message, net::UnknownFields::kSkip);
}

KeyValue key_value(std::string key, std::string value) {
  KeyValue pair;
  pair.set_key(std::move(key));
  pair.set_value(std::move(value));
  return pair;
}

}  // namespace

template <typename Out>
net::Task<Result<Out>> Client::post(std::string path, const google::protobuf::Message& message) {
  const net::Future<Result<net::Response>> answered;
  net::Request request{.target = std::move(path), .body = net::to_json(message), .anonymous = true};
  if (!pass_.empty()) request.headers.add(kPassHeader, pass_);
  scope_.loop().send(urls_[member_ % urls_.size()], std::move(request), kTimeout, net::Lane::kQuick,
                     scope_.guard([answered](Result<net::Response> got) { answered.set(std::move(got)); }));
  const Result<net::Response> response = co_await answered;
  Out out;
  const Result<> decoded = decode(response, out);
  if (decoded) co_return out;
  ++member_;
  co_return error_of(decoded);
}

net::Task<Result<LeaseId>> Client::grant(std::chrono::seconds time_to_live) {
  Lease request;
  request.set_ttl(time_to_live.count());
  const Result<Lease> lease = co_await post<Lease>("/v3/lease/grant", request);
  co_return lease.map(&Lease::id);
}

net::Task<Result<bool>> Client::keep_alive(LeaseId lease) {
  Lease request;
  request.set_id(lease);
  const Result<KeepAliveResponse> kept = co_await post<KeepAliveResponse>("/v3/lease/keepalive", request);
  co_return kept.map([](const KeepAliveResponse& response) { return response.result().ttl() > 0; });
}

net::Task<Result<bool>> Client::create(std::string key, std::string value, LeaseId lease) {
  TxnRequest request;
  Compare& is_absent = *request.add_compare();
  is_absent.set_key(key);
  is_absent.set_target("CREATE");
  KeyValue& pair = *request.add_success()->mutable_request_put();
  pair = key_value(std::move(key), std::move(value));
  pair.set_lease(lease);
  const Result<TxnResponse> outcome = co_await post<TxnResponse>("/v3/kv/txn", request);
  co_return outcome.map(&TxnResponse::succeeded);
}

net::Task<Result<>> Client::put(std::string key, std::string value) {
  const KeyValue request = key_value(std::move(key), std::move(value));
  const Result<TxnResponse> outcome = co_await post<TxnResponse>("/v3/kv/put", request);
  co_return outcome.map([](const TxnResponse&) {});
}

net::Task<Result<std::string>> Client::get(std::string key) {
  const KeyValue request = key_value(std::move(key), "");
  const Result<RangeResponse> range = co_await post<RangeResponse>("/v3/kv/range", request);
  co_return range.map(
      [](const RangeResponse& found) { return found.kvs().empty() ? std::string{} : found.kvs(0).value(); });
}

}  // namespace kestrel::cluster::etcd
