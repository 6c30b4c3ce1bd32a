#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "simulation/world/machine.h"

namespace kestrel::simulation {

// The links between machines. Every message takes its own time, so they pass each other. A machine always reaches
// itself.
class Network {
 public:
  struct Weather {
    Duration least_delay = 100us;
    Duration most_delay = 1ms;
    // The shares of messages that vanish, and that straggle for up to `most_straggle`.
    double lost = 0;
    double straggling = 0;
    Duration most_straggle = 5s;
  };

  explicit Network(World& world) : world_(world) {}

  // For each message by itself. Without it, size costs no time.
  void set_bytes_per_s(double rate) { bytes_per_s_ = rate; }
  void set_weather(const Weather& weather) { weather_ = weather; }
  // In one direction. Of the messages sent meanwhile, half are lost and half arrive once the link is back.
  void cut(const Machine& from, const Machine& to) { cut_.emplace(from.url(), to.url()); }
  void mend(const Machine& from, const Machine& to) { cut_.erase({from.url(), to.url()}); }
  // As a firewall would: calls from one to the other are lost, while those the other way round are answered.
  void block_calls(const Machine& from, const Machine& to) { blocked_.emplace(from.url(), to.url()); }
  // As TCP makes of it: each message to or from the machine waits for its lost packets to be sent again.
  void lose_packets(const Machine& machine, double share) { lossy_[&machine] = share; }
  // Messages to the machine take turns on a link of this rate.
  void narrow_link_to(const Machine& machine, double bytes_per_s) { narrow_[&machine] = {bytes_per_s, {}}; }
  void mend_all() {
    lossy_.clear();
    narrow_.clear();
    cut_.clear();
    blocked_.clear();
  }

  uint64_t messages() const { return messages_; }
  uint64_t bytes() const { return bytes_; }
  uint64_t bytes_from(const Machine& machine) { return bytes_from_[&machine]; }

  // For Machine. `done` may never run.
  void call(Machine& from, std::string_view url, net::Request request, Callback<void(Result<net::Response>)> done);

 private:
  void carry(const Machine& from, const Machine& to, size_t bytes, Callback<void()> arrive);
  void arrive_when_mended(const Machine& from, const Machine& to, Callback<void()> arrive);
  void serve(Machine& from, Machine& to, net::Request request, Callback<void(Result<net::Response>)> done);
  bool is_cut(const Machine& from, const Machine& to) const {
    return &from != &to && cut_.contains({from.url(), to.url()});
  }

  World& world_;
  Weather weather_;
  std::optional<double> bytes_per_s_;
  std::set<std::pair<std::string, std::string>> cut_;
  std::set<std::pair<std::string, std::string>> blocked_;
  std::map<const Machine*, double> lossy_;
  // Each has its rate, and the time until which it is busy.
  std::map<const Machine*, std::pair<double, Instant>> narrow_;
  uint64_t messages_ = 0;
  uint64_t bytes_ = 0;
  std::map<const Machine*, uint64_t> bytes_from_;
};

}  // namespace kestrel::simulation
