#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>
#include <string>
#include <vector>

namespace kestrel::cli {

// Runs a command once its options are parsed, and returns the exit code. It may throw a Failure instead.
using Action = std::function<int()>;

// One command of the program. Each file in this folder defines its own as a constant:
//
//   const Command kBuild{"map build", "Prepare a map from an OSM file", [](CLI::App& app) -> Action {
//     auto options = std::make_shared<Options>();
//     app.add_option("--out", options->out, "Where to write the map")->required();
//     return [options] { return build(*options); };
//   }};
struct Command {
  Command(std::string words, std::string summary, std::function<Action(CLI::App&)> define);

  static std::vector<const Command*>& all();

  std::string words;
  std::string summary;
  std::function<Action(CLI::App&)> define;
};

// The exit codes of every command.
constexpr int kExitOk = 0;
constexpr int kExitFailed = 1;  // The work failed, or a check found a difference.
constexpr int kExitBadInput = 2;
constexpr int kExitUnreachable = 3;

}  // namespace kestrel::cli
