// The foreground of `simulate` and `load`: it prints a report for each window, and passes on orders.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/geo.h"
#include "base/process.h"
#include "tools/sim/meter.h"

namespace kestrel::sim {

// A line such as "jam -8.61,41.15 metres=800": a verb, perhaps a place, and named numbers.
struct Order {
  double number(const std::string& name) const { return numbers.at(name); }

  std::string verb;
  std::optional<Coordinate> place;
  // Every number that the verb takes, with defaults filled in.
  std::map<std::string, double> numbers;
};

struct Parameter {
  std::string name;
  double usual = 0;
  double least = 0;
  double most = 0;
};

// The verbs, and the numbers that each takes.
using Grammar = std::map<std::string, std::vector<Parameter>>;

Result<Order> parse_order(const std::string& line, const Grammar& grammar);

struct SessionOptions {
  // 0 runs until SIGINT or SIGTERM.
  double seconds = 0;
  double window_s = 10;
  // Each is a second of the run and then an order, as in "60 jam".
  std::vector<std::string> timed_orders;
  bool json = false;
};

class Session {
 public:
  // Make it before any other thread starts. Throws a Failure for a malformed order. `items` names what the meter
  // counts.
  Session(SessionOptions options, Grammar grammar, std::string items);

  // Obeys the timed orders, and those on standard input, until the run's end. Returns how long it ran. A timed order
  // that fails ends the run with a Failure; a typed one only gets a warning.
  Duration run(Meter& meter, const std::function<Result<>(const Order&)>& obey);

  bool interrupted() { return signals_.wait(0s); }
  void print(const pb::Report& report) const;

 private:
  std::vector<std::string> read_lines(Duration patience);

  StopSignals signals_;
  SessionOptions options_;
  Grammar grammar_;
  std::string items_;
  std::multimap<Duration, Order> timed_;
  bool input_open_ = true;
  std::string unfinished_line_;
};

}  // namespace kestrel::sim
