// The majority store alone, at the mission load: every node in this process, on real disks and loopback sockets.
#include <sys/resource.h>

#include <algorithm>
#include <mutex>

#include "base/random.h"
#include "cli/command.h"
#include "store/local_store.h"

namespace kestrel::bench {
namespace {

namespace fs = std::filesystem;

constexpr Duration kWindow = 10s;
constexpr Duration kSnapshotPeriod = 5s;
constexpr size_t kRegions = 40;

struct Options {
  fs::path folder;
  size_t nodes = 3;
  size_t windows = 6;
  double batches_per_s = 1500;
  size_t batch_bytes = 20'000;
  size_t snapshot_bytes = 20'000'000;
  size_t stop_at = 0;
  size_t restart_at = 0;
};

// A region's share of `total`, by Zipf's law.
size_t share_of(size_t region, size_t total) {
  constexpr double kHarmonicSum = 4.28;
  return total / (kHarmonicSum * (region + 1));
}

std::string random_bytes(size_t count, Random& random) {
  std::string bytes(count, '\0');
  std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
  return bytes;
}

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

rusage usage() {
  rusage used{};
  getrusage(RUSAGE_SELF, &used);
  return used;
}

uint64_t bytes_under(const fs::path& folder) {
  uint64_t bytes = 0;
  for (const fs::directory_entry& file : fs::recursive_directory_iterator{folder}) {
    std::error_code gone;
    const uint64_t size = file.file_size(gone);
    bytes += gone ? 0 : size;
  }
  return bytes;
}

// Samples from any thread.
class Times {
 public:
  void add(Duration time) {
    const std::lock_guard lock{mutex_};
    times_.push_back(time);
  }

  // "count p50 p99 max" in milliseconds, of the samples since the last call.
  std::string take() {
    const std::lock_guard lock{mutex_};
    std::vector<Duration> times = std::exchange(times_, {});
    std::ranges::sort(times);
    const auto at = [&](double share) {
      return times.empty() ? 0 : 1e3 * to_seconds(times[share * (times.size() - 1)]);
    };
    return fmt::format("{:6} {:6.1f} {:6.1f} {:6.1f}", times.size(), at(0.5), at(0.99), at(1));
  }

 private:
  std::mutex mutex_;
  std::vector<Duration> times_;
};

class StoreBench {
 public:
  explicit StoreBench(const Options& options) : options_(options), store_(options.folder, options.nodes) {
    for (size_t region = 0; region < kRegions; ++region) {
      cursors_.push_back({RegionId{region}, {}});
      parts_.push_back(
          {RegionId{region}, std::string_view{noise_}.substr(region, share_of(region, options.batch_bytes))});
    }
  }

  void run() {
    store_.scope().spawn(read_on());
    store_.scope().spawn(publish_on());
    fmt::print(
        "     | acknowledged, ms               | reads' age, ms               | all nodes and the reader | node 0\n"
        "   s |  count    p50    p99    max fail|  count    p50    p99    max | cores  MB/s out  peak MB | disk MB\n");
    next_batch_ = BootClock::now();
    for (size_t window = 0; window < options_.windows; ++window) {
      if (window > 0 && window == options_.stop_at) store_.stop(--writers_);
      if (window > 0 && window == options_.restart_at && writers_ < options_.nodes) store_.start(writers_);
      run_window(window);
    }
  }

 private:
  void run_window(size_t window) {
    const double cpu_before = cpu_seconds();
    const long blocks_before = usage().ru_oublock;
    for (const Instant end = next_batch_ + kWindow; next_batch_ < end;
         next_batch_ += from_seconds(1 / options_.batches_per_s)) {
      std::this_thread::sleep_for(next_batch_ - BootClock::now());
      store_.replica(batches_++ % writers_)
          .append(store::Entry{parts_}, [this, due = next_batch_](const Result<store::Receipt>& receipt) {
            receipt ? acknowledgements_.add(BootClock::now() - due) : void(++failures_);
          });
    }
    const double seconds = to_seconds(kWindow);
    fmt::print("{:4.0f} | {} {:4}| {} | {:5.2f} {:9.0f} {:8} | {:7}\n", (window + 1) * seconds,
               acknowledgements_.take(), failures_.exchange(0), ages_.take(), (cpu_seconds() - cpu_before) / seconds,
               (usage().ru_oublock - blocks_before) * 512e-6 / seconds, usage().ru_maxrss / 1000,
               bytes_under(store_.folder(0)) / 1'000'000);
    std::fflush(stdout);
  }

  net::Task<> read_on() {
    while (true) {
      const auto reads = co_await store_.client().read(cursors_);
      const bool more = reads && std::ranges::any_of(*reads, &store::RegionRead::more);
      if (reads) {
        for (const store::RegionRead& read : *reads) cursors_[read.region.value].from = read.coverage;
        if (reads->front().complete_as_of) ages_.add(BootClock::now() - *reads->front().complete_as_of);
      }
      if (!more) co_await store_.scope().sleep(100ms);
    }
  }

  net::Task<> publish_on() {
    for (SnapshotId id = 1;; ++id) {
      const auto period = store_.scope().sleep(kSnapshotPeriod);
      store::Manifest manifest{.id = id};
      for (const store::Cursor& cursor : cursors_) manifest.coverage.push_back(cursor.from);
      for (size_t region = 0; region < kRegions; ++region) {
        std::string seal = std::to_string(id).append(noise_, 0, share_of(region, options_.snapshot_bytes));
        const Result<store::BlobHash> hash = co_await store_.client().put_blob(std::move(seal));
        if (hash) manifest.blobs.push_back(*hash);
      }
      const Result<> committed = co_await store_.client().commit(manifest);
      if (!committed || manifest.blobs.size() < kRegions) fmt::print("snapshot {} failed\n", id);
      co_await period;
    }
  }

  const Options& options_;
  Random random_{1};
  const std::string noise_ = random_bytes(options_.snapshot_bytes + options_.batch_bytes + kRegions, random_);
  std::vector<store::Part> parts_;
  std::vector<store::Cursor> cursors_;
  size_t writers_ = options_.nodes;
  size_t batches_ = 0;
  Instant next_batch_;
  Times acknowledgements_;
  Times ages_;
  std::atomic<size_t> failures_{0};
  store::LocalStore store_;
};

int run(const Options& options) {
  StoreBench{options}.run();
  fs::remove_all(options.folder);
  return cli::kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--folder", options.folder, "A new folder on the disk to measure; removed afterwards")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--nodes", options.nodes, "Ingest nodes")->check(CLI::Range(3, 9));
  app.add_option("--windows", options.windows, "How many windows of 10 s to run");
  app.add_option("--rate", options.batches_per_s, "Batches a second")->check(CLI::PositiveNumber);
  app.add_option("--batch-bytes", options.batch_bytes, "Split over 40 regions");
  app.add_option("--snapshot-bytes", options.snapshot_bytes, "Of blobs, every 5 s");
  app.add_option("--stop-at", options.stop_at, "Stop one node after this many windows");
  app.add_option("--restart-at", options.restart_at, "Start it again after this many");
}

const cli::Command kStore{"store", "Time acknowledgements while probes are read and snapshots committed", add_options,
                          run};

}  // namespace
}  // namespace kestrel::bench
