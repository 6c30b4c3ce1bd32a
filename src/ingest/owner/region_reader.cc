#include "ingest/owner/region_reader.h"

#include "ingest/owner/in_step.h"
#include "traffic/fix.h"

namespace kestrel::ingest {
namespace {

// A read spans under a second of the mission's probes, however few are the region's. On a busy node a region may get
// its turn less often than that, so a turn takes several reads; but not so many fixes that others wait long.
constexpr size_t kMaxQueuedReads = 12;
constexpr size_t kMaxQueuedBytes = size_t{2} << 20;

constexpr Duration kRetryPause = 100ms;

}  // namespace

RegionReader::RegionReader(net::Loop& loop, ReadLanes& lanes, RegionId region, const snapshot::pb::Seal& start)
    : lanes_(lanes), region_(region), sealed_(start.coverage()), cursor_(start.replay_from()), scope_(loop) {}

net::Task<Result<>> RegionReader::read(bool urgent) {
  const bool is_behind = behind_since_ || !cursor_.covers(sealed_);
  SharedReads& lane = is_behind ? lanes_.behind[region_.value % lanes_.behind.size()] : lanes_.live;
  const auto reading = lane.read({region_, cursor_, selection_});
  if (is_behind || urgent) lane.hurry();
  Result<store::RegionRead> read = co_await reading;

  behind_since_ = read && read->more ? std::optional{behind_since_.value_or(scope_.now())} : std::nullopt;
  if (!read) {
    co_await scope_.sleep(kRetryPause);
    co_return Result<>{};
  }
  if (read->skipped && cursor_.covers(sealed_)) {
    co_return error(Code::kAborted, "another owner has got further, and the probes in between are trimmed");
  }
  keep_logs_in_step(*read, cursor_);
  cursor_ = read->coverage;
  unread_bytes_ = read->unread_bytes;
  for (const store::RegionRead::Item& item : read->items) queued_bytes_ += item.bytes.size();
  queue_.push_back(std::move(*read));
  co_return Result<>{};
}

bool RegionReader::can_read_ahead() const {
  return behind_since_ && queue_.size() < kMaxQueuedReads && queued_bytes_ < kMaxQueuedBytes;
}

std::vector<store::RegionRead> RegionReader::take_reads() {
  queued_bytes_ = 0;
  return std::exchange(queue_, {});
}

uint64_t RegionReader::backlog() const { return (unread_bytes_ + queued_bytes_) / traffic::kPackedFixBytes; }

}  // namespace kestrel::ingest
