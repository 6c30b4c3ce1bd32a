#include "simulation/world/machine.h"

#include "simulation/world/world.h"

namespace kestrel::simulation {
namespace {

constexpr int64_t kCalendarStartMs = 1'800'000'000'000;

Duration share_of(Duration whole, double share) { return std::chrono::floor<Duration>(whole * share); }

}  // namespace

void Machine::start() {
  if (std::exchange(up_, true)) return;
  has_power_ = true;
  set_to_ = Instant{world_.between(1s, 1000s)};
  set_at_ = world_.now();
  program_ = boot_(*this);
}

void Machine::kill() {
  if (!std::exchange(up_, false)) return;
  paused_ = false;
  ++life_;
  program_.reset();
  router_ = {};
  std::exchange(timers_, {});
  std::exchange(held_while_paused_, {});
}

void Machine::cut_power() {
  has_power_ = false;
  ++power_cuts_;
  kill();
}

void Machine::resume() {
  paused_ = false;
  while (!held_while_paused_.empty()) {
    const Callback<void()> work = std::move(held_while_paused_.front());
    held_while_paused_.pop_front();
    work();
  }
}

void Machine::run(uint64_t life, Callback<void()> work) {
  if (!up_ || life != life_) return;
  paused_ ? held_while_paused_.push_back(std::move(work)) : work();
}

void Machine::set_drift(double drift) {
  set_to_ = now();
  set_at_ = world_.now();
  drift_ = drift;
}

void Machine::leap_boot_clock(Duration leap) {
  set_to_ += leap;
  for (const auto& [timer, work] : timers_) schedule(timer);
}

Instant Machine::now() const {
  const Duration elapsed = world_.now() - set_at_;
  return set_to_ + elapsed + share_of(elapsed, drift_);
}

// Rounded up, so that no timer is early.
Instant Machine::true_time_of(Instant local) const {
  const Duration shown = local - set_to_;
  return set_at_ + (shown - share_of(shown, drift_ / (1 + drift_)));
}

int64_t Machine::unix_ms() const {
  return kCalendarStartMs + to_ms(world_.now().time_since_epoch() + calendar_offset_);
}

void Machine::post(Callback<void()> work) { run_after({}, std::move(work)); }

net::TimerId Machine::at(Instant due, Callback<void()> work) {
  const net::TimerId id{due, ++timer_count_};
  if (!up_) return id;
  timers_.emplace(id, std::move(work));
  schedule(id);
  return id;
}

void Machine::schedule(net::TimerId id) {
  run_after(true_time_of(id.due) - world_.now(), [this, id] {
    if (const auto timer = timers_.extract(id)) timer.mapped()();
  });
}

void Machine::send(std::string_view url, net::Request request, Duration timeout, net::Lane,
                   Callback<void(Result<net::Response>)> done) {
  if (!up_) return;
  // Whichever of the answer and the timer comes first takes the callback.
  const auto waiting = std::make_shared<decltype(done)>(std::move(done));
  const auto finish = [waiting](Result<net::Response> result) {
    if (const auto callback = std::exchange(*waiting, nullptr)) callback(std::move(result));
  };
  const net::TimerId timer = after(timeout, [finish, peer = std::string{url}] {
    finish(error(Code::kDeadlineExceeded, "{} did not answer in time", peer));
  });
  if (cluster_ != 0) request.headers.add(net::kClusterHeader, std::to_string(cluster_));
  request.headers.add("Connect-Timeout-Ms", std::to_string(std::max<int64_t>(to_ms(timeout), 1)));
  world_.network().call(*this, url, std::move(request),
                        [this, life = life_, timer, finish](Result<net::Response> result) {
                          run(life, [this, timer, finish, result = std::move(result)]() mutable {
                            cancel(timer);
                            finish(std::move(result));
                          });
                        });
}

void Machine::run_after(Duration delay, Callback<void()> work) {
  if (!up_) return;
  world_.after(delay, [this, life = life_, work = std::move(work)]() mutable { run(life, std::move(work)); });
}

}  // namespace kestrel::simulation
