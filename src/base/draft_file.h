#pragma once

#include <cerrno>
#include <filesystem>
#include <string_view>
#include <system_error>

namespace kestrel {

// A file that appears under its name whole or not at all. Until then it lies beside that name, and an earlier file
// stays as it was. A draft that is never put in place is removed.
//
//   const DraftFile draft{file};
//   write(draft.path());
//   draft.put_in_place(DraftFile::kSynced);
class DraftFile {
 public:
  // kSynced is whole after a power cut too. kUnsynced is for what is large, and only ever made again on request.
  enum Durability { kUnsynced, kSynced };

  // Removes the drafts that killed programs have left in a folder, of the files whose names start so.
  static void remove_abandoned(const std::filesystem::path& folder, std::string_view start = "");

  // Makes an empty file if it can, and locks it to show that it is not abandoned. Of several drafts of one file, the
  // last to be put in place stays.
  explicit DraftFile(const std::filesystem::path& file);
  DraftFile(const DraftFile&) = delete;
  ~DraftFile();

  // Where to write. Flush before put_in_place().
  const std::filesystem::path& path() const { return draft_; }
  // Throws a Failure, also if nothing was written.
  void put_in_place(Durability durability) const;
  // Removes the earlier file, if any, where it must not be seen beside another that is new. Throws a Failure.
  void remove_earlier() const;
  // Throws a Failure that names the file.
  [[noreturn]] void fail_to_write(std::error_code cause = {errno, std::generic_category()}) const;

 private:
  std::filesystem::path file_;
  std::filesystem::path draft_;
  int lock_ = -1;
};

}  // namespace kestrel
