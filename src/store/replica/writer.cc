#include "store/replica/writer.h"

namespace kestrel::store {
namespace {

constexpr Duration kQuorumTimeout = 3s;
constexpr uint64_t kMaxWaitingBytes = uint64_t{64} << 20;

}  // namespace

Writer::Writer(net::Scope& scope, Storage& storage, const Roster& roster, const MemberLinks& peers, Logs& logs)
    : scope_(scope), storage_(storage), roster_(roster), peers_(peers), logs_(logs) {}

void Writer::begin() { write(Entry{std::span<const Part>{}}); }

void Writer::append(Entry batch, Done done) {
  const size_t bytes = batch.bytes().size();
  waiting_bytes_ += bytes;
  waiting_.push_back({write(std::move(batch)), scope_.now() + kQuorumTimeout, bytes, std::move(done)});
  storage_.after_sync([this] { acknowledge(); });
}

bool Writer::is_congested() const { return waiting_bytes_ > kMaxWaitingBytes; }

void Writer::acknowledge() {
  if (waiting_.empty()) return;
  const MemberId self = roster_.self().id;
  const Position held = peers_.held_by_quorum(self, roster_.epoch());
  while (!waiting_.empty() && waiting_.front().position <= held)
    finish_oldest(Receipt{self, waiting_.front().position});
}

void Writer::give_up(Instant deadline) {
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
  waiting_bytes_ -= oldest.bytes;
  oldest.done(outcome);
}

}  // namespace kestrel::store
