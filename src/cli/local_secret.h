// The secret of nodes that are given none. They listen on loopback, and one user's nodes and commands all find the same
// file, so that nothing has to be set up. The machine's other users, and whoever comes through a proxy, do not have it.
#pragma once

#include <filesystem>

namespace kestrel::cli {

// kestrel/secret in $XDG_STATE_HOME, or else in ~/.local/state. It may not exist.
std::filesystem::path local_secret_path();

// Writes a random secret that only this user can read, unless the file exists. Any number of processes may do so at
// once. Throws a Failure.
void make_secret_if_missing(const std::filesystem::path& file);

}  // namespace kestrel::cli
