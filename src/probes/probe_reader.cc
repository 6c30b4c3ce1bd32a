#include "probes/probe_reader.h"

#include <simdjson.h>

#include "base/text.h"
#include "probes/driver_id.h"
#include "probes/fields.h"
#include "probes/timestamp.h"

namespace kestrel::probes {
namespace {

std::optional<std::string_view> next_filled(LineReader& lines) {
  while (const std::optional<std::string_view> line = lines.next()) {
    if (!LineReader::damage_in(*line).empty()) return line;
    if (!trimmed(*line).empty()) return trimmed(*line);
  }
  return std::nullopt;
}

std::variant<LineReader, TextTable> recognize(LineReader lines) {
  const std::optional<std::string_view> first = next_filled(lines);
  if (!first) return lines;
  if (first->starts_with('[')) {
    fail(Code::kInvalidArgument, "{} line {}: a JSON array; write one object a line, as `jq -c '.[]'` does",
         lines.name(), lines.line_number());
  }
  lines.put_back();
  if (first->starts_with('{')) return lines;
  return TextTable{std::move(lines), probe_columns()};
}

// Protobuf refuses a whole batch for one string that is not UTF-8.
Result<std::string> utf8_cell(const TextTable& table, Field field) {
  const Result<std::string_view> cell = table.text(field);
  if (!cell) return error_of(cell);
  if (!simdjson::validate_utf8(*cell)) return table.fault("not UTF-8 text; save it as UTF-8");
  return std::string{*cell};
}

// A cell with no Latin letter or digit, such as a word for "unknown" in another script, loses only itself.
std::optional<double> optional_in(const TextTable& table, Field field) {
  const Result<std::optional<double>> number = table.optional_number(field);
  if (!number && simplified(value_or_fail(table.text(field))).empty()) return std::nullopt;
  return value_or_fail(number);
}

// Throws a Failure, as each of eight cells may be bad.
v1::Probe probe_in_row(const TextTable& table) {
  v1::Probe probe;
  probe.set_driver(value_or_fail(utf8_cell(table, kDriver)));
  if (const std::string_view fault = fault_in_driver_id(probe.driver()); !fault.empty())
    throw Failure{table.fault(kDriver, fault).value()};
  const std::optional<int64_t> unix_ms = parse_unix_ms(value_or_fail(table.text(kTime)));
  if (!unix_ms) throw Failure{table.fault(kTime, kNotATime).value()};
  probe.set_unix_ms(*unix_ms);
  probe.set_lon(value_or_fail(table.number(kLon)));
  probe.set_lat(value_or_fail(table.number(kLat)));
  if (const auto heading = optional_in(table, kHeading)) probe.set_heading(*heading);
  if (const auto speed = optional_in(table, kSpeed)) probe.set_speed(*speed);
  if (const auto accuracy = optional_in(table, kAccuracy)) probe.set_accuracy(*accuracy);
  probe.set_vehicle(value_or_fail(utf8_cell(table, kVehicle)));
  if (const auto sequence = table.names(kSequence) ? sequence_in(value_or_fail(table.text(kSequence))) : std::nullopt)
    probe.set_sequence(*sequence);
  return probe;
}

std::optional<Result<v1::Probe>> next_in(TextTable& table) {
  if (!table.next()) return std::nullopt;
  try {
    v1::Probe probe = probe_in_row(table);
    if (table.seems_cut_short()) return table.fault("the input ends within this row; if it is whole, add a line end");
    return probe;
  } catch (const Failure& failure) {
    return error(failure.code(), "{}", failure.what());
  }
}

std::optional<Result<v1::Probe>> next_in(LineReader& lines, const FieldMap& fields, std::vector<std::string>& ignored) {
  const std::optional<std::string_view> line = next_filled(lines);
  if (!line) return std::nullopt;
  const std::string_view damage = LineReader::damage_in(*line);
  Result<v1::Probe> probe =
      damage.empty() ? probe_in_json(*line, fields, &ignored) : error(Code::kInvalidArgument, "{}", damage);
  if (probe) return probe;
  return error(Code::kInvalidArgument, "{} line {}: {}", lines.name(), lines.line_number(), probe.error().message);
}

// Those of the first object, which is left to be read again.
std::vector<std::string> ignored_in(LineReader& lines, const FieldMap& fields) {
  const std::optional<std::string_view> line = next_filled(lines);
  if (!line) return {};
  lines.put_back();
  std::vector<std::string> ignored;
  std::ignore = probe_in_json(*line, fields, &ignored);
  return ignored;
}

}  // namespace

ProbeReader::ProbeReader(LineReader lines, FieldMap fields)
    : source_(recognize(std::move(lines))), fields_(std::move(fields)) {
  if (auto* const json = std::get_if<LineReader>(&source_)) {
    ignored_keys_ = ignored_in(*json, fields_);
  } else if (fields_ != FieldMap{}) {
    fail(Code::kInvalidArgument, "--field is for JSON, and the input is CSV");
  }
}

std::span<const std::string> ProbeReader::ignored_columns() const {
  const auto* const table = std::get_if<TextTable>(&source_);
  return table != nullptr ? table->ignored() : ignored_keys_;
}

std::optional<Result<v1::Probe>> ProbeReader::next() {
  auto* const json = std::get_if<LineReader>(&source_);
  return json != nullptr ? next_in(*json, fields_, ignored_keys_) : next_in(std::get<TextTable>(source_));
}

size_t ProbeReader::line_number() const {
  return std::visit([](const auto& source) { return source.line_number(); }, source_);
}

}  // namespace kestrel::probes
