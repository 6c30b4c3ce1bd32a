#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "traffic/fix.h"

namespace kestrel::traffic {

// The last four different cars that were heard. That many are a feed, however seldom each of them reports.
class LatestCars {
 public:
  static constexpr int kFeed = 4;

  void add(DriverHash driver, int64_t heard_ms) {
    auto* car = std::ranges::find(cars_, driver, &Car::driver);
    if (car == cars_.end()) car = std::ranges::min_element(cars_, {}, &Car::heard_ms);
    if (heard_ms > car->heard_ms) *car = {driver, heard_ms};
  }
  // Takes its cars as heard at that time.
  void add(const LatestCars& more, int64_t heard_ms) {
    for (const Car& car : more.cars_) {
      if (car.heard_ms != kNever) add(car.driver, heard_ms);
    }
  }

  int heard_since(int64_t since_ms) const {
    return static_cast<int>(std::ranges::count_if(cars_, [=](const Car& car) { return car.heard_ms >= since_ms; }));
  }

 private:
  static constexpr int64_t kNever = INT64_MIN;
  struct Car {
    DriverHash driver = 0;
    int64_t heard_ms = kNever;
  };

  std::array<Car, kFeed> cars_;
};

}  // namespace kestrel::traffic
