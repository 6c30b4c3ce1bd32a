#include "client/gatherer.h"

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "client/batches.h"
#include "client/methods.h"

namespace kestrel::client {
namespace {

static_assert(Gatherer::kMostWork <= kMostQuickWork);
// As exact as a deadline is on the wire.
constexpr Duration kSameDeadline = 1ms;

// Requests are already encoded, and answers are decoded by their callers, so both are passed through as bytes.
void append_call(const net::Request& single, protozero::pbf_writer& batch) {
  protozero::pbf_writer call{batch, v1::BatchRequest::kCallsFieldNumber};
  call.add_message(single.target == kRoute.path ? v1::BatchCall::kRouteFieldNumber : v1::BatchCall::kMatrixFieldNumber,
                   single.body);
}

struct EncodedResult {
  bool is_error = false;
  protozero::data_view message;
};

// Empty if the reply is malformed.
std::vector<EncodedResult> results_in(const std::string& batch) try {
  std::vector<EncodedResult> results;
  results.reserve(Gatherer::kMostWork);
  constexpr auto kBytes = protozero::pbf_wire_type::length_delimited;
  for (protozero::pbf_reader reader{batch}; reader.next(v1::BatchResponse::kResultsFieldNumber, kBytes);) {
    protozero::pbf_reader result = reader.get_message();
    if (!result.next() || result.wire_type() != kBytes) return {};
    const bool is_error = result.tag() == v1::BatchResult::kErrorFieldNumber;
    results.push_back({is_error, result.get_view()});
  }
  return results;
} catch (const protozero::exception&) {
  return {};
}

Error decode_error(protozero::data_view message) {
  v1::CallError wire;
  wire.ParseFromArray(message.data(), static_cast<int>(message.size()));
  return error_in(wire);
}

}  // namespace

bool Gatherer::Group::takes(const Peer& to, const net::Request& request, const Effort& effort) const {
  return peer == &to && work + effort.work <= kMostWork && effort.is_urgent() == first.is_urgent() &&
         effort.floor == first.floor && std::chrono::abs(effort.deadline - first.deadline) <= kSameDeadline &&
         request.headers.text() == attempts.front().request.headers.text();
}

void Gatherer::send(Peer& peer, net::Request request, const Effort& effort, Done done) {
  if (groups_.empty()) scope_.post([this] { send_groups(); });
  // A burst makes many groups, of which only the last few can have room.
  constexpr ptrdiff_t kLookedAt = 64;
  const auto last = groups_.rbegin() + std::min(std::ssize(groups_), kLookedAt);
  const auto found =
      std::find_if(groups_.rbegin(), last, [&](const Group& open) { return open.takes(peer, request, effort); });
  Group& group = found != last ? *found : groups_.emplace_back(Group{&peer, effort});
  group.work += effort.work;
  group.attempts.push_back({std::move(request), effort.deadline, std::move(done)});
}

void Gatherer::send_groups() {
  for (Group& group : groups_) {
    if (group.attempts.size() > 1) {
      send_together(*group.peer, std::move(group.attempts));
    } else {
      for (Attempt& attempt : group.attempts) send_alone(*group.peer, std::move(attempt));
    }
  }
  groups_.clear();
  scope_.loop().flush();
}

void Gatherer::send_alone(const Peer& peer, Attempt attempt) {
  scope_.loop().send(peer.url, std::move(attempt.request), attempt.deadline - scope_.now(), net::Lane::kQuick,
                     std::move(attempt.done));
}

void Gatherer::send_together(Peer& peer, std::vector<Attempt> attempts) {
  net::Request batch{.target = std::string{kBatch.path}, .headers = attempts.front().request.headers};
  batch.headers.add(kGatheredHeader, "1");
  protozero::pbf_writer calls{batch.body};
  for (const Attempt& attempt : attempts) append_call(attempt.request, calls);
  const Duration timeout = std::ranges::max_element(attempts, {}, &Attempt::deadline)->deadline - scope_.now();
  scope_.loop().send(
      peer.url, std::move(batch), timeout, net::Lane::kQuick,
      scope_.guard([this, &peer, attempts = std::move(attempts)](const Result<net::Response>& reply) mutable {
        hand_out(peer, std::move(attempts), reply);
      }));
}

void Gatherer::hand_out(Peer& peer, std::vector<Attempt> attempts, const Result<net::Response>& reply) {
  // Each would have met the same silence or refusal.
  if (!reply || (reply->status != 200 && is_transient(net::error_in(*reply).code))) {
    for (const Attempt& attempt : attempts) attempt.done(reply);
    return;
  }
  const std::vector<EncodedResult> results =
      reply->status == 200 ? results_in(reply->body) : std::vector<EncodedResult>{};
  if (results.size() != attempts.size()) {
    for (Attempt& attempt : attempts) send_alone(peer, std::move(attempt));
    return;
  }
  for (size_t i = 0; i < results.size(); ++i) {
    if (!results[i].is_error) {
      attempts[i].done(net::Response{.headers = reply->headers, .body = results[i].message.to_string()});
    } else if (const Error failure = decode_error(results[i].message); failure.code != Code::kAborted) {
      attempts[i].done(net::error_response(failure));
    } else {
      send_alone(peer, std::move(attempts[i]));
    }
  }
}

}  // namespace kestrel::client
