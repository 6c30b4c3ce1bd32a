#include "store/rocks/safe_files.h"

#include <rocksdb/file_system.h>

#include <utility>

#include "base/remove_file.h"

namespace kestrel::store::rocks {
namespace {

using rocksdb::FSWritableFile;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

IOStatus status_of(const std::string& name, std::error_code failure) {
  return failure ? IOStatus::IOError(name, failure.message()) : IOStatus::OK();
}

// A sync writes a file's extents before its length. If the power is cut between the two, e2fsck drops the whole extent
// that passes the old length, with the synced writes in it. So the length goes ahead, as a hole. RocksDB passes over
// zeros in a log.
class LogFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  LogFile(std::string name, std::unique_ptr<FSWritableFile> file)
      : FSWritableFileOwnerWrapper(std::move(file)), name_(std::move(name)) {}

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, IODebugContext* context) override {
    if (const uint64_t end = GetFileSize(options, context) + data.size(); end > length_) {
      const bool is_empty = std::exchange(length_, (end / kStepBytes + 1) * kStepBytes) == 0;
      IOStatus status = resize(length_);
      if (status.ok() && !is_empty) status = Fsync(options, context);
      if (!status.ok()) return status;
    }
    return target()->Append(data, options, context);
  }
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  const rocksdb::DataVerificationInfo& /*checksum*/, IODebugContext* context) override {
    return Append(data, options, context);
  }
  IOStatus Close(const IOOptions& options, IODebugContext* context) override {
    resize(GetFileSize(options, context)).PermitUncheckedError();  // It may have been removed.
    return target()->Close(options, context);
  }

 private:
  static constexpr uint64_t kStepBytes = 16 << 20;

  IOStatus resize(uint64_t bytes) const {
    std::error_code failure;
    std::filesystem::resize_file(name_, bytes, failure);
    return status_of(name_, failure);
  }

  const std::string name_;
  uint64_t length_ = 0;
};

struct SafeFiles : rocksdb::FileSystemWrapper {
  SafeFiles() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}
  const char* Name() const override { return "SafeFiles"; }

  IOStatus NewWritableFile(const std::string& name, const rocksdb::FileOptions& options,
                           std::unique_ptr<FSWritableFile>* file, IODebugContext* context) override {
    IOStatus status = target()->NewWritableFile(name, options, file, context);
    if (status.ok() && name.ends_with(".log")) *file = std::make_unique<LogFile>(name, std::move(*file));
    return status;
  }
  IOStatus DeleteFile(const std::string& name, const IOOptions& /*options*/, IODebugContext* /*context*/) override {
    return status_of(name, remove_file(name));
  }
};

}  // namespace

rocksdb::Env& env_with_safe_files() {
  // Never destroyed, like the default one, whose threads it uses.
  static rocksdb::Env* const env = rocksdb::NewCompositeEnv(std::make_shared<SafeFiles>()).release();
  return *env;
}

}  // namespace kestrel::store::rocks
