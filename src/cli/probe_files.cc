#include "cli/probe_files.h"

#include <fmt/ranges.h>

#include "ingest/intake/probes.h"
#include "ingest/intake/taxi_roads.h"

namespace kestrel::cli {

void read_probes(LineReader lines, const probes::FieldMap& fields, BadRows& bad_rows,
                 const std::function<bool(const v1::Probe&, size_t line)>& take) {
  probes::ProbeReader reader{std::move(lines), fields};
  size_t columns_told = 0;
  while (true) {
    std::optional<Result<v1::Probe>> probe = reader.next();
    if (const auto ignored = reader.ignored_columns(); ignored.size() > columns_told) {
      tell(fmt::format("Ignoring the columns {}", ignored.subspan(std::exchange(columns_told, ignored.size()))));
    }
    if (!probe) return;
    if (!*probe) {
      bad_rows.add(probe->error().message);
    } else if (!take(**probe, reader.line_number())) {
      return;
    }
  }
}

void OldProbeOptions::add_to(CLI::App& app, const std::string& files_help) {
  app.add_option("FILE", files, files_help)->required();
  app.add_option("--field", fields, "FIELD=PATH: where JSON has a field, as in lon=location.coordinates.0")
      ->allow_extra_args(false);
  app.add_option("--vehicle-labels,--car-labels", car_labels,
                 "Further vehicle labels, as for `node`: sedan,scooter=motorbike")
      ->delimiter(',')
      ->allow_extra_args(false);
}

ByProfile<std::vector<traffic::Fix>> OldProbeOptions::read(const map::Map& map, const std::vector<Profile>& profiles,
                                                           BadRows& bad_rows, std::vector<std::string> labels) const {
  const probes::FieldMap field_map = value_or_fail(probes::parse_field_map(fields));
  labels.insert(labels.end(), car_labels.begin(), car_labels.end());
  const ingest::CarLabels cars{labels};
  size_t ignored = 0;
  ingest::IgnoredLabels ignored_labels;
  ByProfile<std::vector<traffic::Fix>> all;
  for (const std::string& file : files) {
    read_probes(LineReader::open(file), field_map, bad_rows, [&](const v1::Probe& probe, size_t line) {
      // Each is judged as of its own time, however long ago that was.
      const Result<traffic::Fix> fix = ingest::to_fix(probe, probe.unix_ms());
      if (!fix) bad_rows.add(fmt::format("{} line {}: {}", file, line, fix.error().message));
      bool is_ignored = fix.has_value();
      const std::optional<Profile> own = cars.profile_of(probe.vehicle());
      for (const Profile profile : profiles) {
        const bool counts = own == profile || (profile == Profile::kCar && cars.has(probe.vehicle()));
        is_ignored &= !counts;
        if (!fix || !counts) continue;
        if (own == profile || !ingest::is_off_cars_roads(map, *own, fix->place)) all[profile].push_back(*fix);
      }
      if (is_ignored) {
        ++ignored;
        ignored_labels.note(ingest::label_to_name(probe.vehicle()), {});
      }
      return true;
    });
  }
  if (ignored > 0) {
    fmt::print(stderr, "Ignoring {} probes of the vehicles {}, which have no profile here; see --vehicle-labels\n",
               ignored, ignored_labels.list({}));
  }
  const auto identity = [](const traffic::Fix& fix) { return std::pair{fix.unix_ms, fix.driver}; };
  for (std::vector<traffic::Fix>& fixes : all) {
    std::ranges::stable_sort(fixes, {}, identity);
    fixes.erase(std::ranges::unique(fixes, {}, identity).begin(), fixes.end());
  }
  return all;
}

}  // namespace kestrel::cli
