#include "node/symptoms.h"

#include <fmt/format.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <sstream>

namespace kestrel::node {
namespace {

// A container's CPU quota stops all of its threads for the rest of each 100 ms.
constexpr Duration kNap = 25ms;
constexpr Duration kLeastStall = 30ms;
constexpr Duration kCountPeriod = 500ms;
// A node with so little to do has not met its quota, unless a nap ends late. Until then it wakes less often.
constexpr double kMostIdleCores = 0.1;
constexpr Duration kIdleNap = 170ms;
constexpr Duration kAlertAfterStall = 10s;

void read_tcp_counts(std::istream& snmp, cluster::pb::Symptoms& symptoms) {
  std::string heading;
  while (std::getline(snmp, heading) && !heading.starts_with("Tcp:")) continue;
  std::istringstream names{heading};
  for (std::string name, value; names >> name && snmp >> value;) {
    if (name == "OutSegs") symptoms.set_packets(std::stoull(value));
    if (name == "RetransSegs") symptoms.set_resent_packets(std::stoull(value));
  }
}

}  // namespace

Duration starvation(Duration waited, Duration used) { return waited > 3 * used ? waited : 0s; }

SymptomCounter::SymptomCounter() : watcher_([this](const std::stop_token& stop) { watch(stop); }) {}

void SymptomCounter::watch(const std::stop_token& stop) {
  Instant counted = BootClock::now();
  Instant alert_until = counted;
  while (!stop.stop_requested()) {
    const Instant start = BootClock::now();
    const Duration nap = start < alert_until ? kNap : kIdleNap;
    std::this_thread::sleep_for(nap);
    const Instant now = BootClock::now();
    if (now > start + nap + kLeastStall) {
      ++stalls_;
      alert_until = now + kAlertAfterStall;
    }
    if (now - counted < kCountPeriod) continue;
    const Duration used_before = std::exchange(used_, from_seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC));
    const Duration used = used_ - used_before;
    if (used > kMostIdleCores * (now - std::exchange(counted, now)))
      alert_until = std::max(alert_until, now + 2 * kCountPeriod);
    count_starvation(used);
  }
}

void SymptomCounter::watch_this_thread() {
  const std::scoped_lock lock{mutex_};
  accounts_.emplace_back(fmt::format("/proc/self/task/{}/schedstat", gettid()));
}

// A fair scheduler wakes a napping thread on time however crowded its core is, so the naps cannot show this.
void SymptomCounter::count_starvation(Duration used) {
  const std::scoped_lock lock{mutex_};
  if (accounts_.empty()) return;
  Duration waited{};
  for (const std::filesystem::path& account : accounts_) {
    int64_t ran_ns = 0, waited_ns = 0;
    std::ifstream{account} >> ran_ns >> waited_ns;
    waited += std::chrono::nanoseconds{waited_ns};
  }
  const int64_t threads = std::ssize(accounts_);
  starved_ = starved_.load() + starvation((waited - waited_) / threads, used / threads);
  waited_ = waited;
}

cluster::pb::Symptoms SymptomCounter::totals() const {
  cluster::pb::Symptoms symptoms;
  symptoms.set_stalls(stalls_);
  symptoms.set_starved_ms(to_ms(starved_.load()));
  std::ifstream snmp{"/proc/net/snmp"};
  read_tcp_counts(snmp, symptoms);
  return symptoms;
}

}  // namespace kestrel::node
