#include "support/temp_dir.h"

#include <cstdlib>
#include <string>

#include "base/error.h"

namespace kestrel::test {

TempDir::TempDir() {
  std::string pattern = std::filesystem::temp_directory_path() / "kestrel-test-XXXXXX";
  KESTREL_CHECK(mkdtemp(pattern.data()) != nullptr);
  path_ = pattern;
}

TempDir::~TempDir() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

std::optional<std::filesystem::path> real_data(std::string_view name) {
  const char* folder = std::getenv("KESTREL_REAL_DATA");
  if (folder == nullptr || *folder == '\0') return std::nullopt;
  return std::filesystem::path{folder} / name;
}

}  // namespace kestrel::test
