#include "import/conditions.h"

#include "base/text.h"
#include "import/read_hours.h"
#include "import/tag_list.h"
#include "import/values.h"
#include "map/hours/schedule.h"

namespace kestrel::import {
namespace {

// Splits at each of the separators that is outside brackets.
std::vector<std::string_view> split_outside_brackets(std::string_view text, Words separators) {
  std::vector<std::string_view> parts;
  size_t start = 0;
  int depth = 0;
  for (size_t at = 0; at < text.size(); ++at) {
    depth += text[at] == '(' ? 1 : text[at] == ')' ? -1 : 0;
    for (const std::string_view separator : separators) {
      if (depth != 0 || at < start || !text.substr(at).starts_with(separator)) continue;
      parts.push_back(text.substr(start, at - start));
      start = at + separator.size();
    }
  }
  parts.push_back(text.substr(start));
  return parts;
}

// Not so "(sunset-01:00)-(sunrise+01:00)".
bool is_in_one_bracket(std::string_view text) {
  return text.starts_with('(') && text.ends_with(')') && split_outside_brackets(text, {"-"}).size() == 1;
}

// Whether a vehicle meets a condition such as "weight>3.5"; nothing if it is not of that form.
std::optional<bool> meets(const Vehicle::Size& size, std::string_view condition) {
  const size_t sign = condition.find_first_of("<>=");
  const size_t rest = condition.find_first_not_of("<>=", sign);
  if (rest == std::string_view::npos) return std::nullopt;
  std::string_view property = trimmed(condition.substr(0, sign));
  if (property.starts_with("max")) property.remove_prefix(3);
  const auto dimension = std::ranges::find(dimensions(), property, &Dimension::name);
  if (dimension == dimensions().end()) return std::nullopt;
  const std::optional<double> bound = dimension->read(trimmed(condition.substr(rest)));
  if (!bound) return std::nullopt;
  const double own = dimension->of(size);
  const char relation = own < *bound ? '<' : own > *bound ? '>' : '=';
  return condition.substr(sign, rest - sign).find(relation) != std::string_view::npos;
}

void add_hours(Clause& clause, std::string_view text, Doubts& doubts) {
  const ReadHours read = read_hours(text);
  clause.readable = clause.readable && read.is_whole;
  clause.hours = both(clause.hours, read.at_most);
  clause.sure_hours =
      clause.sure_hours && read.at_least ? std::optional{both(*clause.sure_hours, *read.at_least)} : std::nullopt;
  const std::optional<map::OpeningHours> hours = map::OpeningHours::parse(read.at_most);
  doubts.holidays = doubts.holidays || (hours && hours->names_holidays());
}

// What the most generous of a list such as "hgv;delivery" stands for. Nothing unless it is all such words.
std::optional<Access> traffic_listed(std::string_view list, const Vehicle& vehicle) {
  Access most = Access::kNo;
  for (const std::string_view word : words_of(list)) {
    const std::optional<Access> access = vehicle.access_named(word);
    if (!access) return std::nullopt;
    most = std::max(most, *access);
  }
  return most;
}

// Returns false if the vehicle does not meet the condition.
bool add_condition(Clause& clause, std::string_view condition, const Vehicle& vehicle, Doubts& doubts) {
  condition = trimmed(condition);
  if (const auto parts = split_outside_brackets(condition, {" AND ", " and "}); parts.size() > 1) {
    return std::ranges::all_of(parts,
                               [&](std::string_view part) { return add_condition(clause, part, vehicle, doubts); });
  }
  if (is_in_one_bracket(condition)) {
    return add_condition(clause, condition.substr(1, condition.size() - 2), vehicle, doubts);
  }
  if (const std::optional<bool> met = meets(vehicle.size, condition)) return *met;
  if (const std::optional<Access> purpose = traffic_listed(condition, vehicle)) {
    if (*purpose != Access::kYes) clause.purpose = purpose;
    return *purpose != Access::kNo;
  }
  add_hours(clause, condition, doubts);
  return true;
}

// A semicolon may also be within a list of values, or within opening hours that lack their brackets.
std::vector<std::string_view> clause_texts(std::string_view conditional) {
  std::vector<std::string_view> texts;
  for (const std::string_view part : split_outside_brackets(conditional, {";"})) {
    if (trimmed(part).empty()) continue;
    const bool goes_on =
        !texts.empty() && (texts.back().find('@') == std::string_view::npos || read_hours(part).is_whole);
    if (goes_on) texts.back() = {texts.back().begin(), part.end()};
    if (!goes_on) texts.push_back(part);
  }
  return texts;
}

}  // namespace

std::string both(const std::string& hours, const std::string& other_hours) {
  return hours + (hours.empty() || other_hours.empty() ? "" : "&") + other_hours;
}

std::vector<Clause> clauses_of(Tag conditional, Doubts& doubts, const Vehicle& vehicle) {
  std::vector<Clause> clauses;
  if (conditional.value.empty()) return clauses;
  for (const std::string_view text : clause_texts(conditional.value)) {
    const size_t at = text.find('@');
    Clause clause{.value = trimmed(text.substr(0, at)), .readable = at != std::string_view::npos};
    if (!clause.readable) clause.sure_hours.reset();
    if (clause.readable && !add_condition(clause, text.substr(at + 1), vehicle, doubts)) continue;
    if (!clause.readable) doubts.bar_for(conditional);
    clauses.push_back(std::move(clause));
  }
  return clauses;
}

Clause clause_during(std::string_view value, std::string_view hours, Doubts& doubts) {
  Clause clause{.value = value};
  add_hours(clause, hours, doubts);
  return clause;
}

}  // namespace kestrel::import
