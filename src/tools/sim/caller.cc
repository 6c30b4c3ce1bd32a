#include "tools/sim/caller.h"

#include "client/batches.h"
#include "client/error_details.h"

namespace kestrel::sim {
namespace {

constexpr std::array<const char*, kStreams> kStreamNames{"matching", "travel time", "route",
                                                         "dispatch", "burst",       "batched trip"};
// Checking a matrix takes a search for each point of its shorter side.
constexpr int kMostRecordedPairs = 2000;
constexpr size_t kMostUnrecorded = 10'000;
// The phases are logged of one request in so many of each stream.
constexpr std::array<uint64_t, kStreams> kPhasesEvery{50, 1000, 1000, 5, 5, 100};

int pairs_in(const v1::MatrixRequest& request) { return request.sources_size() * request.targets_size(); }
int pairs_in(const v1::RouteRequest& /*request*/) { return 1; }

void write(const v1::MatrixRequest& request, pb::RecordLine& line) {
  *line.mutable_matrix()->mutable_request() = request;
}
void write(const v1::RouteRequest& request, pb::RecordLine& line) {
  *line.mutable_route()->mutable_request() = request;
}

}  // namespace

Results::Results(Meter& meter, RecordWriter* record, double recorded_per_second, PhaseLog* phases)
    : meter_(meter), record_(record), phases_(phases) {
  for (size_t stream = 0; stream < kStreams; ++stream) gauges_[stream] = &meter.add_gauge(kStreamNames[stream]);
  if (record != nullptr) sampling_period_ = from_seconds(1 / recorded_per_second);
}

void Results::record(pb::RecordLine line) {
  if (++unrecorded_ > kMostUnrecorded) wait_for_record();
  recorder_.loop().post([this, line = std::move(line)] {
    record_->write(line);
    --unrecorded_;
  });
}

struct Caller::Sent {
  Stream stream = kMatching;
  Instant due;
  int calls = 0;
  int pairs = 0;
  // By their calls' indexes. They lack their answers.
  std::vector<std::pair<int, pb::RecordLine>> samples;
};

template <typename Request>
void Caller::call(Stream stream, Request request, Instant due, std::function<void()> then) {
  Sent sent{stream, due};
  if constexpr (std::is_same_v<Request, v1::BatchRequest>) {
    // So that any place in a batch may be sampled.
    const int first = static_cast<int>(due.time_since_epoch().count() % request.calls_size());
    for (int step = 0; step < request.calls_size(); ++step) {
      const int index = (first + step) % request.calls_size();
      v1::BatchCall& one = *request.mutable_calls(index);
      one.has_route() ? note(sent, index, *one.mutable_route()) : note(sent, index, *one.mutable_matrix());
    }
  } else {
    note(sent, 0, request);
  }
  time_phases(stream, due);
  ++in_flight_;
  service_.call(thread_, std::move(request), [this, sent = std::move(sent), then = std::move(then)](const auto& reply) {
    count(sent, reply);
    if (then) then();
    --in_flight_;
  });
}

void Caller::time_phases(Stream stream, Instant due) {
  PhaseLog* const log = results_.phases();
  if (log == nullptr || calls_[stream]++ % kPhasesEvery[stream] != 0) return;
  service_.time_next_call(thread_, [=, begun = BootClock::now()](const Phases& phases) {
    log->add(kStreamNames[stream], due, begun, phases);
  });
}

void Caller::note(Sent& sent, int index, auto& request) {
  for (const std::string& kind : metric_.avoid) request.add_avoid(kind);
  request.set_depart_unix_ms(metric_.depart_unix_ms);
  ++sent.calls;
  sent.pairs += pairs_in(request);
  if (pairs_in(request) > kMostRecordedPairs || !takes_sample(sent.stream, sent.due)) return;
  request.set_with_positions(true);
  write(request, sent.samples.emplace_back(index, pb::RecordLine{}).second);
}

bool Caller::takes_sample(Stream stream, Instant now) {
  const std::optional<Duration> usual = results_.sampling_period();
  if (!usual || now < next_sample_[stream]) return false;
  const Duration period = (stream == kDispatch ? 10s : *usual) * peers_;
  next_sample_[stream] = std::max(next_sample_[stream], now - period) + period;
  return true;
}

template <typename Response>
void Caller::count(const Sent& sent, const Result<Response>& reply) {
  // That no road joins two points is an answer.
  if (!reply && !(std::is_same_v<Response, v1::RouteResponse> && reply.error().code == Code::kNotFound))
    return results_.gauge(sent.stream).add_failure(reply.error());
  results_.gauge(sent.stream).add(BootClock::now() - sent.due);
  results_.meter().count_items(sent.pairs);
  if (reply) count_age(sent.stream, reply->snapshot());
  if (sent.samples.empty()) return;
  v1::BatchResult result;
  client::set_result(Result<Response>{reply}, result);
  record(sent.samples.front().second, result);
}

void Caller::count(const Sent& sent, const Result<v1::BatchResponse>& reply) {
  Gauge& gauge = results_.gauge(sent.stream);
  if (!reply) return gauge.add_failure(reply.error(), sent.calls);
  const auto is_astray = [&](const v1::BatchResult& result) {
    const v1::Snapshot& cited = result.has_route() ? result.route().snapshot() : result.matrix().snapshot();
    return !result.has_error() && cited.id() != reply->snapshot_id();
  };
  if (reply->results_size() != sent.calls || std::any_of(reply->results().begin(), reply->results().end(), is_astray))
    return gauge.add_failure({Code::kInternal, "a batch lacks results, or has several snapshots"}, sent.calls);

  const auto has_failed = [](const v1::BatchResult& result) {
    return result.has_error() && result.error().code() != code_name(Code::kNotFound);
  };
  int answered = 0;
  for (const v1::BatchResult& result : reply->results()) {
    if (has_failed(result)) gauge.add_failure(client::error_in(result.error()));
    answered += has_failed(result) ? 0 : 1;
    if (result.has_matrix()) count_age(sent.stream, result.matrix().snapshot());
  }
  gauge.add(BootClock::now() - sent.due, answered);
  results_.meter().count_items(int64_t{sent.pairs} * answered / sent.calls);
  for (const auto& [index, line] : sent.samples) {
    if (!has_failed(reply->results(index))) record(line, reply->results(index));
  }
}

void Caller::count_age(Stream stream, const v1::Snapshot& cited) {
  if (stream == kMatching || stream == kBurst) results_.meter().count_age(cited.age_ms(), cited.degraded_reason());
}

void Caller::record(pb::RecordLine line, const v1::BatchResult& result) {
  if (result.has_matrix()) *line.mutable_matrix()->mutable_answer() = result.matrix();
  if (result.has_route()) *line.mutable_route()->mutable_answer() = result.route();
  if (result.has_error()) {
    const auto cited = client::detail_of<v1::Snapshot>(client::error_in(result.error()));
    line.mutable_route()->set_nearby_snapshot(cited ? cited->id() : service_.snapshot(thread_));
  }
  results_.record(std::move(line));
}

template void Caller::call(Stream, v1::MatrixRequest, Instant, std::function<void()>);
template void Caller::call(Stream, v1::RouteRequest, Instant, std::function<void()>);
template void Caller::call(Stream, v1::BatchRequest, Instant, std::function<void()>);

}  // namespace kestrel::sim
