#include <fmt/ranges.h>

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <thread>

#include "base/process.h"
#include "cli/cluster_options.h"
#include "cli/output.h"
#include "cli/probe_files.h"
#include "probes/batch_sender.h"
#include "probes/kafka_consumer.h"
#include "probes/pusher.h"

namespace kestrel::cli::probes_push_command {
namespace {

constexpr Duration kFilePatience = 60s;
constexpr Duration kEndlessPatience = std::chrono::years{10};
// For the brokers at the start, and for the last batches after a stop signal.
constexpr Duration kKafkaPatience = 10s;
// A stream has so long to work off what was waiting for it.
constexpr Duration kCatchUp = 2min;

struct Options {
  std::string file = "-";
  ClusterOptions cluster;
  size_t batch_probes = 1000;
  double flush_s = 0.5;
  std::optional<double> patience_s;
  std::vector<std::string> fields;
  std::vector<std::string> unwanted;
  probes::KafkaConsumer::Options kafka;
  double report_s = 10;
  probes::Declarer declarer;
  bool dry_run = false;
  bool json = false;
};

probes::Declarer declarer_of(const Options& options) {
  probes::Declarer declarer = options.declarer;
  const std::string path = options.file == "-" ? "/dev/stdin" : options.file;
  std::error_code unknown;
  if (!options.kafka.topic.empty() || !std::filesystem::is_regular_file(path, unknown))
    declarer.caught_up = BootClock::now() + kCatchUp;
  return declarer;
}

void print_probes(LineReader lines, const probes::FieldMap& fields, BadRows& bad_rows) {
  read_probes(std::move(lines), fields, bad_rows, [](const v1::Probe& probe, size_t) {
    print_json(probe);
    return true;
  });
}

// Ends the process, since the main thread may be waiting for input that never comes.
[[noreturn]] void give_up(const Error& cause) {
  tell("kestrel: " + cause.message);
  std::_Exit(is_silence(cause.code) ? kExitUnreachable : kExitFailed);
}

void print_totals(const probes::Pusher::Totals& totals, BadRows& bad_rows, bool json) {
  bad_rows.flush();
  if (json) {
    return fmt::print(R"({{"accepted":{},"rejected":{},"ignored":{},"receipt":{}}})"
                      "\n",
                      totals.accepted, bad_rows.count(), totals.ignored, json_string(totals.receipt));
  }
  fmt::print("{} probes stored, {} rows refused{}\n", totals.accepted - totals.ignored, bad_rows.count(),
             totals.ignored == 0
                 ? ""
                 : fmt::format(", {} ignored because their vehicle is not a car, nor another of the map's profiles",
                               totals.ignored));
}

probes::Pusher::Totals push_lines(LineReader lines, const Options& options, const probes::FieldMap& fields,
                                  BadRows& bad_rows) {
  const Duration patience = options.patience_s ? from_seconds(*options.patience_s) : kFilePatience;
  probes::BatchSender sender{options.cluster.for_client(), patience};
  if (const Result<> connected = sender.connect(); !connected)
    fail(connected.error().code, "{}; push again from line 1", connected.error().message);
  const std::string name = lines.name();
  probes::Pusher pusher{
      std::ref(sender),
      [&](size_t line, std::string_view reason) { bad_rows.add(fmt::format("{} line {}: {}", name, line, reason)); },
      {.batch_probes = options.batch_probes,
       .flush_after = from_seconds(options.flush_s),
       .patience = patience,
       .on_failed =
           [&](const Error& cause) {
             bad_rows.flush();
             give_up(cause);
           },
       .unwanted = options.unwanted,
       .declarer = declarer_of(options)}};
  size_t last_line = 0;
  try {
    read_probes(std::move(lines), fields, bad_rows,
                [&](const v1::Probe& probe, size_t line) { return pusher.add(probe, last_line = line); });
  } catch (const std::runtime_error& unreadable) {
    value_or_fail(pusher.finish());
    if (last_line == 0) throw;
    fail(Code::kInvalidArgument, "{}; nothing after line {} is stored", unreadable.what(), last_line);
  }
  return value_or_fail(pusher.finish());
}

// Sets `stopping` at a stop signal, and ends the process if the cluster or the brokers then keep it waiting.
std::jthread watch_for_stop(std::atomic<bool>& stopping) {
  return std::jthread{[&stopping, signals = StopSignals{}](const std::stop_token& done) mutable {
    while (!done.stop_requested() && !signals.wait(100ms)) {
    }
    stopping = true;
    for (const Instant deadline = BootClock::now() + kKafkaPatience; !done.stop_requested();
         std::this_thread::sleep_for(20ms)) {
      if (BootClock::now() > deadline)
        give_up({Code::kUnavailable, "stopped without an answer; the group will read again what is not committed"});
    }
  }};
}

void print_progress(const probes::Pusher::Totals& totals, uint64_t refused, const Result<int64_t>& lag, bool json) {
  if (json) {
    fmt::print(R"({{"accepted":{},"rejected":{},"ignored":{},"lag":{}}})"
               "\n",
               totals.accepted, refused, totals.ignored, lag ? std::to_string(*lag) : "null");
  } else {
    fmt::print("{} probes stored, {} refused, {} ignored; {}\n", totals.accepted - totals.ignored, refused,
               totals.ignored,
               lag ? fmt::format("the lag is {} messages", *lag) : "the lag is unknown: " + lag.error().message);
  }
  std::fflush(stdout);
}

std::jthread every(Duration period, std::function<void()> work) {
  return std::jthread{[period, work = std::move(work)](const std::stop_token& done) {
    std::mutex mutex;
    std::unique_lock lock{mutex};
    while (!std::condition_variable_any{}.wait_for(lock, done, period, [&] { return done.stop_requested(); })) work();
  }};
}

void push_topic(const Options& options, const probes::FieldMap& fields) {
  std::atomic<bool> stopping = false;
  const std::jthread watch = watch_for_stop(stopping);
  probes::KafkaConsumer topic{options.kafka, kKafkaPatience};
  const Duration patience = options.patience_s ? from_seconds(*options.patience_s) : kEndlessPatience;
  probes::BatchSender sender{options.cluster.for_client(), patience};
  if (const Result<> connected = sender.connect(); !connected) throw Failure{connected.error()};

  BadRows bad_rows;
  const auto refuse = [&](size_t place, std::string_view reason) {
    bad_rows.add(fmt::format("{} {}: {}", options.kafka.topic, probes::KafkaConsumer::name_of(place), reason));
  };
  probes::Pusher pusher{std::ref(sender),
                        refuse,
                        {.batch_probes = options.batch_probes,
                         .flush_after = from_seconds(options.flush_s),
                         .patience = patience,
                         .on_failed = give_up,
                         .on_stored =
                             [&](std::span<const size_t> places) {
                               bad_rows.flush();
                               topic.mark_stored(places);
                             },
                         .name_line = probes::KafkaConsumer::name_of,
                         .remedy = "the group will read again what is not stored",
                         .unwanted = options.unwanted,
                         .declarer = declarer_of(options)}};
  {
    const std::jthread reporter = every(from_seconds(options.report_s), [&] {
      bad_rows.flush();
      const Result<int64_t> lag = topic.lag();
      print_progress(pusher.totals(), bad_rows.count(), lag, options.json);
    });
    std::vector<std::string> ignored;
    while (!stopping) {
      const std::optional<probes::KafkaConsumer::Message> message = topic.next(100ms);
      if (!message || message->text.empty()) continue;
      const size_t told = ignored.size();
      Result<v1::Probe> probe = probes::probe_in_json(probes::without_schema_id(message->text), fields, &ignored);
      if (ignored.size() > told) tell(fmt::format("Ignoring the keys {}", std::span{ignored}.subspan(told)));
      if (!probe) {
        refuse(message->place, probe.error().message);
        pusher.add_unreadable();
      } else if (!pusher.add(*probe, message->place)) {
        break;
      }
    }
  }
  print_totals(value_or_fail(pusher.finish()), bad_rows, options.json);
}

int run(const Options& options) {
  if (options.cluster.urls.empty() && !options.dry_run) fail(Code::kInvalidArgument, "give --url, or --dry-run");
  const probes::FieldMap fields = value_or_fail(probes::parse_field_map(options.fields));
  if (!options.kafka.topic.empty()) {
    push_topic(options, fields);
    return kExitOk;
  }
  LineReader lines = LineReader::open(options.file);
  BadRows bad_rows;
  if (options.dry_run) {
    print_probes(std::move(lines), fields, bad_rows);
  } else {
    const probes::Pusher::Totals totals = push_lines(std::move(lines), options, fields, bad_rows);
    print_totals(totals, bad_rows, options.json);
    if (totals.ignored > totals.unwanted) {
      fail(Code::kInvalidArgument,
           "give the ignored labels a profile with the ingest nodes' --vehicle-labels and push again, or name them in "
           "--ignore-vehicles");
    }
  }
  return bad_rows.count() == 0 ? kExitOk : kExitBadInput;
}

void add_kafka_options(CLI::App& app, Options& options) {
  const auto add = [&](const char* name, auto& value, const char* help) {
    return app.add_option(name, value, help)->group("Kafka");
  };
  CLI::Option* const brokers =
      add("--kafka", options.kafka.brokers,
          "HOST:PORT,...: read a topic of JSON objects until stopped, and commit what is stored");
  brokers->excludes("FILE")->excludes("--dry-run");
  brokers->needs(add("--topic", options.kafka.topic, "The topic")->needs(brokers));
  brokers->needs(
      add("--group", options.kafka.group, "The consumer group, whose members share the topic")->needs(brokers));
  add("--kafka-config", options.kafka.settings_file,
      "A file of librdkafka's settings, as for TLS and SASL, with NAME=VALUE on each line")
      ->needs(brokers);
  add("--kafka-option", options.kafka.settings, "NAME=VALUE: one such setting")
      ->allow_extra_args(false)
      ->needs(brokers);
  add("--report", options.report_s, "Seconds between reports of the totals and the lag")
      ->check(between(0.1, 86400))
      ->capture_default_str()
      ->needs(brokers);
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("FILE", options.file,
                 "Rows of driver, unix_ms, lon, lat and optionally heading, speed (m/s), accuracy (m), vehicle. By "
                 "default standard input");
  options.cluster.add_to(app);
  options.cluster.add_zone_to(app);
  app.add_option("--batch", options.batch_probes, "The most probes in one call")
      ->check(between(1, 1000))
      ->capture_default_str();
  app.add_option("--flush", options.flush_s, "Seconds that a probe may wait for its batch to fill")
      ->check(between(0, 60))
      ->capture_default_str();
  app.add_option("--patience", options.patience_s,
                 "Seconds for which a batch is tried: by default 60, and with --kafka no limit. With 0 it gets one try "
                 "of up to 10 s")
      ->check(between(0, 86400));
  app.add_option("--field", options.fields, "FIELD=PATH: where JSON has a field, as in lon=location.coordinates.0")
      ->allow_extra_args(false);
  app.add_option("--ignore-vehicles", options.unwanted, "Labels of vehicles whose probes are left out: bus,tram")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--sender", options.declarer.sender, "The name of the gateway that all of these probes came through");
  app.add_flag_function(
      "--backfill,!--no-backfill", [&](int64_t count) { options.declarer.backfill = count > 0; },
      "Whether the probes are old ones that say nothing of the feed's health. By default those over ten "
      "minutes old are, in a file or in a stream's first two minutes");
  // Shows how a file is read. Off, as nothing is stored. Turn it on to try a new kind of file. The gain is not
  // measured. No journal entry covers it.
  app.add_flag("--dry-run", options.dry_run, "Send nothing, and print the probes as JSON Lines");
  app.add_flag("--json", options.json, "Print the totals and the last receipt as JSON");
  add_kafka_options(app, options);
  app.footer("Bad rows are reported and skipped. In a file, they make the exit code 2.");
}

const Command kPush{"probes push", "Send GPS fixes from CSV or JSON Lines, in a file or a stream, or from Kafka",
                    add_options, run};

}  // namespace
}  // namespace kestrel::cli::probes_push_command
