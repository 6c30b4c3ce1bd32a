// What phones send, and the mobile network that carries it.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "kestrel/v1/kestrel.pb.h"
#include "tools/sim/car.h"
#include "tools/sim/phone.h"

namespace kestrel::sim {

// What really happened at a fix. Only a scorer may look.
struct Truth {
  int64_t unix_ms = 0;
  map::Position position;
  // The driver's place in the fleet, and how long its trail then was.
  uint32_t member = 0;
  uint32_t trail_size = 0;
  Habit habit = Habit::kDriving;
  bool downtown = false;
};

struct Upload {
  uint64_t driver = 0;
  Reading reading;
  Truth truth;
};

// Into a probe, a point or a fix of a trail.
void write_reading(const Reading& reading, auto& message) {
  message.set_unix_ms(reading.unix_ms);
  message.set_lon(reading.place.lon());
  message.set_lat(reading.place.lat());
  if (reading.heading) message.set_heading(*reading.heading);
  if (reading.speed_mps) message.set_speed(*reading.speed_mps);
  if (reading.accuracy_m) message.set_accuracy(*reading.accuracy_m);
}

void write_probe(const Upload& upload, v1::Probe& probe);

// Loses, repeats and delays a few uploads.
class Uplink {
 public:
  // Appends the upload to `arrived`, unless it is lost or delayed.
  void transmit(const Upload& upload, Random& random, std::vector<Upload>& arrived);
  // Appends the repeated and the delayed uploads whose time has come.
  void deliver(int64_t until_ms, std::vector<Upload>& arrived);

 private:
  // By the tenth of a second in which they arrive.
  std::map<int64_t, std::vector<Upload>> delayed_;
};

}  // namespace kestrel::sim
