#include "store/replica/writer.h"

namespace kestrel::store {
namespace {

constexpr Duration kQuorumTimeout = 3s;
constexpr Duration kLongestHold = 2s;
constexpr uint64_t kMaxWaitingBytes = uint64_t{64} << 20;

}  // namespace

Writer::Writer(net::Scope& scope, Storage& storage, const Roster& roster, const MemberLinks& peers, Logs& logs)
    : scope_(scope), storage_(storage), roster_(roster), peers_(peers), logs_(logs) {}

void Writer::begin() {
  if (!is_outrun()) write(Entry{std::span<const Part>{}});
}

void Writer::append(Entry batch, Done done) {
  held_bytes_ += batch.bytes().size();
  held_.push_back({std::move(batch), scope_.now() + kLongestHold, std::move(done)});
  write_held();
}

void Writer::write_held() {
  const Instant now = scope_.now();
  while (!held_.empty() && !is_outrun() && link_window_.has_room(now) && disk_window_.has_room(now)) {
    Held next = take_oldest_held();
    const size_t bytes = next.batch.bytes().size();
    const Position position = write(std::move(next.batch));
    link_window_.note_written(position, bytes);
    disk_window_.note_written(position, bytes);
    waiting_.push_back({position, now + kQuorumTimeout, std::move(next.done)});
    storage_.after_sync([this] {
      // Once for all the batches of a sync.
      if (!std::exchange(is_acknowledging_due_, true)) scope_.post([this] { acknowledge(); });
    });
  }
}

Writer::Held Writer::take_oldest_held() {
  Held oldest = std::move(held_.front());
  held_.pop_front();
  held_bytes_ -= oldest.batch.bytes().size();
  return oldest;
}

bool Writer::is_congested() const { return held_bytes_ + disk_window_.unconfirmed_bytes() > kMaxWaitingBytes; }

Duration Writer::sync_wait() const { return std::max(last_sync_wait_, timed_ ? scope_.now() - timed_->time : 0s); }

void Writer::acknowledge() {
  is_acknowledging_due_ = false;
  if (disk_window_.is_empty()) return;
  const MemberId self = roster_.self().id;
  const Position held = peers_.held_by_quorum(self, roster_.epoch());
  disk_window_.note_confirmed(held, scope_.now());
  const Position received = std::min(peers_.received_by_quorum(), logs_.of(self).end());
  link_window_.note_confirmed(received, scope_.now());
  if (timed_ && timed_->position <= held) last_sync_wait_ = scope_.now() - std::exchange(timed_, {})->time;
  if (!timed_ && received > held) timed_ = {received, scope_.now()};
  // Entries that are synced promptly are never seen in between.
  if (!waiting_.empty() && waiting_.front().position <= held)
    last_sync_wait_ = std::min(last_sync_wait_, scope_.now() + kQuorumTimeout - waiting_.front().deadline);
  while (!waiting_.empty() && waiting_.front().position <= held)
    finish_oldest(Receipt{self, waiting_.front().position});
  write_held();
}

void Writer::give_up(Instant deadline) {
  while (!held_.empty() && held_.front().deadline <= deadline) {
    const bool is_slow = deadline != Instant::max() && peers_.hears_quorum();
    take_oldest_held().done(tl::unexpected{
        Error{is_slow ? Code::kResourceExhausted : Code::kUnavailable,
              "a majority of ingest nodes has not confirmed earlier batches, so this one was not stored", 500ms}});
  }
  while (!waiting_.empty() && waiting_.front().deadline <= deadline) {
    finish_oldest(error(Code::kDeadlineExceeded,
                        "a majority of ingest nodes did not confirm the batch in time, so it may or may not be stored; "
                        "sending it again is safe"));
  }
}

Position Writer::write(Entry entry) {
  Log& log = logs_.of(roster_.self().id);
  entry.place({roster_.epoch(), next_index_++}, log.end());
  const EntryPtr placed = std::make_shared<const Entry>(std::move(entry));
  log.append({&placed, 1});
  return log.end();
}

void Writer::finish_oldest(const Result<Receipt>& outcome) {
  const Waiting oldest = std::move(waiting_.front());
  waiting_.pop_front();
  oldest.done(outcome);
}

}  // namespace kestrel::store
