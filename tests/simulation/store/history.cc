#include "simulation/store/history.h"

#include <algorithm>
#include <charconv>

namespace kestrel::simulation {

using store::Coverage;
using store::Receipt;

size_t History::sent(std::set<RegionId> regions) {
  batches_.push_back({.regions = std::move(regions)});
  return batches_.size() - 1;
}

void History::answered(size_t batch, const Result<Receipt>& outcome) {
  if (!outcome) {
    if (outcome.error().code == Code::kDeadlineExceeded) return;
    batches_[batch].outcome = Outcome::kRefused;
    backlog_refusals_ += outcome.error().message.ends_with("waiting for a snapshot") ? 1 : 0;
    return expect(outcome.error().retry_after > 0ms, "a refusal gave no time to retry");
  }
  name(batch, *outcome);
  batches_[batch].outcome = Outcome::kAcknowledged;
  batches_[batch].acknowledged = last_acknowledged_ = world_.now();
  acknowledged_.extend(*outcome);
  acknowledged_by_[world_.now()] = acknowledged_;
  world_.note(outcome->position.epoch + outcome->position.index);
}

void History::read(const std::string& reader_name, const Coverage& from, const store::RegionRead& read,
                   std::optional<Instant> complete_as_of) {
  Reader& reader = readers_.try_emplace(reader_name, Reader{.region = read.region}).first->second;
  expect(read.coverage.covers(from), "a read went backwards");
  reader.reached = read.coverage;
  for (const auto& [receipt, bytes, foreign] : read.items) {
    size_t batch = batches_.size();
    std::from_chars(bytes.data(), bytes.data() + bytes.size(), batch);
    if (batch >= batches_.size() || !bytes.starts_with(fmt::format("{} {} ", batch, read.region)))
      return expect(false, "a part was read that was never sent");
    name(batch, receipt);
    expect(reader.batches.insert(batch).second, "a batch was read twice");
    expect(read.coverage.covers(receipt) && !from.covers(receipt), "a batch was read outside the read's coverage");
  }
  if (read.skipped) {
    ++skips_;
    reader.skips.push_back(
        {from, read.coverage, committed_.empty() ? Coverage{} : committed_.rbegin()->second.coverage[read.region]});
  }
  if (!complete_as_of) return;
  expect(*complete_as_of <= world_.now(), "a read was complete as of the future");
  if (auto before = acknowledged_by_.lower_bound(*complete_as_of); before != acknowledged_by_.begin()) {
    expect(read.coverage.covers((--before)->second), "a read that was called complete lacked an acknowledged batch");
  }
}

void History::saw_committed(const store::Manifest& manifest) {
  const auto [place, is_new] = committed_.try_emplace(manifest.id, manifest);
  expect(place->second == manifest, "one snapshot id had two meanings");
  if (!is_new) return;
  world_.note(manifest.id);
  if (may_fork_) return;
  const auto later = std::next(place);
  expect(place == committed_.begin() || manifest.follows(std::prev(place)->second), "a snapshot's coverage fell");
  expect(later == committed_.end() || later->second.follows(manifest), "a snapshot's coverage fell");
}

void History::saw_accepted(const store::Accepted& accepted, SnapshotId newest_before) {
  if (accepted.newest_committed) saw_committed(*accepted.newest_committed);
  const auto is_as_new = [&](const store::ManifestPtr& manifest) { return manifest->id >= newest_before; };
  expect(newest_before == 0 || std::ranges::any_of(accepted.furthest, is_as_new),
         "a majority had forgotten a committed snapshot");
}

void History::check_reads() {
  for (size_t number = 0; number < batches_.size(); ++number) {
    const Batch& batch = batches_[number];
    if (!batch.receipt) continue;
    expect(batch.outcome != Outcome::kRefused, "a refused batch was read");
    for (const auto& [reader_name, reader] : readers_) {
      expect(!has_passed_over(reader, number), batch.outcome == Outcome::kAcknowledged
                                                   ? "a reader passed over an acknowledged batch"
                                                   : "a batch reached only some readers");
    }
  }
}

bool History::has_passed_over(const Reader& reader, size_t batch) const {
  const Receipt& receipt = *batches_[batch].receipt;
  const auto excuses = [&](const Reader::Skip& skip) {
    return !skip.from.covers(receipt) && skip.to.covers(receipt) && skip.committed.covers(receipt);
  };
  return batches_[batch].regions.contains(reader.region) && reader.reached.covers(receipt) &&
         !reader.batches.contains(batch) && std::ranges::none_of(reader.skips, excuses);
}

void History::expect(bool condition, const std::string& violation) {
  constexpr size_t kMostReported = 5;
  if (condition || violations_.size() == kMostReported) return;
  violations_.push_back(fmt::format("at {:.3f} s {}", to_seconds(world_.now().time_since_epoch()), violation));
}

size_t History::count(Outcome outcome) const { return std::ranges::count(batches_, outcome, &Batch::outcome); }

bool History::is_in_snapshot(const Coverage& batches) const {
  return !committed_.empty() && committed_.rbegin()->second.covered_everywhere().covers(batches);
}

void History::name(size_t batch, const Receipt& receipt) {
  expect(batch_at_.try_emplace(receipt, batch).first->second == batch, "one receipt named two batches");
  expect(batches_[batch].receipt.value_or(receipt) == receipt, "one batch had two receipts");
  batches_[batch].receipt = receipt;
}

}  // namespace kestrel::simulation
