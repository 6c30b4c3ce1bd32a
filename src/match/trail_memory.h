// What a driver's fixes so far have taught the filter, in a form that travels in a hint. See journal/place.md.
#pragma once

#include <boost/container/static_vector.hpp>
#include <string>
#include <string_view>

#include "match/follower.h"
#include "match/trail.h"

namespace kestrel::match {

inline Whereabouts whereabouts_of(const PieceGraph& graph, const Hypothesis& one, SegmentId copy) {
  return {graph.position_of(one.spot), one.cost, copy, graph.at<true>(one.spot.piece).direction()};
}

class TrailMemory {
 public:
  // The text comes from callers. So whatever it says, every number is brought within the range that the filter can
  // work with, and every segment is one of this profile. No road is read.
  // It takes an empty memory, and leaves that empty if it returns false.
  bool read(const map::Map& map, std::string_view text);
  // What read() would give as place(), if a hint holds a memory. It checks nothing else, and is far quicker.
  static std::optional<Coordinate> place_in(std::string_view hint);
  // The same for the memory that it has set aside, if any.
  static std::optional<Coordinate> place_set_aside_in(std::string_view hint);
  // Its numbers are rounded. Empty if no fix has been heard.
  std::string text() const;

  // Starts to load the roads that the next fixes of some drivers will likely need. Their cache misses overlap. The
  // roads near each one's place() must be there.
  static void load_ahead(const map::Map& map, std::span<const TrailMemory* const> memories);

  // Of the latest fix that was on a road. The time is 0 if there is none.
  int64_t unix_ms() const { return trace_.motion().unix_ms(); }
  Coordinate place() const { return trace_.motion().place(); }
  // Likeliest first.
  std::span<const Whereabouts> places() const { return {places_.data(), places_.size()}; }

  // The next fix without a speed or a heading that means nothing, by the rules of tidy.h for whole trails.
  Fix tidied(Fix fix);
  // For a fix so far off that no road is read for it. False if the one before was a stray too.
  bool pass_over() { return !std::exchange(trace_.was_wild_, true); }

  // For a fix that is no later than the memory. One alone has come late. If it follows another such fix, the phone's
  // clock may have been put back, or the memory's fix stamped ahead. This then gives the time to put the memory back
  // to.
  std::optional<int64_t> time_before_late_fix(int64_t fix_ms);
  void forget_late_fix() { late_units_ = 0; }

  // Fixes that are late look just like a clock that was put back, and only the first that is not late tells which they
  // were. So before the memory goes back to a fix, it sets a copy of itself aside, unless it has one. `step_ms` is the
  // time since the late fix before, or 0 for the first.
  void set_aside(int64_t fix_ms, int64_t step_ms);
  // Call it with each fix, before all else. Once a fix is no older than the copy, the copy takes the memory's place,
  // unless that fix is a new one that goes on at the pace of those before it.
  void choose_past(const map::Map& map, const Fix& fix);
  // Forgets all but what is set aside.
  void start_anew();

  // Readies a follower for the next fix, and gives the trace to go on with. It leaves out places that no fix at
  // place() can have led to, and reads only the roads near there.
  Trace resume(PieceGraph& graph, Follower& follower, EnteredCopies& copies) const;
  // Takes the trace over after a fix.
  void keep(const PieceGraph& graph, const Trace& trace, const EnteredCopies& copies);
  // For a trail whose last wait was shortened, or a clock that was put back.
  void set_time(int64_t unix_ms) { trace_.motion_.unix_ms_ = unix_ms; }
  // Puts the car on a restriction's copy, if it is on that one's original and has entered no other.
  void enter(const map::Map& map, SegmentId copy);

 private:
  static constexpr size_t kMostPlaces = 6;

  struct Aside {
    // It is empty if nothing is set aside.
    std::string text;
    // This is the time of the latest fix, even if the memory has passed over that.
    int64_t last_ms = 0;
    // These are the time between the latest two fixes, and the sum of all such since the text was set aside.
    int32_t step_ms = 0;
    int32_t age_ms = 0;
  };

  // Calls `field` for each number of the text that is not a place's, for reading and writing alike.
  static void visit(auto& memory, auto& field);

  // It has no hypotheses, as those name one thread's pieces.
  Trace trace_;
  boost::container::static_vector<Whereabouts, kMostPlaces> places_;
  boost::container::static_vector<Belief, kMostPlaces> beliefs_;
  // These are the headings of the two latest fixes, as the device gave them. Only the latest is kept in the text.
  float heading_ = Fix::kUnknown;
  float heading_before_ = Fix::kUnknown;
  bool stands_ = false;
  bool gives_speeds_ = false;
  // Recent steps to a fix at a standstill, and how many of them turned wildly.
  uint8_t standing_steps_ = 0;
  uint8_t wild_steps_ = 0;
  // 0 unless the latest fix was late, and otherwise one more than by how much.
  uint16_t late_units_ = 0;
  Aside aside_;
};

}  // namespace kestrel::match
