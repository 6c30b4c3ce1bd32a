#include "node/symptoms.h"

#include <fstream>
#include <sstream>

#include "base/clock.h"

namespace kestrel::node {
namespace {

// A container's CPU quota stops all of its threads for the rest of each 100 ms.
constexpr Duration kNap = 25ms;
constexpr Duration kLeastStall = 30ms;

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

SymptomCounter::SymptomCounter()
    : watcher_([this](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          const Instant due = BootClock::now() + kNap;
          std::this_thread::sleep_for(kNap);
          if (BootClock::now() > due + kLeastStall) ++stalls_;
        }
      }) {}

cluster::pb::Symptoms SymptomCounter::totals() const {
  cluster::pb::Symptoms symptoms;
  symptoms.set_stalls(stalls_);
  std::ifstream snmp{"/proc/net/snmp"};
  read_tcp_counts(snmp, symptoms);
  return symptoms;
}

}  // namespace kestrel::node
