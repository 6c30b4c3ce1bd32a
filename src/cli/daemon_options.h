// The options of commands that run as services.
#pragma once

#include "cli/command.h"

namespace kestrel::cli {

// Adds --config, a TOML file whose keys are the command's other options, and --log-format. Call it before adding any
// other option, since options take effect in the order in which they were added.
void add_daemon_options(CLI::App& app);

}  // namespace kestrel::cli
