#include "cli/local_secret.h"

#include <fmt/ranges.h>
#include <pwd.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <cstring>

#include "base/error.h"
#include "base/scope_exit.h"

namespace kestrel::cli {
namespace {

namespace fs = std::filesystem;

fs::path path_in(const char* variable) {
  const char* value = std::getenv(variable);
  return value == nullptr ? "" : value;
}

fs::path home() {
  if (fs::path named = path_in("HOME"); named.is_absolute()) return named;
  const passwd* user = getpwuid(getuid());
  return user == nullptr ? "/" : user->pw_dir;
}

std::string random_secret() {
  std::array<uint8_t, 32> bytes{};
  KESTREL_CHECK(getentropy(bytes.data(), bytes.size()) == 0);
  return fmt::format("{:02x}\n", fmt::join(bytes, ""));
}

}  // namespace

fs::path local_secret_path() {
  const fs::path state = path_in("XDG_STATE_HOME");
  return (state.is_absolute() ? state : home() / ".local/state") / "kestrel/secret";
}

void make_secret_if_missing(const fs::path& file) {
  std::error_code ignored;  // Making the draft then says what is wrong.
  if (fs::exists(file, ignored)) return;
  fs::create_directories(file.parent_path(), ignored);
  const auto check = [&file](bool succeeded) {
    if (succeeded) return;
    fail(Code::kInvalidArgument, "cannot write {}: {}; set XDG_STATE_HOME to a folder of yours, or give --secret-file",
         file.string(), std::strerror(errno));
  };

  std::string draft = file.string() + ".XXXXXX";
  const int descriptor = mkstemp(draft.data());
  check(descriptor >= 0);
  const ScopeExit remove_draft{[&] {
    close(descriptor);
    unlink(draft.c_str());
  }};
  const std::string secret = random_secret();
  check(write(descriptor, secret.data(), secret.size()) == std::ssize(secret) && fsync(descriptor) == 0);
  // Unlike renaming, linking leaves the first writer's secret in place.
  check(link(draft.c_str(), file.c_str()) == 0 || errno == EEXIST);
}

}  // namespace kestrel::cli
