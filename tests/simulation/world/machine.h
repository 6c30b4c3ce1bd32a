#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "net/router.h"

namespace kestrel::simulation {

class World;

// One simulated process, as the Loop that it runs on. Its boot clock starts anywhere at each start, so an Instant means
// nothing on another machine. Faults may be called only from outside its own callbacks.
class Machine final : public net::Loop {
 public:
  // Makes the program, which serves through router(), and returns whatever must live until the machine is killed.
  using Boot = std::function<std::shared_ptr<void>(Machine&)>;

  Machine(World& world, std::string url, Boot boot) : world_(world), url_(std::move(url)), boot_(std::move(boot)) {}

  World& world() const { return world_; }
  const std::string& url() const { return url_; }
  net::Router& router() { return router_; }
  // Null while the machine is down.
  template <typename Program>
  Program* program() const {
    return static_cast<Program*>(program_.get());
  }

  bool is_up() const { return up_; }
  bool is_paused() const { return paused_; }
  bool has_power() const { return has_power_; }
  // Rises whenever the program ends.
  uint64_t life() const { return life_; }
  uint64_t power_cuts() const { return power_cuts_; }
  Instant true_time_of(Instant local) const;

  // Each does nothing if the machine is already in that state.
  void start();
  // Callers hear at once that the program is gone, whereas after a power cut they hear nothing.
  void kill();
  void cut_power();
  void pause() { paused_ = up_; }
  void resume();
  void step_calendar(Duration step) { calendar_offset_ += step; }
  // From now on its boot clock gains this share of the true time. It may be negative.
  void set_drift(double drift);
  // Its boot clock leaps ahead, as when a machine wakes with a wrong hardware clock. The calendar stays.
  void leap_boot_clock(Duration leap);

  // Runs `work` on the machine, once it is not paused, unless the program of that life has ended.
  void run(uint64_t life, Callback<void()> work);

  Instant now() const override;
  int64_t unix_ms() const override;
  void post(Callback<void()> work) override;
  net::TimerId at(Instant due, Callback<void()> work) override;
  void cancel(net::TimerId timer) override { timers_.erase(timer); }
  void send(std::string_view url, net::Request request, Duration timeout, net::Lane lane,
            Callback<void(Result<net::Response>)> done) override;

  // Its calls then name that cluster, as a node's do.
  void set_cluster(uint64_t cluster) { cluster_ = cluster; }

 private:
  void schedule(net::TimerId timer);
  void run_after(Duration delay, Callback<void()> work);

  World& world_;
  std::string url_;
  Boot boot_;
  bool up_ = false;
  bool paused_ = false;
  bool has_power_ = true;
  uint64_t life_ = 0;
  uint64_t power_cuts_ = 0;
  // What the boot clock showed when it was last set, and the true time then.
  Instant set_to_;
  Instant set_at_;
  double drift_ = 0;
  Duration calendar_offset_{0};
  uint64_t timer_count_ = 0;
  std::map<net::TimerId, Callback<void()>> timers_;
  std::deque<Callback<void()>> held_while_paused_;
  net::Router router_;
  std::shared_ptr<void> program_;
  uint64_t cluster_ = 0;
};

}  // namespace kestrel::simulation
