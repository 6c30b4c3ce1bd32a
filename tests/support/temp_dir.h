#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

namespace kestrel::test {

// A new, empty folder, removed with everything in it when this object ends.
class TempDir {
 public:
  TempDir();
  ~TempDir();
  TempDir(const TempDir&) = delete;
  TempDir& operator=(const TempDir&) = delete;

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path operator/(std::string_view name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

// A file under $KESTREL_REAL_DATA, such as "maps/porto.osm.pbf". Nothing if that is unset: skip the test then.
std::optional<std::filesystem::path> real_data(std::string_view name);

}  // namespace kestrel::test
