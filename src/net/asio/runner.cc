#include "net/asio/runner.h"

#include <sys/epoll.h>
#include <sys/resource.h>

#include <array>
#include <boost/asio/executor_work_guard.hpp>
#include <thread>

#include "net/asio/asio_loop.h"

namespace kestrel::net {
namespace {

// One loop's work keeps the others of its thread waiting for this long, and for the callback that is running then.
constexpr Duration kLongestTurn = 250us;
// A poll that returns sooner has not slept.
constexpr Duration kLeastSleep = 20us;

// Asio cannot wait for several contexts, and keeps private the descriptor that shows when one has work. An explicit
// instantiation may name a private member.
using Reactor = asio::detail::epoll_reactor;
int descriptor_of(Reactor& reactor);
template <int Reactor::* kMember>
struct ReactorKey {
  friend int descriptor_of(Reactor& reactor) { return reactor.*kMember; }
};
template struct ReactorKey<&Reactor::epoll_fd_>;

int descriptor_of(AsioLoop& loop) { return descriptor_of(asio::use_service<Reactor>(loop.io())); }

Duration time_used_by_thread() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + std::chrono::nanoseconds{time.tv_nsec};
}

int64_t preemptions_of_thread() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

}  // namespace

Runner::~Runner() {
  if (poller_ >= 0) ::close(poller_);
}

void Runner::run() {
  const auto keep_running = asio::make_work_guard(own_.io());
  while (!own_.io().stopped()) {
    seats_.empty() ? run_alone() : run_with_guests();
    if (sharing_ != nullptr) review(BootClock::now());
  }
  let_all_go();
}

void Runner::share_with(std::span<AsioLoop* const> loops, ThreadSharing& sharing) {
  loops_ = loops;
  number_ = std::ranges::find(loops, &own_) - loops.begin();
  sharing_ = &sharing;
  poller_ = epoll_create1(EPOLL_CLOEXEC);
  start_window(BootClock::now());
}

void Runner::run_alone() {
  own_.mailbox()->claim_this_thread();
  if (!turn_start_) {
    if (own_.io().run_one() != 0 && own_napper_.naps()) turn_start_ = BootClock::now();
  } else if (own_.io().poll_one() == 0) {
    nap(*std::exchange(turn_start_, std::nullopt));
  }
}

void Runner::run_with_guests() {
  await_work();
  const Instant start = BootClock::now();
  Instant now = start;
  for (Seat& seat : seats_) {
    if (!seat.has_work) continue;
    give_turn(seat, now);
    if (seat.loop->io().stopped() || now - last_idle_ > ThreadSharing::kLongestRush) {
      sharing_->note_rush(number_, preemptions_of_thread() != preemptions_before_window_, now);
      return let_all_go();
    }
  }
  if (own_napper_.naps() && std::ranges::none_of(seats_, &Seat::has_work) && nap(start)) last_idle_ = BootClock::now();
}

void Runner::await_work() {
  const bool may_sleep = std::ranges::none_of(seats_, &Seat::has_work);
  const Instant before = BootClock::now();
  std::array<epoll_event, 32> events;
  const int count = epoll_wait(poller_, events.data(), events.size(), may_sleep ? -1 : 0);
  for (int i = 0; i < count; ++i) static_cast<Seat*>(events[i].data.ptr)->has_work = true;
  if (const Instant now = BootClock::now(); may_sleep && now - before >= kLeastSleep) last_idle_ = now;
}

void Runner::give_turn(Seat& seat, Instant& now) {
  seat.loop->mailbox()->claim_this_thread();
  for (const Instant end = now + kLongestTurn; seat.has_work && now < end; now = BootClock::now())
    seat.has_work = seat.loop->io().poll_one() != 0;
}

bool Runner::nap(Instant turn_start) {
  own_napper_.review(turn_start);
  const Duration left = turn_start + Napper::kPeriod - BootClock::now();
  std::this_thread::sleep_for(left);
  return left > 0s;
}

void Runner::review(Instant now) {
  if (now - window_start_ < ThreadSharing::kWindow) return;
  const double load = to_seconds(time_used_by_thread() - used_before_window_) / to_seconds(now - window_start_);
  if (load > ThreadSharing::kMostLoad && !seats_.empty()) remove_seat(std::prev(seats_.end()));
  if (seats_.size() == 1) let_all_go();
  if (const std::optional<size_t> host = sharing_->review(number_, load, now)) stay_with(*loops_[*host]);
  start_window(BootClock::now());
}

void Runner::start_window(Instant now) {
  window_start_ = now;
  used_before_window_ = time_used_by_thread();
  preemptions_before_window_ = preemptions_of_thread();
}

// Its guests find their own way to a host.
void Runner::stay_with(AsioLoop& host) {
  let_all_go();
  Seat seat{&own_};
  const std::future<void> stay = seat.stay.get_future();
  is_away_ = true;
  host.post([&host, seat = std::move(seat)]() mutable { host.runner().take_in(std::move(seat)); });
  stay.wait();
  is_away_ = false;
  napper_in_use_ = &own_napper_;
  turn_start_.reset();
  sharing_->note_return(number_, BootClock::now());
}

// A loop that has become a guest itself meanwhile is running on another thread, and turns the newcomer away.
void Runner::take_in(Seat guest) {
  if (is_away_ || sharing_ == nullptr || (seats_.empty() && !add_seat({&own_}))) return;
  guest.loop->runner().napper_in_use_ = &own_napper_;
  add_seat(std::move(guest));
}

bool Runner::add_seat(Seat seat) {
  if (seats_.empty()) last_idle_ = BootClock::now();
  Seat& added = seats_.emplace_back(std::move(seat));
  epoll_event wish{.events = EPOLLIN, .data = {.ptr = &added}};
  const bool is_watched = epoll_ctl(poller_, EPOLL_CTL_ADD, descriptor_of(*added.loop), &wish) == 0;
  if (!is_watched) seats_.pop_back();
  return is_watched;
}

void Runner::remove_seat(std::list<Seat>::iterator seat) {
  epoll_ctl(poller_, EPOLL_CTL_DEL, descriptor_of(*seat->loop), nullptr);
  seats_.erase(seat);
}

void Runner::let_all_go() {
  while (!seats_.empty()) remove_seat(seats_.begin());
}

}  // namespace kestrel::net
