#include "store/rocks/lost_writes.h"

#include <array>

#include "base/hash.h"

namespace kestrel::store::rocks {
namespace {

using rocksdb::Status;

// The start of every link's key. Alone, it is a row that only a chain's first write adds, and that stays.
constexpr const char* kAnchor = "#";

}  // namespace

Status SyncMark::open(const std::filesystem::path& path) {
  rocksdb::Env& env = *rocksdb::Env::Default();
  const Status made = env.FileExists(path).ok() ? Status::OK() : rocksdb::WriteStringToFile(&env, "", path);
  return made.ok() ? env.NewRandomRWFile(path, &file_, {}) : made;
}

uint64_t SyncMark::read() const {
  std::array<uint64_t, 2> words{};
  rocksdb::Slice read;
  const bool whole = file_->Read(0, sizeof words, &read, reinterpret_cast<char*>(words.data())).ok();
  return whole && words[1] == mix64(words[0]) ? words[0] : 0;
}

Status SyncMark::write(uint64_t sequence) {
  const std::array words{sequence, mix64(sequence)};
  return file_->Write(0, {reinterpret_cast<const char*>(words.data()), sizeof words});
}

Status WriteChain::load(rocksdb::DB& db, Families families) {
  const rocksdb::Slice end{"$"};
  rocksdb::ReadOptions options;
  options.iterate_upper_bound = &end;
  size_t rows = 0;
  links_.clear();
  for (rocksdb::ColumnFamilyHandle* family : families) {
    const std::unique_ptr<rocksdb::Iterator> row{db.NewIterator(options, family)};
    for (row->Seek(kAnchor); row->Valid(); row->Next(), ++rows) links_.insert(row->key().ToString());
    if (!row->status().ok()) return row->status();
  }
  const bool anchored = links_.erase(kAnchor) == 1;
  broken_ = rows > 0 && !(anchored && links_.size() == 1 && rows == 2 * families.size());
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
