#include "ingest/owner/region_reader.h"

#include "ingest/owner/in_step.h"
#include "ingest/owner/slices.h"
#include "snapshot/format.h"
#include "traffic/fix.h"

namespace kestrel::ingest {
namespace {

// A read spans under a second of the mission's probes, however few are the region's. On a busy node a region may get
// its turn less often than that, so a turn takes several reads; but not so many fixes that others wait long.
constexpr size_t kReadsInTurn = 12;
constexpr size_t kBytesInTurn = size_t{2} << 20;
// These span minutes of a platform's probes.
constexpr size_t kMostQueuedReads = 512;

constexpr Duration kRetryPause = 100ms;
// A read that was held up, or a follower's that waited for its owner, is made up for within this time.
constexpr Duration kBriefly = 2s;

size_t bytes_in(const store::RegionRead& read) { return fixes_in(read) * traffic::kPackedFixBytes; }

// A read's bytes lie in a reply that has those of all other regions in its call, and keep all of that in memory.
void let_go_of_reply(store::RegionRead& read) {
  size_t size = 0;
  for (const store::RegionRead::Item& item : read.items) size += item.bytes.size();
  const auto own = std::make_shared<std::string>(size, '\0');
  char* next = own->data();
  for (store::RegionRead::Item& item : read.items) {
    item.bytes = {next, item.bytes.copy(next, item.bytes.size())};
    next += item.bytes.size();
  }
  read.storage = own;
}

}  // namespace

snapshot::pb::Seal start_after(const store::Coverage& taken, const snapshot::pb::Seal& last) {
  snapshot::pb::Seal start;
  *start.mutable_coverage() = last.coverage();
  taken.save(*start.mutable_replay_from());
  taken.save(*start.mutable_checkpoint()->mutable_coverage());
  return start;
}

RegionReader::RegionReader(net::Loop& loop, ReadLanes& lanes, RegionId region, const snapshot::pb::Seal& start)
    : lanes_(lanes),
      region_(region),
      sealed_(start.coverage()),
      started_(loop.now()),
      dispensable_(snapshot::checkpoint_of(start).coverage()),
      cursor_(start.replay_from()),
      scope_(loop) {}

net::Task<Result<>> RegionReader::read(bool urgent) {
  const bool is_behind = behind_since_ || !cursor_.covers(sealed_);
  const bool is_far_behind = !cursor_.covers(sealed_) || (behind_since_ && scope_.now() - *behind_since_ > kBriefly);
  SharedReads& lane = is_far_behind ? lanes_.behind[region_.value % lanes_.behind.size()]
                      : is_behind   ? lanes_.briefly_behind
                                    : lanes_.live;
  const auto reading = lane.read({region_, cursor_, selection_});
  if (is_behind || urgent) lane.hurry();
  Result<store::RegionRead> read = co_await reading;
  const bool is_first = std::exchange(is_first_read_, false);

  behind_since_ = read && read->more ? std::optional{behind_since_.value_or(scope_.now())} : std::nullopt;
  if (!read) {
    co_await scope_.sleep(kRetryPause);
    co_return Result<>{};
  }
  if (is_first && !dispensable_.covers(read->skipped_to)) {
    has_gap_ = true;
    dispensable_ = sealed_;
  }
  if (read->skipped && (cursor_.covers(dispensable_) || !dispensable_.covers(read->skipped_to))) {
    co_return error(Code::kAborted, "another owner has got further, and the probes in between are trimmed");
  }
  // If the logs end short of the seal, as after a salvage, the rest will never come.
  if (read->complete_as_of >= started_) read->coverage.extend(sealed_);
  keep_logs_in_step(*read, cursor_);
  last_read_ = scope_.now();
  cursor_ = read->coverage;
  unread_bytes_ = read->unread_bytes;
  queued_bytes_ += bytes_in(*read);
  if (queue_.size() >= kReadsInTurn) let_go_of_reply(*read);
  queue_.push_back(std::move(*read));
  co_return Result<>{};
}

bool RegionReader::can_read_ahead(size_t room_bytes) const {
  const bool has_room = (queue_.size() < kReadsInTurn && queued_bytes_ < kBytesInTurn) ||
                        (queue_.size() < kMostQueuedReads && queued_bytes_ < room_bytes);
  return has_room && (behind_since_ || (has_reads() && scope_.now() - last_read_ > kBriefly));
}

std::vector<store::RegionRead> RegionReader::take_reads(size_t most_fixes) {
  std::vector<store::RegionRead> taken;
  const auto has_room = [&](size_t fixes) {
    return taken.size() < kReadsInTurn && fixes * traffic::kPackedFixBytes < kBytesInTurn;
  };
  for (size_t fixes = 0; !queue_.empty() && has_room(fixes) && (fixes += fixes_in(queue_.front())) <= most_fixes;) {
    taken.push_back(std::move(queue_.front()));
    queue_.pop_front();
  }
  if (taken.empty() && !queue_.empty()) taken.push_back(take_slice(queue_.front(), most_fixes));
  if (!queue_.empty()) taken.back().more = true;
  for (const store::RegionRead& read : taken) queued_bytes_ -= bytes_in(read);
  left_over_since_ = queue_.empty() ? std::nullopt : std::optional{behind_since().value_or(scope_.now())};
  return taken;
}

uint64_t RegionReader::backlog() const { return (unread_bytes_ + queued_bytes_) / traffic::kPackedFixBytes; }

}  // namespace kestrel::ingest
