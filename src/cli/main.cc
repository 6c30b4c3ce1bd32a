#include <link.h>
#include <linux/mman.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <regex>
#include <span>
#include <sstream>

#include "base/error.h"
#include "base/printable.h"
#include "base/text.h"
#include "cli/command.h"

namespace kestrel::cli {
namespace {

// Finds or makes the subcommand that `words` name. A group's summary lists its commands.
CLI::App& subcommand(CLI::App& root, const std::string& words) {
  CLI::App* app = &root;
  std::istringstream stream{words};
  for (std::string word; stream >> word;) {
    const auto found = app->get_subcommands([&](CLI::App* child) { return child->get_name() == word; });
    if (found.empty() && app != &root) {
      app->description(app->get_description() + (app->get_description().empty() ? "" : " | ") + word);
    }
    app->require_subcommand(1);
    app = found.empty() ? app->add_subcommand(word) : found.front();
  }
  return *app;
}

// CLI11 takes a leading zero for octal, so a padded id would name another road.
void read_integers_as_decimal(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    const std::string type = option->get_type_name();
    if (!type.starts_with("INT") && !type.starts_with("UINT")) continue;
    option->transform(
        [](const std::string& text) { return std::regex_replace(text, std::regex{R"(^([-+]?)0+(?=\d))"}, "$1"); });
  }
}

// In place of CLI11's "A subcommand is required", which hides both the mistyped word and the choices.
std::string describe_mistake(const CLI::App* root, const CLI::Error& problem) {
  const CLI::App* app = root;
  while (!app->get_subcommands().empty()) app = app->get_subcommands().front();
  if (app->get_require_subcommand_min() == 0) return CLI::FailureMessage::simple(root, problem);
  const std::vector<std::string> unknown = root->remaining(/*recurse=*/true);
  return root->help() + (unknown.empty() ? "" : fmt::format("kestrel: there is no command '{}'\n", unknown.front()));
}

int exit_code(Code code) {
  switch (code) {
    case Code::kInvalidArgument:
    case Code::kOutOfRange:
      return kExitBadInput;
    case Code::kUnavailable:
    case Code::kDeadlineExceeded:
      return kExitUnreachable;
    default:
      return kExitFailed;
  }
}

// A message may quote a file or a node.
void print_failure(std::string_view message) {
  fmt::print(stderr, "kestrel: ");
  for (const std::string_view line : split(message, '\n')) fmt::print(stderr, "{}\n", printable(line));
}

// For the first object, which is the program. These are only hints. See this folder's CMakeLists.txt.
int put_code_in_huge_pages(dl_phdr_info* program, size_t /*size*/, void* /*data*/) {
  for (const auto& segment : std::span{program->dlpi_phdr, program->dlpi_phnum}) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_X) == 0) continue;
    auto* const code =
        reinterpret_cast<void*>(program->dlpi_addr + segment.p_vaddr);  // NOLINT(performance-no-int-to-ptr)
    for (const int advice : {MADV_HUGEPAGE, MADV_POPULATE_READ, MADV_COLLAPSE}) madvise(code, segment.p_memsz, advice);
  }
  return 1;
}

int run(int argc, char** argv) {
  CLI::App root{"Exact travel times under live traffic.", "kestrel"};
  root.failure_message(describe_mistake);
  root.footer("Exit codes: 0 done, 1 failed, 2 bad input, 3 the cluster did not answer.");
  root.set_version_flag("--version", "kestrel " KESTREL_VERSION);
  std::ranges::sort(Command::all(), {}, &Command::words);
  std::map<const CLI::App*, Action> actions;
  for (const Command* command : Command::all()) {
    CLI::App& app = subcommand(root, command->words);
    app.description(command->summary);
    actions[&app] = command->define(app);
    read_integers_as_decimal(app);
  }
  try {
    root.parse(argc, argv);
  } catch (const CLI::ParseError& problem) {
    return root.exit(problem) == 0 ? kExitOk : kExitBadInput;
  }
  for (const auto& [app, action] : actions) {
    if (app->parsed()) return action();
  }
  return kExitBadInput;
}

}  // namespace
}  // namespace kestrel::cli

int main(int argc, char** argv) {
  dl_iterate_phdr(kestrel::cli::put_code_in_huge_pages, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_default_logger(spdlog::stderr_color_mt("kestrel"));
  try {
    return kestrel::cli::run(argc, argv);
  } catch (const kestrel::Failure& failure) {
    kestrel::cli::print_failure(failure.what());
    return kestrel::cli::exit_code(failure.code());
  } catch (const std::exception& problem) {
    kestrel::cli::print_failure(problem.what());
    return kestrel::cli::kExitFailed;
  }
}
