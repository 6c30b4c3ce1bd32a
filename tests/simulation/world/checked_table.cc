#include "simulation/world/checked_table.h"

#include <algorithm>
#include <optional>

#include "base/random.h"
#include "store/logged/logged_table.h"

namespace kestrel::simulation {
namespace {

using store::Disk;
using store::logged::LoggedTable;
using store::logged::SegmentNumber;

constexpr size_t kSectorBytes = 64;  // So small that even short records tear.

class MemoryMedium final : public store::logged::Medium {
 public:
  MemoryMedium(Table rows, Random& random) : rows_(std::move(rows)), random_(random) {}

  // So many further steps succeed. The next fails though it may take effect, and the rest do nothing.
  void fail_after(int64_t steps) { steps_left_ = steps; }

  // What was not synced is kept, cut short, zeroed or left with a deleted file's bytes. Deletions may be undone.
  void cut_power() {
    for (auto& [number, file] : files_) {
      if (random_.chance(0.3)) file.bytes.resize(file.synced + random_.below(file.bytes.size() - file.synced + 1));
      const double share_lost = random_.chance(0.5) ? 0.1 : 1;
      for (size_t at = file.synced; at + kSectorBytes <= file.bytes.size(); at += kSectorBytes) {
        if (!random_.chance(share_lost)) continue;
        const bool is_stale = at + kSectorBytes <= stale_.size();
        file.bytes.replace(at, kSectorBytes, is_stale ? stale_.substr(at, kSectorBytes) : std::string(kSectorBytes, 0));
      }
      file.synced = file.bytes.size();
    }
    if (random_.chance(0.5)) files_.merge(removed_);
    removed_.clear();
    mark_ = random_.below(mark_ + 1);
  }

  size_t segment_count() const { return files_.size(); }

  bool has_lost_rows() const override { return false; }
  Result<> write_rows(const std::vector<Disk::Change>& changes) override {
    return step([&] { apply_changes(changes, rows_); });
  }
  Result<std::vector<Disk::Row>> scan_rows(const std::string& from, const std::string& until,
                                           size_t max_bytes) override {
    return scan_table(rows_, from, until, max_bytes);
  }
  void purge_rows() override {}

  Result<std::vector<SegmentNumber>> segments() override {
    std::vector<SegmentNumber> numbers;
    numbers.reserve(files_.size());
    for (const auto& [number, file] : files_) numbers.push_back(number);
    return numbers;
  }
  Result<> create(SegmentNumber segment) override {
    return step([&] {
      KESTREL_CHECK(files_.try_emplace(segment).second);
      removed_.clear();
    });
  }
  Result<> append(SegmentNumber segment, uint64_t offset, std::span<const std::string_view> pieces) override {
    return step([&] {
      std::string& bytes = files_.at(segment).bytes;
      KESTREL_CHECK(offset == bytes.size());
      for (const std::string_view piece : pieces) bytes += piece;
      bytes.resize(store::logged::in_whole_blocks(bytes.size()));
    });
  }
  Result<> sync(SegmentNumber segment) override {
    return step([&] { files_.at(segment).synced = files_.at(segment).bytes.size(); });
  }
  Result<std::string> read(SegmentNumber segment, uint64_t offset, uint64_t size) override {
    if (!files_.contains(segment)) return error(Code::kDataLoss, "no segment {}", segment);
    const std::string& bytes = files_.at(segment).bytes;
    return bytes.substr(std::min(offset, bytes.size()), size);
  }
  Result<uint64_t> place_of(SegmentNumber segment) override { return segment; }
  void remove(SegmentNumber segment) override {
    std::ignore = step([&] {
      stale_ = files_.at(segment).bytes;
      removed_.insert(files_.extract(segment));
    });
  }

  uint64_t mark() const override { return mark_; }
  Result<> set_mark(uint64_t mark) override {
    return step([&] { mark_ = mark; });
  }

 private:
  struct File {
    std::string bytes;
    size_t synced = 0;
  };

  Result<> step(const std::function<void()>& work) {
    const int64_t left = steps_left_--;
    if (left > 0 || (left == 0 && random_.chance(0.5))) work();
    if (left <= 0) return error(Code::kUnavailable, "the disk has stopped");
    return {};
  }

  Table rows_;
  Random& random_;
  std::map<SegmentNumber, File> files_;
  std::map<SegmentNumber, File> removed_;
  std::string stale_;
  uint64_t mark_ = 0;
  int64_t steps_left_ = INT64_MAX;
};

}  // namespace

void apply_changes(const std::vector<Disk::Change>& changes, Table& table) {
  for (const auto& [key, value, until] : changes) {
    KESTREL_CHECK(value || key <= until);
    if (value) table[key] = value;
    if (!value) table.erase(table.lower_bound(key), table.lower_bound(until));
  }
}

std::vector<Disk::Row> scan_table(const Table& table, const std::string& from, const std::string& until,
                                  size_t max_bytes) {
  std::vector<Disk::Row> rows;
  size_t bytes = 0;
  for (auto row = table.lower_bound(from); row != table.end() && row->first < until && bytes < max_bytes; ++row)
    bytes += rows.emplace_back(Disk::Row{row->first, *row->second}).value.size();
  return rows;
}

struct CheckedTable::Parts {
  Parts(const Table& rows, uint64_t seed) : random(seed), medium(rows, random), model(rows) {}

  bool agrees(const std::string& from, const std::string& until, size_t max_bytes) {
    const auto are_equal = [](const Disk::Row& a, const Disk::Row& b) { return a.key == b.key && a.value == b.value; };
    return std::ranges::equal(value_or_fail(table->scan(from, until, max_bytes)),
                              scan_table(model, from, until, max_bytes), are_equal);
  }
  // "F" is the table's own.
  bool agrees() {
    return agrees("A", "F", SIZE_MAX) && agrees("G", "L", SIZE_MAX) && agrees("L", "M", SIZE_MAX) &&
           agrees("M", "z", SIZE_MAX);
  }

  Random random;
  MemoryMedium medium;
  // Empty once it has failed.
  std::optional<LoggedTable> table;
  Table model;
  std::vector<Disk::Change> in_doubt;
};

CheckedTable::CheckedTable(const Table& rows, uint64_t seed) : parts_(std::make_unique<Parts>(rows, seed)) {}
CheckedTable::~CheckedTable() = default;

const Table& CheckedTable::rows() const { return parts_->model; }

void CheckedTable::open() {
  auto& [random, medium, table, model, in_doubt] = *parts_;
  constexpr uint64_t kMostSteps = 5;
  medium.fail_after(static_cast<int64_t>(random.below(kMostSteps)));
  if (table && random.chance(0.5)) table->purge();
  do {
    if (random.chance(0.6)) medium.cut_power();
    medium.fail_after(random.chance(0.5) ? static_cast<int64_t>(random.below(kMostSteps)) : INT64_MAX);
    const Result<> opened = table.emplace(medium, random()).open();
    KESTREL_CHECK(opened || opened.error().code == Code::kUnavailable);
    if (!opened) table.reset();
  } while (!table);
  medium.fail_after(INT64_MAX);
  KESTREL_CHECK(!table->lost_writes());
  if (!parts_->agrees()) apply_changes(in_doubt, model);
  in_doubt.clear();
  KESTREL_CHECK(parts_->agrees());
}

void CheckedTable::write(const std::vector<Disk::Change>& changes) {
  KESTREL_CHECK(parts_->table && parts_->table->write(changes));
  apply_changes(changes, parts_->model);
}

void CheckedTable::break_off(const std::vector<Disk::Change>& changes) {
  if (!parts_->table) return;
  constexpr uint64_t kStepsBeforeSynced = 2;
  parts_->medium.fail_after(static_cast<int64_t>(parts_->random.below(kStepsBeforeSynced)));
  KESTREL_CHECK(!parts_->table->write(changes));
  parts_->in_doubt = changes;
  parts_->table.reset();
}

void CheckedTable::check_scan(const std::string& from, const std::string& until, size_t max_bytes) {
  KESTREL_CHECK(!parts_->table || parts_->agrees(from, until, max_bytes));
}

void CheckedTable::purge() {
  if (!parts_->table) return;
  parts_->table->purge();
  const Table& model = parts_->model;
  const size_t bulk_rows = std::distance(model.lower_bound("L"), model.lower_bound("M"));
  KESTREL_CHECK(parts_->medium.segment_count() <= bulk_rows + 1);
}

}  // namespace kestrel::simulation
