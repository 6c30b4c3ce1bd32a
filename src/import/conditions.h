// The values of `:conditional` tags, such as "no @ (Mo-Fr 07:00-19:00); destination @ (weight>3.5)".
#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "import/doubts.h"

namespace kestrel::import {

struct Clause {
  std::string_view value;
  // When it may hold, as a line of a map::Schedule has it; empty for always.
  std::string hours;
  // When it surely does; nothing for never. If the clause is readable, the two are the same.
  std::optional<std::string> sure_hours = "";
  // Whom it is for, as in "yes @ delivery".
  std::optional<Access> purpose;
  bool readable = true;
};

// The clauses that may hold for the vehicle, in order. The last one that holds counts.
std::vector<Clause> clauses_of(Tag conditional, Doubts& doubts, const Vehicle& vehicle = Vehicle::of(Profile::kCar));
// One clause for plain opening hours. If it is not readable, the caller names the tags that it came from.
Clause clause_during(std::string_view value, std::string_view hours, Doubts& doubts);

// The hours in which both hold.
std::string both(const std::string& hours, const std::string& other_hours);

// A value that may depend on the time.
template <typename T>
class Timeline {
 public:
  explicit Timeline(T usual) : steps_{{"", usual}} {}

  // Overrules all that was set before, during `hours`.
  void set(T value, const std::string& hours = "") {
    if (hours.empty()) steps_.clear();
    steps_.push_back({hours, value});
  }
  template <typename Change>
  void change_all(Change change) {
    for (Step& step : steps_) step.value = change(step.value);
  }

  // Lowers the value to that of `most`, whenever that is lower.
  void cap(const Timeline& most) {
    const T lowest = most.lowest();
    if (highest() <= lowest) return;
    if (steps_.size() * most.steps_.size() > kMostSteps)
      return change_all([&](T was) { return std::min(was, lowest); });
    const std::vector<Step> uncapped = std::exchange(steps_, {});
    for (const Step& cap : most.steps_) {
      for (const Step& step : uncapped) set(std::min(step.value, cap.value), both(step.hours, cap.hours));
    }
  }
  void cap(T most, const std::string& hours) {
    Timeline during{highest()};
    during.set(most, hours);
    cap(during);
  }
  // Raises the value to `least` during `hours`, whenever it is lower.
  void raise(T least, const std::string& hours) {
    if (hours.empty()) return change_all([&](T was) { return std::max(was, least); });
    if (lowest() >= least || 2 * steps_.size() > kMostSteps) return;
    for (const Step& step : std::vector{steps_}) set(std::max(step.value, least), both(step.hours, hours));
  }

  T usual() const { return steps_.front().value; }
  T highest() const { return std::ranges::max(steps_, {}, &Step::value).value; }
  T lowest() const { return std::ranges::min(steps_, {}, &Step::value).value; }
  std::set<T> values() const {
    std::set<T> values;
    for (const Step& step : steps_) values.insert(step.value);
    return values;
  }

  // The map::Schedule of when the value passes `test`; empty if it always or never does.
  template <typename Test>
  std::string schedule(Test test) const {
    if (std::ranges::none_of(steps_, test, &Step::value) || std::ranges::all_of(steps_, test, &Step::value)) return "";
    std::string text;
    for (const Step& step : steps_) text += (test(step.value) ? "\n+" : "\n-") + step.hours;
    return text.substr(1);
  }

 private:
  // Caps and raises multiply the steps. Beyond so many, the lower value holds at all times.
  static constexpr size_t kMostSteps = 64;

  struct Step {
    std::string hours;
    T value;
  };

  std::vector<Step> steps_;
};

}  // namespace kestrel::import
