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
constexpr int kNapsInACount = 20;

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

SymptomCounter::SymptomCounter()
    : watcher_([this](const std::stop_token& stop) {
        for (int64_t nap = 1; !stop.stop_requested(); ++nap) {
          const Instant due = BootClock::now() + kNap;
          std::this_thread::sleep_for(kNap);
          if (BootClock::now() > due + kLeastStall) ++stalls_;
          if (nap % kNapsInACount == 0) count_starvation();
        }
      }) {}

void SymptomCounter::watch_this_thread() {
  const std::scoped_lock lock{mutex_};
  accounts_.emplace_back(fmt::format("/proc/self/task/{}/schedstat", gettid()));
}

// A fair scheduler wakes a napping thread on time however crowded its core is, so the naps cannot show this.
void SymptomCounter::count_starvation() {
  const std::scoped_lock lock{mutex_};
  if (accounts_.empty()) return;
  Duration waited{};
  for (const std::filesystem::path& account : accounts_) {
    int64_t ran_ns = 0, waited_ns = 0;
    std::ifstream{account} >> ran_ns >> waited_ns;
    waited += std::chrono::nanoseconds{waited_ns};
  }
  const Duration used = from_seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  const int64_t threads = std::ssize(accounts_);
  starved_ = starved_.load() + starvation((waited - waited_) / threads, (used - used_) / threads);
  waited_ = waited;
  used_ = used;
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
