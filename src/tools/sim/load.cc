#include "tools/sim/load.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <future>
#include <thread>

#include "base/priority.h"
#include "client/error_details.h"
#include "net/loop.h"

namespace kestrel::sim {
namespace {

enum Stream { kMatching, kTravelTime, kRoute, kDispatch, kStreams };
constexpr std::array kStreamNames{"matching", "travel time", "route", "dispatch"};

constexpr Duration kTolerableLateness = 5ms;
// Waking for each call would cost more than the call. The wait counts in its time.
constexpr Duration kShortestSleep = 100us;
// Replies must be read too, however far behind the schedule is.
constexpr int kMostCallsInARow = 32;
constexpr Duration kTooLateToSend = 1s;
// Trips are cheaper to draw in bulk, but a move of the hot spot must show at once and the loop must not stall.
constexpr Duration kDrawAhead = 20ms;
constexpr double kMostTripsAhead = 32;

constexpr Duration kDispatchPeriod = 2s;
constexpr std::array<std::pair<int, int>, 4> kDispatchSizes{{{25, 25}, {100, 100}, {500, 200}, {1, 2000}}};
// Checking a matrix takes a search for each point of its shorter side.
constexpr int kMostRecordedPairs = 2000;
constexpr size_t kMostUnrecorded = 10'000;

int pairs_in(const v1::MatrixRequest& request) { return request.sources_size() * request.targets_size(); }
int pairs_in(const v1::RouteRequest& /*request*/) { return 1; }

// That no road joins two points is an answer.
template <typename Response>
bool is_answer(const Result<Response>& reply) {
  return reply || (std::is_same_v<Response, v1::RouteResponse> && reply.error().code == Code::kNotFound);
}

pb::RecordLine line_of(const v1::MatrixRequest& request, const Result<v1::MatrixResponse>& reply,
                       SnapshotId /*newest*/) {
  pb::RecordLine line;
  *line.mutable_matrix()->mutable_request() = request;
  *line.mutable_matrix()->mutable_answer() = *reply;
  return line;
}

pb::RecordLine line_of(const v1::RouteRequest& request, const Result<v1::RouteResponse>& reply, SnapshotId newest) {
  pb::RecordLine line;
  *line.mutable_route()->mutable_request() = request;
  if (reply) *line.mutable_route()->mutable_answer() = *reply;
  if (!reply) line.mutable_route()->set_nearby_snapshot(client::snapshot_id_of(reply).value_or(newest));
  return line;
}

}  // namespace

// One thread's share of the load. Everything but the constructor and idle() runs on that thread's loop.
class Load::Caller {
 public:
  Caller(Load& load, unsigned thread, const std::array<Gauge*, kStreams>& gauges)
      : load_(load),
        options_(load.options_),
        service_(*load.service_),
        thread_(thread),
        threads_(service_.threads()),
        loop_(service_.loop(thread)),
        gauges_(gauges),
        random_(options_.seed, thread) {
    loop_.post([this] { start(); });
  }

  bool idle() const { return in_flight_ == 0; }

 private:
  void start() {
    ask_for_slice(Slice::kShortest);
    next_due_ = BootClock::now();
    for (unsigned slot = thread_; slot < options_.in_flight; slot += threads_) call_any(next_due_);
    if (options_.in_flight == 0 && options_.rates.total() > 0) call_what_is_due();
    if (options_.dispatch && thread_ == 0) dispatch(BootClock::now());
  }

  void call_what_is_due() {
    if (load_.stopping_) return;
    const Instant woke = BootClock::now();
    for (int calls = 0; calls < kMostCallsInARow && next_due_ <= woke; ++calls) {
      const Duration lateness = BootClock::now() - next_due_;
      load_.meter_.lateness().add(lateness);
      if (lateness < kTooLateToSend) {
        call_any(next_due_);
      } else {
        gauges_[any_stream()]->add_failure({Code::kAborted, "not sent, as this tool was a second behind"});
      }
      next_due_ += from_seconds(-std::log(1 - random_.uniform()) / calls_per_second());
    }
    loop_.at(next_due_ <= woke ? woke : std::max(next_due_, woke + kShortestSleep), [this] { call_what_is_due(); });
  }

  void dispatch(Instant last) {
    const Instant due = last + kDispatchPeriod;
    loop_.at(due, [this, due] {
      if (load_.stopping_) return;
      for (const auto& [drivers, pickups] : kDispatchSizes) {
        call(kDispatch, load_.demand_.dispatch(drivers, pickups, random_), due);
      }
      dispatch(due);
    });
  }

  Stream any_stream() {
    const Rates& rates = options_.rates;
    const double drawn = random_.uniform(0, rates.total());
    return drawn < rates.matching ? kMatching : drawn < rates.matching + rates.travel_times ? kTravelTime : kRoute;
  }

  void call_any(Instant due) {
    const Stream stream = any_stream();
    if (stream == kMatching) call(stream, next_matching(), due);
    if (stream == kTravelTime) call(stream, next_trip().travel_time(), due);
    if (stream == kRoute) call(stream, next_trip().route(), due);
  }

  v1::MatrixRequest next_matching() {
    v1::MatrixRequest request = load_.demand_.matching(random_);
    request.set_with_distances(options_.with_distances);
    return request;
  }

  Trip next_trip() {
    if (trips_.empty()) {
      const double soon = options_.in_flight > 0 ? kMostTripsAhead : calls_per_second() * to_seconds(kDrawAhead);
      trips_ = load_.demand_.trips(static_cast<size_t>(std::clamp(soon, 1.0, kMostTripsAhead)), random_);
    }
    const Trip trip = trips_.back();
    trips_.pop_back();
    return trip;
  }

  double calls_per_second() const { return options_.rates.total() * load_.factor_ / threads_; }

  template <typename Request>
  void call(Stream stream, Request request, Instant due) {
    const int pairs = pairs_in(request);
    std::shared_ptr<const Request> recorded;
    if (pairs <= kMostRecordedPairs && takes_sample(stream, due)) {
      request.set_with_positions(true);
      recorded = std::make_shared<const Request>(request);
    }
    ++in_flight_;
    using Response =
        std::conditional_t<std::is_same_v<Request, v1::RouteRequest>, v1::RouteResponse, v1::MatrixResponse>;
    Service::Done<Response> done = [this, stream, due, pairs, recorded](const Result<Response>& reply) {
      if (is_answer(reply)) {
        gauges_[stream]->add(BootClock::now() - due);
        load_.meter_.count_items(pairs);
        if (recorded) load_.record(line_of(*recorded, reply, service_.snapshot(thread_)));
      } else {
        gauges_[stream]->add_failure(reply.error());
      }
      if (options_.in_flight > 0 && stream != kDispatch && !load_.stopping_) call_any(BootClock::now());
      --in_flight_;
    };
    service_.call(thread_, std::move(request), std::move(done));
  }

  bool takes_sample(Stream stream, Instant now) {
    if (options_.record == nullptr || now < next_sample_[stream]) return false;
    const Duration period = stream == kDispatch ? 10s : from_seconds(3 * threads_ / options_.recorded_per_second);
    next_sample_[stream] = std::max(next_sample_[stream], now - period) + period;
    return true;
  }

  Load& load_;
  const LoadOptions& options_;
  Service& service_;
  unsigned thread_;
  unsigned threads_;
  net::Loop& loop_;
  std::array<Gauge*, kStreams> gauges_;
  Random random_;
  std::vector<Trip> trips_;
  Instant next_due_;
  std::array<Instant, kStreams> next_sample_{};
  std::atomic<size_t> in_flight_ = 0;
};

Load::Load(const Demand& demand, std::unique_ptr<Service> service, const LoadOptions& options)
    : demand_(demand), options_(options), meter_(kTolerableLateness), service_(std::move(service)) {
  std::array<Gauge*, kStreams> gauges{};
  for (size_t stream = 0; stream < kStreams; ++stream) gauges[stream] = &meter_.add_gauge(kStreamNames[stream]);
  service_->count_in(meter_);
  meter_.start();
  for (unsigned thread = 0; thread < service_->threads(); ++thread) {
    callers_.push_back(std::make_unique<Caller>(*this, thread, gauges));
  }
}

Load::~Load() { finish(); }

void Load::finish() {
  stopping_ = true;
  for (unsigned thread = 0; thread < callers_.size(); ++thread) {
    // Once the loop has run this, it starts no more calls. Those in flight all have deadlines.
    const auto noticed = std::make_shared<std::promise<void>>();
    service_->loop(thread).post([noticed] { noticed->set_value(); });
    noticed->get_future().wait();
    while (!callers_[thread]->idle()) std::this_thread::sleep_for(1ms);
  }
  recorder_.run([] {});
}

void Load::record(pb::RecordLine line) {
  if (++unrecorded_ > kMostUnrecorded) recorder_.run([] {});
  recorder_.loop().post([this, line = std::move(line)] {
    options_.record->write(line);
    --unrecorded_;
  });
}

}  // namespace kestrel::sim
