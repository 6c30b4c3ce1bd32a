#include "probes/json_probe.h"

#include <simdjson.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <unordered_map>

#include "base/line_reader.h"
#include "base/text.h"
#include "probes/driver_id.h"
#include "probes/fields.h"
#include "probes/timestamp.h"

namespace kestrel::probes {
namespace {

using Json = simdjson::dom::element;

struct Name {
  Field field = kFieldCount;
  // Lower wins: 0 as the API spells it, 1 for that name spelt otherwise, then the other names in turn, and last
  // those that begin with a mark.
  size_t rank = SIZE_MAX;
};

// Log shippers add keys of their own, such as "@timestamp" and "_time".
bool is_marked(std::string_view key) { return std::isalpha(static_cast<unsigned char>(key.front())) == 0; }

Name name_of(std::string_view key) {
  static const auto& api = *v1::Probe::descriptor();
  for (int field = 0; field < kFieldCount; ++field) {
    if (key == api.field(field)->json_name() || key == api.field(field)->name()) return {static_cast<Field>(field), 0};
  }
  static const auto names = [] {
    std::unordered_map<std::string, Name> all;
    const std::vector<TextTable::Column> columns = probe_columns();
    for (size_t field = 0; field < columns.size(); ++field) {
      size_t rank = 0;
      for (const std::string_view name : columns[field].names)
        all[simplified(name)] = {static_cast<Field>(field), ++rank};
    }
    return all;
  }();
  const auto found = names.find(simplified(key));
  if (found == names.end()) return {};
  return {found->second.field, found->second.rank + (is_marked(key) ? names.size() : 0)};
}

// A stream's objects nearly all have the same keys in the same order, and a name takes long to look up.
class LastKeys {
 public:
  Name name_at(size_t place, std::string_view key) {
    auto& [last, name] = keys_[place % keys_.size()];
    if (last != key) name = name_of(last = key);
    return name;
  }

 private:
  std::array<std::pair<std::string, Name>, 64> keys_;
};

// The API lets any number be quoted.
std::optional<double> number_in(Json value) {
  if (value.is_string()) return parse_number<double>(value.get_string().value_unsafe());
  return value.is_number() ? std::optional{value.get_double().value_unsafe()} : std::nullopt;
}

std::string text_in(Json value) {
  if (value.is_int64()) return std::to_string(value.get_int64().value_unsafe());
  return value.is_string() ? std::string{value.get_string().value_unsafe()} : simdjson::minify(value);
}

// Each of these gives what is wrong with the value, or an empty string once it has set the field.
std::string_view set_time(Name name, Json value, v1::Probe& probe) {
  if (name.rank > 0) {
    const std::optional<int64_t> unix_ms =
        value.is_int64() ? unix_ms_of_count(value.get_double().value_unsafe()) : parse_unix_ms(text_in(value));
    if (!unix_ms) return kNotATime;
    probe.set_unix_ms(*unix_ms);
    return "";
  }
  const double unix_ms = number_in(value).value_or(NAN);
  if (unix_ms != std::trunc(unix_ms) || std::abs(unix_ms) >= 0x1p63) return "expected a whole number of 64 bits";
  probe.set_unix_ms(static_cast<int64_t>(unix_ms));
  return "";
}

std::string_view set_field(Name name, Json value, v1::Probe& probe) {
  if (name.field == kTime) return set_time(name, value, probe);
  if (name.field == kSequence) {
    if (const std::optional<uint64_t> sequence = sequence_in(text_in(value))) probe.set_sequence(*sequence);
    return "";
  }
  if (name.field == kDriver || name.field == kVehicle) {
    if (!value.is_string() && !value.is_int64() && !value.is_uint64()) return "expected a string";
    *(name.field == kDriver ? probe.mutable_driver() : probe.mutable_vehicle()) = text_in(value);
    return name.field == kDriver ? fault_in_driver_id(probe.driver()) : "";
  }
  const std::optional<double> number = number_in(value);
  if (!number) return "expected a number";
  constexpr std::array kSetters{&v1::Probe::set_lon, &v1::Probe::set_lat, &v1::Probe::set_heading,
                                &v1::Probe::set_speed, &v1::Probe::set_accuracy};
  (probe.*kSetters.at(name.field - kLon))(*number);
  return "";
}

Result<v1::Probe> if_complete(v1::Probe probe) {
  const char* missing = probe.driver().empty()    ? "driver"
                        : probe.unix_ms() == 0    ? "unixMs"
                        : std::isnan(probe.lon()) ? "lon"
                        : std::isnan(probe.lat()) ? "lat"
                                                  : nullptr;
  if (missing != nullptr) return error(Code::kInvalidArgument, "{} is missing or empty", missing);
  return probe;
}

bool is_pointed_into(std::string_view key, const FieldMap& fields) {
  return std::ranges::any_of(fields, [&](std::string_view pointer) {
    return !pointer.empty() && pointer.substr(1, pointer.find('/', 1) - 1) == key;
  });
}

// Bounded, as a stream's keys may all differ.
void note_once(std::string_view key, std::vector<std::string>& keys) {
  constexpr size_t kMostKeys = 200;
  constexpr size_t kLongestKey = 200;
  key = key.substr(0, kLongestKey);
  if (keys.size() < kMostKeys && std::ranges::find(keys, key) == keys.end()) keys.emplace_back(key);
}

// Names the keys that lie beside the paths that lead into a value.
void note_unused_within(const std::string& pointer, Json value, const FieldMap& fields,
                        std::vector<std::string>& keys) {
  simdjson::dom::object object;
  if (value.get(object) != simdjson::SUCCESS) return;
  for (const auto [key, inner] : object) {
    const std::string path = fmt::format("{}/{}", pointer, key);
    const auto is_on_path = [&](std::string_view field) {
      return field.starts_with(path) && (field.size() == path.size() || field[path.size()] == '/');
    };
    std::ranges::any_of(fields, is_on_path) ? note_unused_within(path, inner, fields, keys) : note_once(path, keys);
  }
}

// The parser refuses a whole document for one whole number beyond 64 bits, such as a SIM card's. The API lets any
// number be quoted, so quoting those changes no meaning.
std::string with_long_numbers_quoted(std::string_view json) {
  constexpr size_t kMostSafeDigits = 18;
  std::string quoted;
  while (!json.empty()) {
    size_t size = std::clamp<size_t>(json.find_first_not_of("+-.0123456789eE"), 1, json.size());
    if (json.front() == '"') {
      while (size < json.size() && json[size] != '"') size += json[size] == '\\' ? 2 : 1;
      size = std::min(size + 1, json.size());
    }
    const std::string_view token = json.substr(0, size);
    const bool is_long = size > kMostSafeDigits && token.find_first_not_of("-0123456789") == std::string_view::npos;
    quoted += is_long ? fmt::format(R"("{}")", token) : token;
    json.remove_prefix(size);
  }
  return quoted;
}

bool is_absent(Json value) { return value.is_null() || (value.is_string() && value.get_string_length().value() == 0); }

}  // namespace

Result<FieldMap> parse_field_map(std::span<const std::string> entries) {
  FieldMap fields;
  for (const std::string& entry : entries) {
    const size_t sign = entry.find('=');
    const Field field = name_of(std::string_view{entry}.substr(0, sign)).field;
    if (field == kFieldCount || sign >= entry.size() - 1) {
      return error(Code::kInvalidArgument,
                   "'{}' is not FIELD=PATH, with one of driver, time, lon, lat, heading, speed, accuracy, vehicle "
                   "and sequence",
                   entry);
    }
    std::string& pointer = fields[field] = entry.substr(sign + 1);
    if (pointer.starts_with('/')) continue;
    pointer.insert(0, ".");
    std::ranges::replace(pointer, '.', '/');
  }
  return fields;
}

Result<v1::Probe> probe_in_json(std::string_view json, const FieldMap& fields, std::vector<std::string>* ignored) {
  if (json.size() > LineReader::kMaxLineBytes) return error(Code::kInvalidArgument, "{}", LineReader::damage_in(json));
  thread_local simdjson::dom::parser parser;
  simdjson::dom::object object;
  simdjson::error_code problem = parser.parse(json.data(), json.size()).get(object);
  if (problem == simdjson::NUMBER_ERROR) {
    const std::string quoted = with_long_numbers_quoted(json);
    problem = parser.parse(quoted.data(), quoted.size()).get(object);
  }
  if (problem != simdjson::SUCCESS) {
    if (problem == simdjson::INCORRECT_TYPE) return error(Code::kInvalidArgument, "expected an object");
    return error(Code::kInvalidArgument, "malformed JSON: {}", simdjson::error_message(problem));
  }

  struct Member {
    Name name;
    std::string_view key;
    Json value;
  };
  std::array<Member, kFieldCount> chosen;
  std::array<Name, kFieldCount> empty;
  thread_local LastKeys keys;
  for (size_t place = 0; const auto [key, value] : object) {
    const Name name = keys.name_at(place++, key);
    if (name.field == kFieldCount || is_pointed_into(key, fields)) continue;
    if (is_absent(value)) {
      empty[name.field].rank = std::min(empty[name.field].rank, name.rank);
    } else if (name.rank <= chosen[name.field].name.rank) {
      chosen[name.field] = {name, key, value};
    }
  }
  for (size_t field = 0; field < kHeading; ++field) {
    const Member& member = chosen[field];
    const bool stands_in = !member.key.empty() && empty[field].rank < member.name.rank;
    if (stands_in && (is_marked(member.key) || (ignored != nullptr && std::ranges::count(*ignored, member.key) > 0)))
      chosen[field] = {};
  }
  for (size_t field = 0; field < kFieldCount; ++field) {
    if (fields[field].empty()) continue;
    Json value;
    const bool is_given = object.at_pointer(fields[field]).get(value) == simdjson::SUCCESS && !value.is_null();
    if (!is_given && field >= kHeading && ignored != nullptr) {
      const std::string& name = v1::Probe::descriptor()->field(static_cast<int>(field))->name();
      note_once(fmt::format("{} where {} is missing", name, fields[field]), *ignored);
    }
    // A time may then have any form, and any other field must be what the API takes.
    chosen[field] =
        is_given ? Member{{static_cast<Field>(field), field == kTime ? 1U : 0U}, fields[field], value} : Member{};
  }

  v1::Probe probe;
  // A coordinate that is missing or misspelt must not pass for 0, which is a real one.
  probe.set_lon(NAN);
  probe.set_lat(NAN);
  Result<> status;
  for (Member& member : chosen) {
    if (member.key.empty()) continue;
    const std::string_view problem = set_field(member.name, member.value, probe);
    if (problem.empty()) continue;
    // A key such as "course" may mean something else to the sender.
    if (member.name.field >= kHeading && member.name.rank > 0) {
      member = {};
    } else if (status) {
      status = error(Code::kInvalidArgument, "{}: {}", member.key, problem);
    }
  }
  if (ignored != nullptr) {
    for (size_t place = 0; const auto [key, value] : object) {
      const Name name = keys.name_at(place++, key);
      if (is_pointed_into(key, fields)) {
        note_unused_within(fmt::format("/{}", key), value, fields, *ignored);
      } else if (name.field == kFieldCount ||
                 (!is_absent(value) &&
                  (!fields[name.field].empty() || (name.rank > 0 && key != chosen[name.field].key)))) {
        note_once(key, *ignored);
      }
    }
  }
  return status.and_then([&] { return if_complete(std::move(probe)); });
}

}  // namespace kestrel::probes
