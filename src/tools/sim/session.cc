#include "tools/sim/session.h"

#include <fmt/ranges.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <sstream>
#include <utility>

#include "base/text.h"
#include "net/json.h"

namespace kestrel::sim {
namespace {

constexpr size_t kLongestLine = 4096;
constexpr double kLatestOrderS = 1e9;

Result<> set_number(Order& order, const std::string& word, const std::vector<Parameter>& parameters) {
  const std::string name = word.substr(0, word.find('='));
  const auto parameter = std::ranges::find(parameters, name, &Parameter::name);
  if (parameter == parameters.end()) return error(Code::kInvalidArgument, "'{}' takes no '{}'", order.verb, name);
  const std::optional<double> number = parse_number<double>(word.substr(name.size() + 1));
  if (!(number >= parameter->least && number <= parameter->most)) {
    return error(Code::kInvalidArgument, "'{}': give a number from {} to {}", word, parameter->least, parameter->most);
  }
  order.numbers[name] = *number;
  return {};
}

}  // namespace

Result<Order> parse_order(const std::string& line, const Grammar& grammar) {
  std::istringstream words{line};
  Order order;
  words >> order.verb;
  const auto rule = grammar.find(order.verb);
  if (rule == grammar.end()) {
    std::vector<std::string> verbs;
    for (const auto& [verb, parameters] : grammar) verbs.push_back(verb);
    return error(Code::kInvalidArgument, "no order '{}'; there are: {}", order.verb, fmt::join(verbs, ", "));
  }
  for (const Parameter& parameter : rule->second) order.numbers[parameter.name] = parameter.usual;
  for (std::string word; words >> word;) {
    const Result<> read = word.find('=') != std::string::npos
                              ? set_number(order, word, rule->second)
                              : parse_place(word).map([&](Coordinate place) { order.place = place; });
    if (!read) return error_of(read);
  }
  return order;
}

Session::Session(SessionOptions options, Grammar grammar, std::string items)
    : options_(std::move(options)), grammar_(std::move(grammar)), items_(std::move(items)) {
  for (const std::string& line : options_.timed_orders) {
    const size_t space = line.find(' ');
    const std::optional<double> second = parse_number<double>(line.substr(0, space));
    if (!(second >= 0 && second < kLatestOrderS) || space == std::string::npos) {
      fail(Code::kInvalidArgument, "'{}': write a second and then an order, as in '60 {}'", line,
           grammar_.begin()->first);
    }
    timed_.emplace(from_seconds(*second), value_or_fail(parse_order(line.substr(space + 1), grammar_)));
  }
}

Duration Session::run(Meter& meter, const std::function<Result<>(const Order&)>& obey) {
  std::signal(SIGTTIN, SIG_IGN);  // In the background of a terminal, reading then fails and does not stop the process.
  const Instant start = BootClock::now();
  const Duration end = options_.seconds > 0 ? from_seconds(options_.seconds) : Duration::max();
  Duration window_end = from_seconds(options_.window_s);
  meter.start();
  for (;;) {
    const Duration elapsed = BootClock::now() - start;
    if (elapsed >= window_end) print(meter.close_window());
    while (elapsed >= window_end) window_end += from_seconds(options_.window_s);
    if (elapsed >= end || interrupted()) return elapsed;

    while (!timed_.empty() && timed_.begin()->first <= elapsed)
      value_or_fail(obey(timed_.extract(timed_.begin()).mapped()));
    for (const std::string& line : read_lines(std::min<Duration>({20ms, window_end - elapsed, end - elapsed}))) {
      const Result<> obeyed = parse_order(line, grammar_).and_then(obey);
      if (!obeyed) spdlog::warn("{}", obeyed.error().message);
    }
  }
}

std::vector<std::string> Session::read_lines(Duration patience) {
  pollfd input{input_open_ ? STDIN_FILENO : -1, POLLIN, 0};
  if (poll(&input, 1, static_cast<int>(to_ms(patience)) + 1) <= 0) return {};
  std::array<char, kLongestLine> bytes{};
  const ssize_t size = read(STDIN_FILENO, bytes.data(), bytes.size());
  input_open_ = size > 0;
  std::vector<std::string> lines;
  for (const char byte : input_open_ ? std::string_view(bytes.data(), size) : "\n") {
    if (byte != '\n' && unfinished_line_.size() < kLongestLine) unfinished_line_ += byte;
    if (byte == '\n' && !unfinished_line_.empty()) lines.push_back(std::exchange(unfinished_line_, {}));
  }
  return lines;
}

void Session::print(const pb::Report& report) const {
  fmt::print("{}", options_.json ? net::to_json(report) + '\n' : to_text(report, items_));
  std::fflush(stdout);
}

}  // namespace kestrel::sim
