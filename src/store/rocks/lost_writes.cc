#include "store/rocks/lost_writes.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <system_error>
#include <utility>

#include "base/hash.h"
#include "base/text.h"

namespace kestrel::store::rocks {
namespace {

using rocksdb::Status;

// The start of every link's key. Alone, it is a row that only a chain's first write adds, and that stays.
constexpr const char* kAnchor = "#";

}  // namespace

std::optional<FilePlace> FilePlace::of(const std::filesystem::path& file) {
  struct statx facts{};
  if (statx(AT_FDCWD, file.c_str(), 0, STATX_INO | STATX_BTIME, &facts) != 0) return std::nullopt;
  return FilePlace{mix64(mix64(mix64(facts.stx_ino) ^ facts.stx_btime.tv_sec) ^ facts.stx_btime.tv_nsec) | 1,
                   facts.stx_btime.tv_sec * 1000 + facts.stx_btime.tv_nsec / 1'000'000};
}

Status SyncMark::open(const std::filesystem::path& path) {
  rocksdb::Env& env = *rocksdb::Env::Default();
  Status status = env.FileExists(path);
  if (status.IsNotFound()) status = rocksdb::WriteStringToFile(&env, "", path);
  if (status.ok()) status = env.NewRandomRWFile(path, &file_, {});
  // An earlier process may have lowered it, and ended before it could sync.
  if (status.ok()) status = file_->Fsync();

  std::array<uint64_t, 2> words{};
  rocksdb::Slice read;
  if (status.ok()) status = file_->Read(0, sizeof words, &read, reinterpret_cast<char*>(words.data()));
  if (!status.ok()) return status;
  sequence_ = words[1] == mix64(words[0]) ? words[0] : 0;

  const std::optional<FilePlace> found = FilePlace::of(path);
  if (!found) return Status::IOError(path.string(), std::generic_category().message(errno));
  place_ = *found;
  return status;
}

Status SyncMark::write(uint64_t sequence) {
  const std::array words{sequence, mix64(sequence)};
  const Status written = file_->Write(0, {reinterpret_cast<const char*>(words.data()), sizeof words});
  return written.ok() && sequence < std::exchange(sequence_, sequence) ? file_->Sync() : written;
}

Status WriteChain::load(rocksdb::DB& db, Families families) {
  const rocksdb::Slice end{"$"};
  rocksdb::ReadOptions options;
  options.iterate_upper_bound = &end;
  size_t rows = 0;
  links_.clear();
  bool has_bare_family = false;
  for (rocksdb::ColumnFamilyHandle* family : families) {
    const size_t rows_before = rows;
    const std::unique_ptr<rocksdb::Iterator> row{db.NewIterator(options, family)};
    for (row->Seek(kAnchor); row->Valid(); row->Next(), ++rows) links_.insert(row->key().ToString());
    if (!row->status().ok()) return row->status();
    has_bare_family |= rows - rows_before < 2;
  }
  const bool anchored = links_.erase(kAnchor) == 1;
  broken_ = rows > 0 && !(anchored && links_.size() == 1 && rows == 2 * families.size());
  // A link has the number just before those of its own write.
  first_unseen_ = has_bare_family ? 0 : UINT64_MAX;
  for (const std::string& link : links_)
    first_unseen_ = std::min(first_unseen_, parse_number<uint64_t>(std::string_view{link}.substr(1)).value_or(0) + 2);
  return Status::OK();
}

Status WriteChain::extend(rocksdb::WriteBatch& batch, Families families, uint64_t sequence) {
  const std::string link = kAnchor + std::to_string(sequence);
  Status status;
  for (rocksdb::ColumnFamilyHandle* family : families) {
    for (const std::string& old : links_) status = status.ok() ? batch.Delete(family, old) : status;
    if (status.ok() && (broken_ || links_.empty())) status = batch.Put(family, kAnchor, "");
    if (status.ok()) status = batch.Put(family, link, "");
  }
  links_ = {link};
  broken_ = false;
  return status;
}

}  // namespace kestrel::store::rocks
