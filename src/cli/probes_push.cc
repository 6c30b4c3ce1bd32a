#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <future>

#include "base/printable.h"
#include "cli/cluster_options.h"
#include "cli/output.h"
#include "probes/probe_reader.h"
#include "probes/pusher.h"

namespace kestrel::cli {
namespace {

struct Options {
  std::string file = "-";
  ClusterOptions cluster;
  size_t batch_probes = 1000;
  double flush_s = 0.5;
  double patience_s = 60;
  bool dry_run = false;
  bool json = false;
};

// Tells of the first bad rows, and then of ever fewer, so that a bad stream cannot fill a log. Safe from any thread.
class BadRows {
 public:
  void add(std::string_view message) {
    constexpr uint64_t kAllUpTo = 20;
    const uint64_t count = ++count_;
    if (count <= kAllUpTo) {
      fmt::print(stderr, "{}\n", printable(message));
    } else if (std::has_single_bit(count)) {
      fmt::print(stderr, "{} ({} bad rows so far)\n", printable(message), count);
    }
  }
  uint64_t count() const { return count_; }

 private:
  std::atomic<uint64_t> count_ = 0;
};

// Gives each good row to `take`, until that returns false.
template <typename Take>
void read_probes(LineReader lines, BadRows& bad_rows, Take take) {
  probes::ProbeReader reader{std::move(lines)};
  size_t columns_told = 0;
  while (true) {
    std::optional<Result<v1::Probe>> probe = reader.next();
    if (const auto ignored = reader.ignored_columns(); ignored.size() > columns_told) {
      fmt::print(stderr, "Ignoring the columns {}\n", ignored.subspan(std::exchange(columns_told, ignored.size())));
    }
    if (!probe) return;
    if (!*probe) {
      bad_rows.add(probe->error().message);
    } else if (!take(std::move(**probe), reader.line_number())) {
      return;
    }
  }
}

void print_probes(LineReader lines, BadRows& bad_rows) {
  read_probes(std::move(lines), bad_rows, [](const v1::Probe& probe, size_t) {
    print_json(probe);
    return true;
  });
}

// Ends the process, since the main thread may be waiting for input that never comes.
[[noreturn]] void give_up(const Error& cause) {
  fmt::print(stderr, "kestrel: {}\n", printable(cause.message));
  std::_Exit(is_silence(cause.code) ? kExitUnreachable : kExitFailed);
}

void connect(client::Client& client, Duration patience) {
  const Instant deadline = BootClock::now() + patience;
  while (true) {
    const Result<> connected = client.connect(1s);
    if (connected || client.knows_nodes()) return;
    const Error& cause = connected.error();
    const bool is_set_up_wrongly = !is_transient(cause.code) || cause.message.find(": TLS: ") != std::string::npos;
    if (is_set_up_wrongly || BootClock::now() >= deadline) {
      fail(cause.code, "{}; push again from line 1", cause.message);
    }
    spdlog::warn("trying again: {}", cause.message);
  }
}

void push_probes(LineReader lines, const Options& options, BadRows& bad_rows) {
  const Duration patience = from_seconds(options.patience_s);
  client::Options calls = options.cluster.for_client();
  // A call turns from a silent node to the next after a share of its deadline, which must come within the patience.
  if (patience > 0s) calls.push_deadline = std::min(calls.push_deadline, patience);
  client::Client client{calls};
  connect(client, patience);
  const std::string name = lines.name();
  // An endless stream never gets to its totals.
  std::atomic_flag has_warned;
  using Reply = Result<v1::PushProbesResponse>;
  const auto send = [&](const v1::PushProbesRequest& request, Duration time) -> std::optional<Reply> {
    const auto promise = std::make_shared<std::promise<Reply>>();
    std::future<Reply> future = promise->get_future();
    client.push_probes(request, [promise](Reply reply) { promise->set_value(std::move(reply)); });
    if (future.wait_for(time) == std::future_status::timeout) return std::nullopt;
    Reply reply = future.get();
    if (reply && reply->ignored() > 0 && !has_warned.test_and_set()) {
      fmt::print(stderr, "Ignoring probes whose vehicle is not a car: {} of a batch of {}\n", reply->ignored(),
                 request.probes_size());
    }
    return reply;
  };
  probes::Pusher pusher{
      send,
      [&](size_t line, std::string_view reason) { bad_rows.add(fmt::format("{} line {}: {}", name, line, reason)); },
      {options.batch_probes, from_seconds(options.flush_s), patience, give_up}};
  size_t last_line = 0;
  try {
    read_probes(std::move(lines), bad_rows,
                [&](v1::Probe probe, size_t line) { return pusher.add(std::move(probe), last_line = line); });
  } catch (const std::runtime_error& unreadable) {
    value_or_fail(pusher.finish());
    if (last_line == 0) throw;
    fail(Code::kInvalidArgument, "{}; nothing after line {} is stored", unreadable.what(), last_line);
  }
  const probes::Pusher::Totals totals = value_or_fail(pusher.finish());

  if (options.json) {
    return fmt::print(R"({{"accepted":{},"rejected":{},"ignored":{},"receipt":{}}})"
                      "\n",
                      totals.accepted, bad_rows.count(), totals.ignored, json_string(totals.receipt));
  }
  fmt::print("{} probes stored, {} rows refused{}\n", totals.accepted - totals.ignored, bad_rows.count(),
             totals.ignored == 0 ? "" : fmt::format(", {} ignored because their vehicle is not a car", totals.ignored));
}

int run(const Options& options) {
  if (options.cluster.urls.empty() && !options.dry_run) fail(Code::kInvalidArgument, "give --url, or --dry-run");
  LineReader lines = LineReader::open(options.file);
  BadRows bad_rows;
  if (options.dry_run) {
    print_probes(std::move(lines), bad_rows);
  } else {
    push_probes(std::move(lines), options, bad_rows);
  }
  return bad_rows.count() == 0 ? kExitOk : kExitBadInput;
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("FILE", options.file,
                 "Rows of driver, unix_ms, lon, lat and optionally heading, speed (m/s), accuracy (m), vehicle. By "
                 "default standard input");
  options.cluster.add_to(app);
  app.add_option("--batch", options.batch_probes, "The most probes in one call")
      ->check(between(1, 1000))
      ->capture_default_str();
  app.add_option("--flush", options.flush_s, "Seconds that a probe may wait for its batch to fill")
      ->check(between(0, 60))
      ->capture_default_str();
  app.add_option("--patience", options.patience_s,
                 "Seconds for which a batch is tried. With 0 it gets one try of up to 10 s")
      ->check(between(0, 86400))
      ->capture_default_str();
  // Shows how a file is read. Off, as nothing is stored. Turn it on to try a new kind of file. The gain is not
  // measured. No journal entry covers it.
  app.add_flag("--dry-run", options.dry_run, "Send nothing, and print the probes as JSON Lines");
  app.add_flag("--json", options.json, "Print the totals and the last receipt as JSON");
  app.footer("Bad rows are reported and skipped, and make the exit code 2.");
}

const Command kPush{"probes push", "Send GPS fixes from CSV or JSON Lines, in a file or an endless stream", add_options,
                    run};

}  // namespace
}  // namespace kestrel::cli
