#include "simulation/world/faulty_disk.h"

namespace kestrel::simulation {

void FaultyDisk::attach(Machine& machine) {
  machine_ = &machine;
  if (std::exchange(power_cuts_, machine.power_cuts()) != power_cuts_) {
    if (anchor_) anchor_->written = anchor_->synced;
    mark_in_memory_.reset();
  }
  if (!before_recent_writes_.empty()) contents_ = before_recent_writes_.front().second;
  before_recent_writes_.clear();
  if (const auto changes = std::exchange(unfinished_, {})) log_->break_off(*changes);
}

void FaultyDisk::stall(Duration duration) {
  table_queue_end_ = std::max(table_queue_end_, world_.now() + duration);
  file_queue_end_ = std::max(file_queue_end_, world_.now() + duration);
}

template <typename T, typename Work>
void FaultyDisk::enqueue(Instant& queue_end, Done<T> done, Work work) {
  queue_end = std::max(queue_end, world_.now()) + world_.between(least_sync_time_, most_sync_time_);
  Machine& machine = *machine_;
  world_.after(queue_end - world_.now(), [this, &machine, life = machine.life(), done = std::move(done),
                                          work = std::move(work)]() mutable {
    if (machine.life() != life) return;
    world_.after(40us, [&machine, life, done = std::move(done), result = Result<T>{work()}]() mutable {
      machine.run(life, [done = std::move(done), result = std::move(result)]() mutable { done(std::move(result)); });
    });
  });
}

void FaultyDisk::open(bool afresh, Done<Opened> done) {
  table_queue_end_ = std::max(table_queue_end_, file_queue_end_);
  enqueue(table_queue_end_, std::move(done), [this, afresh]() -> Result<Opened> {
    if (afresh) contents_ = {.files = contents_.files};
    if (log_seeds_) open_log();
    Opened opened{
        .lost_writes = contents_.lost_writes, .place = contents_.place, .placed_unix_ms = contents_.placed_unix_ms};
    opened.device = contents_.device;
    if (anchor_) opened.anchor = {anchor_->written, anchor_->has_moved, anchor_->shares_volume};
    opened.anchor_in_memory = {.mark = anchor_ || has_default_anchor_ ? mark_in_memory_ : contents_.mark};
    for (const auto& [name, bytes] : contents_.files) opened.files.push_back({name, bytes->size()});
    return opened;
  });
}

void FaultyDisk::write(std::vector<Change> changes, std::optional<AnchorMark> mark, Done<> done) {
  if (log_) unfinished_ = changes;
  enqueue(table_queue_end_, std::move(done), [this, changes = std::move(changes), mark]() -> Result<> {
    unfinished_.reset();
    if (counts_table_ && free_bytes() == 0) return error(Code::kUnavailable, "no space left");
    const bool fails = full_ || std::exchange(fails_next_write_, false);
    if (!fails || (!full_ && world_.random().chance(0.5))) {
      apply(changes);
    } else if (log_) {
      log_->break_off(changes);
    }
    if (fails) return error(Code::kUnavailable, "{}", full_ ? "no space left" : "the sync failed");
    if (mark) mark_in_memory_ = contents_.mark = mark;
    if (anchor_ && mark)
      *anchor_ = {.written = mark, .synced = anchor_->synced, .shares_volume = anchor_->shares_volume};
    return {};
  });
}

void FaultyDisk::sync_anchor(Done<> done) {
  if (!anchor_) return machine_->post([done = std::move(done)]() mutable { done({}); });
  enqueue(anchor_queue_end_, std::move(done), [this, mark = anchor_->written]() -> Result<> {
    anchor_->synced = mark;
    return {};
  });
}

void FaultyDisk::apply(const std::vector<Change>& changes) {
  if (lies_) {
    std::erase_if(before_recent_writes_, [this](const auto& before) { return before.first < world_.now() - 1s; });
    before_recent_writes_.emplace_back(world_.now(), contents_);
  }
  contents_.lost_writes = false;
  apply_changes(changes, contents_.table);
  if (log_) log_->write(changes);
}

void FaultyDisk::open_log() {
  if (!log_ || log_->rows() != contents_.table) log_ = std::make_unique<CheckedTable>(contents_.table, (*log_seeds_)());
  log_->open();
  contents_.table = log_->rows();
}

void FaultyDisk::purge() {
  if (log_) log_->purge();
}

void FaultyDisk::scan(std::string from, std::string until, size_t max_bytes, Done<std::vector<Row>> done) {
  Instant at_once;
  enqueue(at_once, std::move(done),
          [this, from = std::move(from), until = std::move(until), max_bytes]() -> Result<std::vector<Row>> {
            if (contents_.damaged && from[0] == kBulkPrefix) return error(Code::kDataLoss, "a checksum does not match");
            if (log_) log_->check_scan(from, until, max_bytes);
            return scan_table(contents_.table, from, until, max_bytes);
          });
}

void FaultyDisk::write_file(std::string name, store::Bytes bytes, Done<> done) {
  enqueue(file_queue_end_, std::move(done), [this, name = std::move(name), bytes = std::move(bytes)]() -> Result<> {
    if (full_) return error(Code::kUnavailable, "no space left");
    if (refuses_files_) return error(Code::kUnavailable, "read-only");
    contents_.files[name] = bytes;
    return {};
  });
}

void FaultyDisk::read_file(std::string name, Done<std::string> done) {
  Instant at_once;
  enqueue(at_once, std::move(done), [this, name = std::move(name)]() -> Result<std::string> {
    if (!contents_.files.contains(name)) return error(Code::kDataLoss, "no such file");
    return *contents_.files[name];
  });
}

void FaultyDisk::remove_file(std::string name) {
  enqueue(file_queue_end_, Done<size_t>{[](const Result<size_t>&) {}},
          [this, name = std::move(name)] { return contents_.files.erase(name); });
}

uint64_t FaultyDisk::free_bytes() const {
  uint64_t used = 0;
  for (const auto& [name, bytes] : contents_.files) used += bytes->size();
  if (counts_table_) {
    for (const auto& [key, value] : contents_.table) used += value->size();
  }
  return full_ ? 0 : capacity_ - std::min(used, capacity_);
}

}  // namespace kestrel::simulation
