#include "tools/sim/record.h"

#include <cstring>
#include <utility>

#include "net/json.h"

namespace kestrel::sim {
namespace {

constexpr uint32_t kVersion = 3;

}  // namespace

RecordWriter::RecordWriter(std::filesystem::path file) : file_(std::move(file)), out_(file_) {
  if (!out_) fail(Code::kInvalidArgument, "cannot write {}: {}", file_.string(), std::strerror(errno));
  pb::RecordLine first;
  first.set_version(kVersion);
  write(first);
}

void RecordWriter::write(const pb::RecordLine& line) {
  const std::string text = net::to_json(line) + '\n';
  const std::lock_guard lock{mutex_};
  out_ << text << std::flush;
}

Result<> RecordWriter::close() {
  pb::RecordLine last;
  last.set_end(true);
  write(last);
  if (!out_) return error(Code::kDataLoss, "could not write all of {}; is the disk full?", file_.string());
  return {};
}

RecordReader::RecordReader(std::filesystem::path file) : file_(std::move(file)), in_(file_) {
  if (!in_) fail(Code::kInvalidArgument, "cannot read {}: {}", file_.string(), std::strerror(errno));
}

std::optional<std::string> RecordReader::next_whole_line() {
  std::string piece;
  in_.clear();
  std::getline(in_, piece);
  unfinished_line_ += piece;
  if (!in_.good()) return std::nullopt;
  ++line_number_;
  return std::exchange(unfinished_line_, {});
}

std::optional<pb::RecordLine> RecordReader::next() {
  while (const std::optional<std::string> text = next_whole_line()) {
    pb::RecordLine line;
    const Result<> parsed = net::from_json(*text, line);
    if (line_number_ == 1 && (!parsed || line.version() < 1 || line.version() > kVersion)) {
      fail(Code::kInvalidArgument, "{} is not a record of version 1 to {}; make one with `kestrel load --record`",
           file_.string(), kVersion);
    }
    if (!parsed) fail(Code::kInvalidArgument, "{}, line {}: {}", file_.string(), line_number_, parsed.error().message);
    if (line_number_ == 1) version_ = line.version();
    line.set_record_version(version_);
    ended_ = line.end();
    if (line.has_matrix() || line.has_route()) return line;
  }
  return std::nullopt;
}

}  // namespace kestrel::sim
