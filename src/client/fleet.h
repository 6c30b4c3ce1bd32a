#pragma once

#include <map>
#include <optional>
#include <string>
#include <unordered_map>

#include "client/client.h"

namespace kestrel::client {

// Keeps the hints of drivers of one profile, so that each fix is placed once and no trail is sent. Borrows the client.
// It is for one thread at a time.
class Fleet {
 public:
  explicit Fleet(Client& client, std::string profile = {}) : client_(client), profile_(std::move(profile)) {}

  // Places each driver's newest fix, which needs its `unix_ms`. One that comes after a newer one is ignored. It waits
  // for the replies. If a call fails, the drivers still have their new fixes, which are placed as lone points.
  Result<> update(const std::map<std::string, v1::Point>& fixes);
  // The driver's newest fix with its hint, as a point of any call. It names any profile but the car's.
  std::optional<v1::Point> point_of(const std::string& driver) const;
  void forget(const std::string& driver) { drivers_.erase(driver); }

 private:
  // Tells which of a driver's fixes are late, and which show that the phone's clock has been put back.
  class Clock {
   public:
    // Notes a fix's time, which is 0 if it has none, and gives false if the fix is late.
    bool takes(int64_t fix_ms);

   private:
    bool was_put_back(int64_t fix_ms);

    int64_t newest_ms_ = 0;
    // If the newest fix has leapt ahead and none has followed it yet, the time before it.
    int64_t before_leap_ms_ = INT64_MAX;
    // The earliest of the far older fixes that have come since the newest.
    int64_t doubted_ms_ = INT64_MAX;
  };
  struct Driver {
    v1::Point point;
    // The newest whole hint. It outlasts a fix that was off the map or whose call failed.
    std::string hint;
    Clock clock;
  };

  Client& client_;
  std::string profile_;
  std::unordered_map<std::string, Driver> drivers_;
};

}  // namespace kestrel::client
