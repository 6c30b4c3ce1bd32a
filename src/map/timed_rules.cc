#include "map/timed_rules.h"

#include <algorithm>

#include "base/text.h"
#include "map/schedule.h"

namespace kestrel::map {
namespace {

// One for each of the map's time zones.
std::vector<LocalTime> local_times(const Map& map, int64_t unix_s) {
  std::vector<LocalTime> times;
  for (const ClockChange& change : map.arrays().clock_changes) {
    if (change.zone == times.size()) times.push_back({unix_s + change.offset_s});
    if (change.unix_s <= unix_s) times.back() = {unix_s + change.offset_s};
  }
  return times;
}

// Judges each schedule once, when a rule first needs it.
class Judge {
 public:
  Judge(const Map& map, int64_t unix_s)
      : texts_(split({map.arrays().schedules.data(), map.arrays().schedules.size()}, '\0')),
        times_(local_times(map, unix_s)),
        verdicts_(texts_.size()) {}

  bool is_in_force(const TimedRule& rule) {
    for (size_t zone = 0; zone < times_.size(); ++zone) {
      if (verdicts(rule.when)[zone] && (rule.unless == TimedRule::kNone || !verdicts(rule.unless)[zone])) return true;
    }
    return false;
  }

 private:
  const std::vector<bool>& verdicts(uint32_t index) {
    if (verdicts_[index].empty()) {
      const std::optional<Schedule> schedule = Schedule::parse(texts_[index]);
      KESTREL_CHECK(schedule.has_value());
      for (const LocalTime time : times_) verdicts_[index].push_back(schedule->holds(time));
    }
    return verdicts_[index];
  }

  std::vector<std::string_view> texts_;
  std::vector<LocalTime> times_;
  std::vector<std::vector<bool>> verdicts_;
};

}  // namespace

InForce rules_in_force(const Map& map, int64_t unix_ms) {
  Judge judge{map, unix_ms / 1000};
  InForce in_force;
  for (const TimedRule& rule : map.arrays().timed_rules) {
    const bool closes = rule.turn == TimedRule::kNone;
    if (!judge.is_in_force(rule)) continue;
    if (closes) in_force.closed.push_back(rule.segment);
    if (!closes) in_force.banned_turns.push_back(map.arrays().first_turn[rule.segment.value] + rule.turn);
  }
  // Several rules may say the same.
  in_force.closed.erase(std::ranges::unique(in_force.closed).begin(), in_force.closed.end());
  in_force.banned_turns.erase(std::ranges::unique(in_force.banned_turns).begin(), in_force.banned_turns.end());
  return in_force;
}

}  // namespace kestrel::map
