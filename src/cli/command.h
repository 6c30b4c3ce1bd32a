#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

namespace kestrel::cli {

// Runs a command once its options are parsed, and returns the exit code. It may throw a Failure instead.
using Action = std::function<int()>;

// One command of the program. Each file in this folder defines its own as a constant:
//
//   void add_options(CLI::App& app, Options& options) { app.add_option("--out", options.out, "Where to write it"); }
//   int build(const Options& options) { ... }
//   const Command kBuild{"map build", "Prepare a map from an OSM file", add_options, build};
//
// The commands' `--json` gives scripts an output that they can parse. It is off, as people read the default. Turn it
// on in any script. The gain is not measured, and no journal entry covers it.
struct Command {
  template <typename Options>
  Command(std::string words, std::string summary, void (*add_options)(CLI::App&, Options&), int (*run)(const Options&))
      : Command(std::move(words), std::move(summary), [=](CLI::App& app) -> Action {
          const auto options = std::make_shared<Options>();
          add_options(app, *options);
          return [=] { return run(*options); };
        }) {}

  static std::vector<const Command*>& all();

  std::string words;
  std::string summary;
  // Adds the options to the command's part of the command line.
  std::function<Action(CLI::App&)> define;

 private:
  Command(std::string words, std::string summary, std::function<Action(CLI::App&)> define);
};

// For options that take fractions. Unlike CLI::Range, this refuses NaN.
CLI::Validator between(double least, double most);

// The exit codes of every command.
constexpr int kExitOk = 0;
constexpr int kExitFailed = 1;  // The work failed, or a check found a difference.
constexpr int kExitBadInput = 2;
constexpr int kExitUnreachable = 3;

}  // namespace kestrel::cli
