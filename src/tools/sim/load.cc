#include "tools/sim/load.h"

#include <algorithm>
#include <cmath>
#include <future>
#include <numeric>
#include <thread>
#include <variant>

#include "base/priority.h"

namespace kestrel::sim {
namespace {

constexpr Duration kTolerableLateness = 5ms;
// Waking for each call would cost more than the call. The wait counts in its time.
constexpr Duration kShortestSleep = 100us;
// A busy thread with no matching calls is not woken by replies either, as each wake-up costs it and the node as much as
// a call. It sends and reads once in this time, which counts in its calls' times.
constexpr Duration kNap = 200us;
// Replies must be read too, however far behind the schedule is.
constexpr Duration kLongestSending = 250us;
constexpr Duration kTooLateToSend = 1s;
// Trips are cheaper to draw in bulk, but a move of the hot spot must show at once and the loop must not stall.
constexpr Duration kDrawAhead = 20ms;
constexpr double kMostTripsAhead = 32;

constexpr Duration kTick = 2s;
using Size = std::pair<int, int>;
constexpr std::array<Size, 4> kDispatchSizes{{{25, 25}, {100, 100}, {500, 200}, {1, 2000}}};
// Each has the same share of a tick's pairs.
constexpr std::array<Size, 3> kMatrixSizes{{{25, 25}, {100, 100}, {500, 200}}};

Error too_late() { return {Code::kAborted, "not sent, as this tool was a second behind"}; }

}  // namespace

// One thread's share of the requests that come at random. All but the constructor runs on its caller's loop.
class Load::Arrivals {
 public:
  // `rates` count calls, of which each request has `batch`.
  Arrivals(Load& load, Caller& caller, const std::array<double, kStreams>& rates, unsigned batch, Random random)
      : load_(load), caller_(caller), batch_(batch), random_(random) {
    std::partial_sum(rates.begin(), rates.end(), rates_up_to_.begin());
  }

  void start(bool naps) {
    naps_ = naps;
    caller_.loop().post([this] {
      next_due_ = BootClock::now();
      if (rates_up_to_.back() > 0) call_what_is_due();
    });
  }

  void keep_one_in_flight() {
    if (!load_.stopping_) call_any(BootClock::now(), [this] { keep_one_in_flight(); });
  }

 private:
  void call_what_is_due() {
    if (load_.stopping_) return;
    const Instant woke = BootClock::now();
    for (Instant now = woke; next_due_ <= woke && now < woke + kLongestSending; now = BootClock::now()) {
      load_.meter_.lateness().add(now - next_due_);
      now - next_due_ < kTooLateToSend ? call_any(next_due_)
                                       : load_.results_.gauge(any_stream()).add_failure(too_late(), batch_);
      next_due_ += from_seconds(-std::log(1 - random_.uniform()) * batch_ / calls_per_second());
    }
    net::Loop& loop = caller_.loop();
    const auto again = [this] { call_what_is_due(); };
    if (next_due_ <= woke) return loop.post(again);
    if (!naps_ || next_due_ > woke + kNap) {
      loop.at(std::max(next_due_, woke + kShortestSleep), again);
      return;
    }
    loop.post([&loop, again, until = woke + kNap] {
      loop.flush();
      std::this_thread::sleep_for(until - BootClock::now());
      loop.post(again);
    });
  }

  Stream any_stream() {
    const double drawn = random_.uniform() * rates_up_to_.back();
    return static_cast<Stream>(std::ranges::upper_bound(rates_up_to_, drawn) - rates_up_to_.begin());
  }

  void call_any(Instant due, std::function<void()> then = {}) {
    const Stream stream = any_stream();
    if (Platform* const platform = load_.options_.platform;
        stream == kMatching && platform != nullptr && platform->is_shard()) {
      if (const std::optional<Coordinate> pickup = platform->pickup_if_own(random_))
        caller_.call(stream, platform->matching_call(*pickup, random_), due);
      return;
    }
    if (batch_ > 1) return caller_.call(stream, next_batch(stream), due, std::move(then));
    if (stream == kRoute) return caller_.call(stream, next_trip().route(), due, std::move(then));
    caller_.call(stream, next_matrix(stream), due, std::move(then));
  }

  v1::BatchRequest next_batch(Stream stream) {
    v1::BatchRequest batch;
    for (unsigned call = 0; call < batch_; ++call) {
      if (stream == kRoute) {
        *batch.add_calls()->mutable_route() = next_trip().route();
      } else {
        *batch.add_calls()->mutable_matrix() = next_matrix(stream);
      }
    }
    return batch;
  }

  v1::MatrixRequest next_matrix(Stream stream) {
    return stream == kMatching ? load_.matching_.draw(random_) : next_trip().travel_time();
  }

  Trip next_trip() {
    if (trips_.empty()) {
      const double soon = load_.options_.in_flight > 0 ? kMostTripsAhead : calls_per_second() * to_seconds(kDrawAhead);
      trips_ = load_.demand_.trips(static_cast<size_t>(std::clamp(soon, 1.0, kMostTripsAhead)), random_);
    }
    const Trip trip = trips_.back();
    trips_.pop_back();
    return trip;
  }

  double calls_per_second() const { return rates_up_to_.back() * load_.factor_; }

  Load& load_;
  Caller& caller_;
  std::array<double, kStreams> rates_up_to_{};
  unsigned batch_;
  bool naps_ = false;
  Random random_;
  std::vector<Trip> trips_;
  Instant next_due_;
};

// One thread's share of the calls that are due together, at each tick. They are drawn in the second before it. All but
// the constructor runs on its caller's loop.
class Load::Ticks {
 public:
  Ticks(Load& load, Caller& caller, double share, bool sends_dispatch, Instant start, Random random)
      : load_(load), caller_(caller), share_(share), sends_dispatch_(sends_dispatch), due_(start), random_(random) {
    caller_.loop().post([this] { await_next(); });
  }

 private:
  struct Drawn {
    Stream stream;
    std::variant<v1::MatrixRequest, v1::BatchRequest> request;
  };

  void await_next() {
    due_ += kTick;
    caller_.loop().at(due_ - kTick / 2, [this] {
      const int calls = calls_at(load_.options_.rates.burst_matching, owed_calls_);
      undrawn_ = load_.matching_.plan_burst(calls, load_.options_.bulk_batch, random_);
      draw_burst();
    });
  }

  // How many calls this tick has of a kind, of which a fraction may be owed from earlier ones.
  int calls_at(double per_second, double& owed) const {
    double whole = 0;
    owed = std::modf(owed + per_second * share_ * load_.factor_ * to_seconds(kTick), &whole);
    return static_cast<int>(whole);
  }

  // A request at a time, as the thread's other calls would else be late, and come in a burst of their own.
  void draw_burst() {
    if (load_.stopping_) return;
    if (undrawn_.empty()) {
      draw_matrices();
      caller_.loop().at(due_, [this] { send_some(); });
      return;
    }
    const MatchingCalls::Group& group = undrawn_.back();
    if (load_.options_.bulk_batch == 1) {
      drawn_.push_back({kBurst, load_.matching_.draw(group, 0, random_)});
    } else {
      v1::BatchRequest batch;
      for (size_t call = 0; call < group.calls; ++call)
        *batch.add_calls()->mutable_matrix() = load_.matching_.draw(group, call, random_);
      drawn_.push_back({kBurst, std::move(batch)});
    }
    undrawn_.pop_back();
    caller_.loop().post([this] { draw_burst(); });
  }

  void draw_matrices() {
    const auto draw = [this](Size size) {
      drawn_.push_back({kDispatch, load_.demand_.dispatch(size.first, size.second, random_)});
    };
    if (sends_dispatch_) std::ranges::for_each(kDispatchSizes, draw);
    for (size_t kind = 0; kind < kMatrixSizes.size(); ++kind) {
      const Size size = kMatrixSizes[kind];
      const double per_second = load_.options_.rates.matrix_pairs / kMatrixSizes.size() / size.first / size.second;
      for (int left = calls_at(per_second, owed_matrices_[kind]); left > 0; --left) draw(size);
    }
  }

  void send_some() {
    if (load_.stopping_) return;
    for (const Instant end = BootClock::now() + kLongestSending; !drawn_.empty() && BootClock::now() < end;
         drawn_.pop_front()) {
      Drawn& next = drawn_.front();
      std::visit([&](auto& request) { caller_.call(next.stream, std::move(request), due_); }, next.request);
    }
    drawn_.empty() ? await_next() : caller_.loop().post([this] { send_some(); });
  }

  Load& load_;
  Caller& caller_;
  const double share_;
  const bool sends_dispatch_;
  Instant due_;
  Random random_;
  double owed_calls_ = random_.uniform();
  std::array<double, kMatrixSizes.size()> owed_matrices_{random_.uniform(), random_.uniform(), random_.uniform()};
  std::vector<MatchingCalls::Group> undrawn_;
  std::deque<Drawn> drawn_;
};

Load::Load(const Demand& demand, std::unique_ptr<Service> service, const LoadOptions& options)
    : demand_(demand),
      options_(options),
      matching_(demand, options.platform, options.with_distances),
      meter_(kTolerableLateness),
      results_(meter_, options.record, options.recorded_per_second / 3, options.phases),
      service_(std::move(service)) {
  service_->count_in(meter_);
  matching_.fetch_hints(*service_, options.hinted_calls, options.seed);
  matching_.fetch_trails(*service_, options.calls_with_trails, options.seed);
  if (options.platform != nullptr) meter_.add_to_reports(std::bind_front(&Platform::add_to, options.platform));
  meter_.start();
  const unsigned for_bulk = std::min(options.bulk_threads, service_->threads() - 1);
  const unsigned for_matching = std::min(options.matching_threads, service_->threads() - 1 - for_bulk);
  const bool is_apart = for_matching > 0;
  Rates others = options.rates;
  const Rates matching{is_apart ? std::exchange(others.matching, 0) : 0, 0, 0};
  const std::vector<Caller*> usual = add_callers(service_->threads() - for_bulk - for_matching, is_apart);
  start_single_calls(usual, others, is_apart);
  start_single_calls(add_callers(for_matching, false), matching, false);
  start_bulk_calls(for_bulk > 0 ? add_callers(for_bulk, true) : std::vector{usual.front()});
}

std::vector<Caller*> Load::add_callers(unsigned count, bool give_way) {
  std::vector<Caller*> added(count);
  for (Caller*& caller : added) {
    caller = &callers_.emplace_back(*service_, callers_.size(), count, results_, options_.metric);
    // A lower priority would starve the others, where the tool shares its cores.
    if (!give_way) caller->loop().post([] { ask_for_slice(Slice::kShortest); });
  }
  return added;
}

void Load::start_single_calls(std::span<Caller* const> callers, const Rates& rates, bool nap) {
  const Rates each = rates.times(1.0 / std::max<double>(callers.size(), 1));
  const std::array<double, kStreams> by_stream{each.matching, each.travel_times, each.routes};
  for (size_t first_slot = 0; Caller * caller : callers) {
    Arrivals& arrivals =
        *arrivals_.emplace_back(std::make_unique<Arrivals>(*this, *caller, by_stream, options_.batch, next_random()));
    if (options_.in_flight == 0) arrivals.start(nap);
    for (size_t slot = first_slot++; slot < options_.in_flight; slot += callers.size())
      caller->loop().post([&arrivals] { arrivals.keep_one_in_flight(); });
  }
}

void Load::start_bulk_calls(std::span<Caller* const> callers) {
  const Instant start = BootClock::now();
  const double share = 1.0 / static_cast<double>(callers.size());
  std::array<double, kStreams> rates{};
  rates[kBatchedTrip] = options_.rates.batched_trips * share;
  for (Caller* caller : callers) {
    arrivals_.push_back(std::make_unique<Arrivals>(*this, *caller, rates, options_.bulk_batch, next_random()));
    arrivals_.back()->start(false);
    const bool sends_dispatch = options_.dispatch && caller == callers.front();
    ticks_.push_back(std::make_unique<Ticks>(*this, *caller, share, sends_dispatch, start, next_random()));
  }
}

Load::~Load() { finish(); }

void Load::finish() {
  stopping_ = true;
  for (const Caller& caller : callers_) {
    // Once the loop has run this, it starts no more calls. Those in flight all have deadlines.
    const auto noticed = std::make_shared<std::promise<void>>();
    caller.loop().post([noticed] { noticed->set_value(); });
    noticed->get_future().wait();
    while (!caller.idle()) std::this_thread::sleep_for(1ms);
  }
  results_.wait_for_record();
}

}  // namespace kestrel::sim
