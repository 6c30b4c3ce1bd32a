#include "cli/daemon_options.h"

#include <fmt/chrono.h>
#include <google/protobuf/stubs/logging.h>
#include <spdlog/formatter.h>
#include <spdlog/spdlog.h>
#include <toml++/toml.h>
#include <unistd.h>

#include "net/json.h"

namespace kestrel::cli {
namespace {

class JsonLines final : public spdlog::formatter {
 public:
  void format(const spdlog::details::log_msg& entry, spdlog::memory_buf_t& out) override {
    const auto ms = std::chrono::duration_cast<std::chrono::milliseconds>(entry.time.time_since_epoch()).count();
    std::string message;
    net::append_json_string(message, {entry.payload.data(), entry.payload.size()});
    fmt::format_to(std::back_inserter(out), "{{\"time\":\"{:%FT%T}.{:03}Z\",\"level\":\"{}\",\"message\":{}}}\n",
                   fmt::gmtime(ms / 1000), ms % 1000, spdlog::level::to_string_view(entry.level), message);
  }

  std::unique_ptr<formatter> clone() const override { return std::make_unique<JsonLines>(); }
};

[[noreturn]] void refuse(const std::string& file, const toml::source_region& where, std::string_view why) {
  throw CLI::ValidationError{fmt::format("{}, line {}", file, where.begin.line), std::string{why}};
}

// A value as it would be written on the command line: one word, or one for each item of a list.
std::vector<std::string> words_of(const std::string& file, const toml::node& value) {
  if (value.is_string()) return {value.as_string()->get()};
  if (value.is_integer()) return {std::to_string(value.as_integer()->get())};
  if (value.is_floating_point()) return {fmt::to_string(value.as_floating_point()->get())};
  if (!value.is_array()) refuse(file, value.source(), "expected a string, a number or a list");
  std::vector<std::string> words;
  for (const toml::node& item : *value.as_array()) std::ranges::move(words_of(file, item), std::back_inserter(words));
  return words;
}

std::vector<std::string> word_of_flag(const std::string& file, const toml::node& value) {
  if (!value.is_boolean()) refuse(file, value.source(), "expected true or false");
  return {fmt::to_string(value.as_boolean()->get())};
}

toml::table parse(const std::string& file) {
  try {
    return toml::parse_file(file);
  } catch (const toml::parse_error& problem) {
    refuse(file, problem.source(), problem.description());
  }
}

// CLI11 2.1 reads files only for the top command, and takes much that is not TOML.
void read_config(CLI::App& app, const std::string& file) {
  for (const auto& [key, value] : parse(file)) {
    CLI::Option* option = app.get_option_no_throw(fmt::format("--{}", key.str()));
    if (option == nullptr || !option->get_configurable()) {
      refuse(
          file, key.source(),
          fmt::format("unknown key '{}'; the keys are the options in `kestrel {} --help`", key.str(), app.get_name()));
    }
    if (!option->empty()) continue;  // The command line wins.
    const bool is_flag = option->get_expected_max() == 0;
    option->add_result(is_flag ? word_of_flag(file, value) : words_of(file, value));
  }
}

// Protobuf would write straight to stderr. What it calls an error is a caller's bad text, which is refused.
void log_for_protobuf(google::protobuf::LogLevel level, const char* /*file*/, int /*line*/,
                      const std::string& message) {
  spdlog::log(level == google::protobuf::LOGLEVEL_FATAL ? spdlog::level::critical : spdlog::level::debug, "{}",
              message);
}

void set_log_format(const std::string& format) {
  google::protobuf::SetLogHandler(log_for_protobuf);
  if (format == "json") return spdlog::set_formatter(std::make_unique<JsonLines>());
  spdlog::set_pattern("%+");
}

}  // namespace

void add_daemon_options(CLI::App& app) {
  app.add_option_function<std::string>(
         "--config", [&app](const std::string& file) { read_config(app, file); },
         "A TOML file with any of these options as keys; the command line wins")
      ->check(CLI::ExistingFile)
      ->configurable(false);
  const auto format = std::make_shared<std::string>(isatty(STDERR_FILENO) != 0 ? "text" : "json");
  app.add_option("--log-format", *format, "By default text on a terminal, and else JSON lines")
      ->check(CLI::IsMember({"text", "json"}));
  app.final_callback([format] { set_log_format(*format); });
}

}  // namespace kestrel::cli
