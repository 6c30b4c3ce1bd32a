#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "ingest/history/week_keeper.h"
#include "ingest/owner/tracker.h"
#include "support/town.h"

namespace kestrel::ingest {

// From fixes, through one region's seals, to the age of a point. A column is 1 km: the city is at A, its quiet street
// at B, and other towns at C and around D.
class FedTowns : public testing::Test {
 protected:
  static constexpr double kUnknown = 1e9;

  // Its cars go round and round the 900 m east of a mark, and by default each takes a fix every 4 s.
  struct Fleet {
    int cars = 0;
    bool is_parked = false;
    int late_s = 0;
    int sends_every_s = 1;
    int chunks = 1;
    int chunks_apart_s = 1;
    bool newest_first = false;
    // If set, its cars instead set out at that second, and halt in a line.
    std::optional<int64_t> queues_from;
    // If set, each car takes a new id this often.
    int trip_s = 0;
    // For how much of every ten minutes each car waits where it is.
    int waits_s = 0;
    int speed_m_s = 10;
    int fix_every_s = 4;
    // Whether its batches are declared as a backfill.
    bool is_backfill = false;
    // Fleets at one mark are the same cars unless this differs.
    int first_car = 0;
  };

  // It sends a file for every seal, with one road that was measured so long before.
  struct Vendor {
    std::string road;
    double kmh = 0;
    Duration age = 0s;
  };

  // A seal is made every fifth second.
  void run_for(Duration duration);
  // The least and the greatest age in that time's seals.
  std::pair<double, double> ages_during(Duration duration, char mark);
  // Sends that much of a fleet's past in one batch.
  void upload(char mark, const Fleet& fleet, int history_s);
  // With `resumed`, every ingest node has restarted, and the calendar shows no time that this took.
  void take_over(bool resumed = false);
  void switch_maps();
  void step_calendar(Duration step);

  double age_s(char mark, std::vector<snapshot::pb::Seal> others = {}) const {
    return age_at_s(town_.place(mark), std::move(others));
  }
  double age_at_s(Coordinate point, std::vector<snapshot::pb::Seal> others = {}) const;
  double age_by_way_of_s(char start, Coordinate passed) const;
  std::string famine() const { return index({seal_}).famine().describe(); }
  double kmh(std::string_view road) const { return estimate_.speeds[town_.segment(road).value].kmh(); }
  bool has_jam() const { return estimate_.evidence[town_.segment("EF").value] == traffic::kJamEvidence; }

  const test::Town town_{"A----B---------------------C---------------------D-E-F", {.column_m = 1000}};
  std::map<char, Fleet> fleets_{{'A', {400}}};
  // In the order in which they were set.
  std::vector<Vendor> vendors_;
  // For the next owner.
  traffic::UsualSettings usual_;
  snapshot::pb::Seal seal_;
  traffic::Estimate estimate_;
  // The owner then makes no seals.
  bool is_behind_ = false;
  int64_t second_ = 0;
  int64_t calendar_step_ms_ = 0;

 private:
  Moment now() const;
  int64_t now_ms() const { return now().unix_ms; }
  void note_time();
  void pack(char mark, const Fleet& fleet, int ago_s, std::string& part) const;
  void take(const std::string& part, std::string backfill = {});
  void make_seal();
  snapshot::PlaceIndex index(const std::vector<snapshot::pb::Seal>& seals) const;

  snapshot::pb::Timeline timeline_;
  std::optional<Tracker> tracker_{std::in_place, town_.map(), RegionId{0}, 1, snapshot::pb::Seal{}};
  WeekKeeper week_{town_.map(), RegionId{0}};
  // What a new owner replays, and the bytes that each of those reads points to.
  std::deque<store::RegionRead> latest_;
  std::deque<std::string> latest_parts_;
};

}  // namespace kestrel::ingest
