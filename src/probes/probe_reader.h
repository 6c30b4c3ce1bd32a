#pragma once

#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/line_reader.h"
#include "base/text_table.h"
#include "kestrel/v1/kestrel.pb.h"
#include "probes/json_probe.h"

namespace kestrel::probes {

// Reads probes from JSON Lines, each line an object, or else from CSV. Both have the fields of probe_columns().
// The first line tells which. Never waits for more input than the probe that it returns.
class ProbeReader {
 public:
  // Throws a Failure if the input is neither.
  explicit ProbeReader(LineReader lines, FieldMap fields = {});

  // Nothing at the end. A bad row gives an error that names its line, and reading can go on. Throws a Failure at a
  // header that cannot be used.
  std::optional<Result<v1::Probe>> next();

  // Of the row last given.
  size_t line_number() const;
  // The headers' cells, or the objects' keys, that give no field. A later header or object may add to them.
  std::span<const std::string> ignored_columns() const;

 private:
  std::variant<LineReader, TextTable> source_;
  FieldMap fields_;
  std::vector<std::string> ignored_keys_;
};

}  // namespace kestrel::probes
