// Files of probes, as the commands read them.
#pragma once

#include <functional>

#include "cli/command.h"
#include "map/map.h"
#include "probes/bad_rows.h"
#include "probes/probe_reader.h"
#include "traffic/fix.h"

namespace kestrel::cli {

using probes::BadRows;

// Gives each good row to `take`, with its line, until that returns false.
void read_probes(LineReader lines, const probes::FieldMap& fields, BadRows& bad_rows,
                 const std::function<bool(const v1::Probe&, size_t line)>& take);

// Probes of any date, in any order.
struct OldProbeOptions {
  void add_to(CLI::App& app, const std::string& files_help);
  // Those that would count towards the speeds of each of these profiles, by time and without repeats. It tells of
  // those whose label has no such profile. The options' labels outrank `labels`.
  ByProfile<std::vector<traffic::Fix>> read(const map::Map& map, const std::vector<Profile>& profiles,
                                            BadRows& bad_rows, std::vector<std::string> labels = {}) const;

  std::vector<std::string> files;
  std::vector<std::string> fields;
  std::vector<std::string> car_labels;
};

}  // namespace kestrel::cli
