#include "tools/evaluate/questions.h"

#include <tbb/enumerable_thread_specific.h>
#include <tbb/parallel_pipeline.h>

#include <regex>

#include "base/text_table.h"
#include "probes/timestamp.h"
#include "tools/check/placing.h"
#include "tools/evaluate/past_cluster.h"

namespace kestrel::evaluate {
namespace {

enum Column : uint8_t { kId, kAsk, kDepart, kFromLon, kFromLat, kToLon, kToLat, kFromHeading, kToHeading };

int64_t time_in(const TextTable& table, Column column) {
  const std::optional<int64_t> unix_ms = probes::parse_unix_ms(value_or_fail(table.text(column)));
  if (!unix_ms) throw Failure{table.fault(column, probes::kNotATime).value()};
  return *unix_ms;
}

v1::Point point_in(const TextTable& table, Column lon, Column lat, Column heading) {
  v1::Point point;
  point.set_lon(value_or_fail(table.number(lon)));
  point.set_lat(value_or_fail(table.number(lat)));
  if (!Coordinate::in_range(point.lon(), point.lat()))
    throw Failure{table.fault(fmt::format("lon {} and lat {} are not on Earth", point.lon(), point.lat())).value()};
  if (const std::optional<double> degrees = value_or_fail(table.optional_number(heading))) point.set_heading(*degrees);
  return point;
}

std::optional<uint32_t> time_ms(const DatedQuestion& question, const snapshot::Conditions& conditions,
                                check::Dijkstra& dijkstra) {
  const check::Positions from =
      check::departures_at(conditions.map, question.from, map::kSnapRule, conditions.barriers);
  const check::Positions to = check::arrivals_at(conditions.map, question.to, map::kSnapRule, conditions.barriers);
  if (from.empty() || to.empty()) return std::nullopt;
  const int64_t ms = dijkstra.time_ms(conditions, from, to);
  return ms == check::kNoAnswer ? std::nullopt : std::optional<uint32_t>{ms};
}

std::optional<uint32_t> answer(const DatedQuestion& question, const PastSnapshot& past, Forecasts& forecasts,
                               check::Dijkstra& dijkstra) {
  if (question.depart_unix_ms <= question.ask_unix_ms) return time_ms(question, past.live, dijkstra);
  const TimeSlot first = TimeSlot::at(question.depart_unix_ms);
  const std::optional<uint32_t> ms = time_ms(question, *forecasts.in_slot(past, first), dijkstra);
  const TimeSlot middle = TimeSlot::at(question.depart_unix_ms + ms.value_or(0) / 2);
  return middle == first ? ms : time_ms(question, *forecasts.in_slot(past, middle), dijkstra);
}

std::string cell_of(const std::string& text) {
  if (text.find_first_of(",\"\r\n") == std::string::npos) return text;
  return '"' + std::regex_replace(text, std::regex{"\""}, "\"\"") + '"';
}

}  // namespace

std::vector<DatedQuestion> read_questions(LineReader lines) {
  TextTable table{std::move(lines),
                  {{{"id"}},
                   {{"ask_ms"}},
                   {{"depart_ms"}},
                   {{"from_lon"}},
                   {{"from_lat"}},
                   {{"to_lon"}},
                   {{"to_lat"}},
                   {{"from_heading"}, false},
                   {{"to_heading"}, false}}};
  std::vector<DatedQuestion> questions;
  while (table.next()) {
    questions.push_back({std::string{value_or_fail(table.text(kId))}, time_in(table, kAsk), time_in(table, kDepart),
                         point_in(table, kFromLon, kFromLat, kFromHeading),
                         point_in(table, kToLon, kToLat, kToHeading)});
  }
  return questions;
}

void answer_questions(const map::Map& map, std::span<const traffic::Fix> fixes, std::span<DatedQuestion> questions,
                      const Progress& progress) {
  std::vector<std::reference_wrapper<DatedQuestion>> in_order{questions.begin(), questions.end()};
  std::ranges::stable_sort(in_order, {}, &DatedQuestion::ask_unix_ms);
  // Weeks of probes may come before the first question, so the progress counts both.
  constexpr double kFixesPerQuestion = 1000;
  auto next = in_order.begin();
  const auto report = [&](size_t fixes_sent) {
    const auto work_of = [](auto asked, size_t sent) {
      return static_cast<double>(asked) * kFixesPerQuestion + static_cast<double>(sent);
    };
    progress("answering", work_of(next - in_order.begin(), fixes_sent) / work_of(in_order.size(), fixes.size()));
  };
  PastCluster cluster{map, fixes, report};
  const check::Arrivals arrivals{map};
  tbb::enumerable_thread_specific<check::Dijkstra> dijkstras{[&] { return check::Dijkstra{arrivals}; }};
  Forecasts forecasts{map};

  using Asked = std::pair<DatedQuestion*, std::shared_ptr<const PastSnapshot>>;
  const auto replay = [&](tbb::flow_control& flow) -> Asked {
    if (next == in_order.end()) {
      flow.stop();
      return {};
    }
    DatedQuestion& question = *next++;
    return {&question, cluster.snapshot_at(question.ask_unix_ms)};
  };
  const auto search = [&](const Asked& asked) {
    asked.first->answer_ms = answer(*asked.first, *asked.second, forecasts, dijkstras.local());
  };
  constexpr size_t kQuestionsInFlight = 16;
  using enum tbb::filter_mode;
  tbb::parallel_pipeline(kQuestionsInFlight, tbb::make_filter<void, Asked>(serial_in_order, replay) &
                                                 tbb::make_filter<Asked, void>(parallel, search));
}

std::string format_answers(std::span<const DatedQuestion> questions, bool with_range) {
  std::string text = with_range ? "id,seconds,low_seconds,high_seconds\n" : "id,seconds\n";
  for (const DatedQuestion& question : questions) {
    const auto add = [&](uint32_t ms) { text += question.answer_ms ? fmt::format(",{:.3f}", ms / 1000.0) : ",-1"; };
    text += cell_of(question.id);
    add(question.answer_ms.value_or(0));
    if (with_range) {
      const snapshot::LikelyRange range =
          snapshot::likely_range(question.answer_ms.value_or(0), question.depart_unix_ms - question.ask_unix_ms, false);
      add(range.low_ms);
      add(range.high_ms);
    }
    text += '\n';
  }
  return text;
}

}  // namespace kestrel::evaluate
