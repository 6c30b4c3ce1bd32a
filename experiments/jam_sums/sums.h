// The whole state of the estimator: a few numbers for each car, and additive sums for each segment.
#pragma once

#include <array>
#include <unordered_map>
#include <vector>

#include "traffic/estimate/jam_estimator.h"
#include "traffic/sparse_array.h"

namespace kestrel::jam_sums {

using traffic::Corridors;

// What the cars that are on a segment now add up to.
enum Present : uint8_t {
  kCars,
  // Those that have lost time, but have not been seen to drive.
  kUndriven,
  // Those that have driven up and lost time. All from here to kSilentAtTunnel are sums over these.
  kHeld,
  kLost25,
  kLost50,
  kLost90,
  kLost,
  kLostNear,
  kLostFar,
  kStood20,
  kStood60,
  kStood,
  kLostMoving,
  kSpeed,
  kFast,
  kNoSpeed,
  kRepeating,
  kError,
  kLeft,
  kRight,
  kOffRoad,
  kToHead,
  kFromTail,
  // In a queue, those nearer the head have lost more.
  kLostTimesToHead,
  kInterval,
  // The rest are of cars that have fallen silent.
  kSilentAtTunnel,
  kTunnelSilence,
  kOverdue,
  kSilentHeld,
  kSilentHeldLost,
  kSilentHeldAge,
  kSilentSlowing,
  kSilentSlowingAge,
  kSilentAtSpeed,
  kPresentSums,
};

// What cars have done on a segment, in sums that fade.
enum Past : uint8_t { kSpent, kFreeFlowTime, kDrivenFreely, kLeavers, kLeaversLost, kLateLeavers, kPastSums };
constexpr std::array<float, 3> kMemoriesS{30, 150, 900};

constexpr size_t kSums = kPresentSums + kPastSums * kMemoriesS.size();
using SumVector = std::array<float, kSums>;

// A driver who has lately been held up on a segment.
struct Witness {
  uint32_t driver = 0;
  // When it last counted as held up, and its newest fix then. They differ for a car that has fallen silent.
  int32_t time = INT32_MIN;
  int32_t heard = INT32_MIN;
  float lost_s = 0;
};

// The state is a function of the legs and the times alone. Borrows the map and the corridors.
class Sums {
 public:
  // A witness counts for this long.
  static constexpr int32_t kWitnessS = 200;

  Sums(const map::Map& map, const Corridors& corridors);

  void add(const traffic::PieceGraph& graph, const traffic::DriverLeg& leg, int32_t now);
  // Adds up the cars as they are at that time, and forgets those that have long been silent.
  void take_stock(int32_t now);

  // These three are as of that call.
  const std::vector<uint32_t>& witnessed_segments() const { return witnessed_; }
  // The latest two different drivers.
  const std::array<Witness, 2>& witnesses(uint32_t index) const { return roads_[index].witnesses; }
  SumVector of(uint32_t index) const;

  bool is_tunnel(uint32_t index) const;
  float free_m_s(uint32_t index) const;

 private:
  struct Car {
    uint32_t driver = 0;
    uint32_t index = Corridors::kEnd;
    float at_m = 0;
    int32_t heard = 0;
    // The time lost over about the last 50, 200 and 600 m.
    std::array<float, 3> lost_s{};
    // Since it last moved more than GPS error explains.
    float stood_s = 0;
    float crept_m = 0;
    float repeated_s = 0;
    float interval_s = 0;
    float m_s = 0;
    float error_m = 0;
    float left_m = 0;
    bool has_speed = false;
    bool has_driven = false;
    bool is_off_road = false;
    bool is_heard_standing = false;
  };
  struct Road {
    std::array<std::array<float, kPastSums>, kMemoriesS.size()> past{};
    int32_t faded_at = 0;
    std::array<Witness, 2> witnesses;
  };
  // The part of a move that lies on one segment.
  struct Part {
    uint32_t index = 0;
    float metres = 0;
    bool leaves = false;
  };

  void list_parts_of_gap(const Car& car, uint32_t index, float at_m);
  void drive(Car& car, float seconds, float metres, int32_t now);
  void add_past(const Part& part, const Car& car, float seconds, int32_t now);
  void add_witness(uint32_t index, const Witness& witness);
  void add_heard(const Car& car);
  void add_silent(const Car& car, int32_t now);
  // The first segment of a tunnel that the car was about to enter, or Corridors::kEnd.
  uint32_t tunnel_ahead(const Car& car) const;

  const map::Map& map_;
  const Corridors& corridors_;
  std::vector<Car> cars_;
  std::unordered_map<uint32_t, uint32_t> car_numbers_;
  traffic::SparseArray<Road> roads_;
  std::vector<uint32_t> witnessed_;
  // The rest is scratch space.
  int32_t stock_time_ = 0;
  std::unordered_map<uint32_t, std::array<float, kPresentSums>> present_;
  std::vector<Part> parts_;
};

}  // namespace kestrel::jam_sums
