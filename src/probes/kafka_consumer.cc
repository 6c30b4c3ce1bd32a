#include "probes/kafka_consumer.h"

#include <librdkafka/rdkafka.h>
#include <malloc.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/line_reader.h"
#include "base/printable.h"
#include "base/text.h"

namespace kestrel::probes {
namespace {

// That is 17 years of one partition at half a million messages a second, in each of 65,536 partitions.
constexpr int kOffsetBits = 48;
constexpr int kLagTimeoutMs = 2000;

// A new group loses nothing, and a killed member's partitions wait 10 s for the next and not 45. librdkafka stops
// fetching for a second once its queue is full, so the queue must hold more than a second of work. New partitions are
// found within 10 s and not five minutes, which would by itself make what is known of them expire in 30 s.
constexpr std::array kDefaults{"auto.offset.reset=earliest",
                               "auto.commit.interval.ms=1000",
                               "session.timeout.ms=10000",
                               "queued.min.messages=1000000",
                               "queued.max.messages.kbytes=131072",
                               "topic.metadata.refresh.interval.ms=10000",
                               "metadata.max.age.ms=900000",
                               "client.id=kestrel",
                               "log_level=4"};
constexpr std::array<std::string_view, 2> kFixed{"enable.auto.commit=true", "enable.auto.offset.store=false"};

template <typename T>
auto own(T* pointer, void (*destroy)(T*)) {
  return std::unique_ptr<T, void (*)(T*)>{pointer, destroy};
}
auto own(rd_kafka_topic_partition_list_t* list) { return own(list, rd_kafka_topic_partition_list_destroy); }

std::string_view name_in(std::string_view setting) { return trimmed(setting.substr(0, setting.find('='))); }

// An error quotes only what looks like a setting's name, as the rest may be a password.
void configure(rd_kafka_conf_t& conf, std::string_view setting) {
  const size_t sign = setting.find('=');
  const std::string name{name_in(setting)};
  if (sign == std::string_view::npos || name.find_first_not_of("abcdefghijklmnopqrstuvwxyz._") != std::string::npos)
    fail(Code::kInvalidArgument, "a setting for Kafka is not NAME=VALUE");
  const std::string value{trimmed(setting.substr(sign + 1))};
  if (value.find(".password") != std::string::npos && value.find('=') != std::string::npos)
    fail(Code::kInvalidArgument, "Kafka: {} has another setting in its value; give each its own line", name);
  std::array<char, 512> problem{};
  const auto outcome = rd_kafka_conf_set(&conf, name.c_str(), value.c_str(), problem.data(), problem.size());
  if (outcome == RD_KAFKA_CONF_UNKNOWN) fail(Code::kInvalidArgument, "Kafka: librdkafka has no setting {}", name);
  if (outcome != RD_KAFKA_CONF_OK) fail(Code::kInvalidArgument, "Kafka: librdkafka refuses the value of {}", name);
}

bool asks_for_latest(const rd_kafka_conf_t& conf) {
  std::array<char, 32> value{};
  size_t size = value.size();
  rd_kafka_conf_get(&conf, "auto.offset.reset", value.data(), &size);
  return std::string_view{value.data()} == "largest";  // As librdkafka gives back each of its spellings.
}

std::vector<std::string> settings_of(const KafkaConsumer::Options& options) {
  std::vector<std::string> settings;
  if (!options.settings_file.empty()) {
    LineReader lines = LineReader::open(options.settings_file);
    while (const std::optional<std::string_view> line = lines.next()) {
      if (!trimmed(*line).empty() && !trimmed(*line).starts_with('#')) settings.emplace_back(*line);
    }
  }
  settings.insert(settings.end(), options.settings.begin(), options.settings.end());
  return settings;
}

rd_kafka_t* make_consumer(const KafkaConsumer::Options& options, bool& skips_history) {
  auto conf = own(rd_kafka_conf_new(), rd_kafka_conf_destroy);
  for (const char* setting : kDefaults) configure(*conf, setting);
  for (const std::string& setting : settings_of(options)) {
    if (std::ranges::count(kFixed, name_in(setting), name_in) != 0)
      fail(Code::kInvalidArgument, "{} cannot be set, as an offset is committed once its probe is stored",
           name_in(setting));
    configure(*conf, setting);
  }
  // Left to librdkafka, a partition with no commit would jump to its end again at each rebalance.
  skips_history = asks_for_latest(*conf);
  if (skips_history) configure(*conf, "auto.offset.reset=earliest");
  for (const std::string_view setting : kFixed) configure(*conf, setting);
  configure(*conf, "bootstrap.servers=" + options.brokers);
  configure(*conf, "group.id=" + options.group);
  rd_kafka_conf_set_log_cb(conf.get(), [](const rd_kafka_t*, int, const char*, const char* text) {
    spdlog::warn("Kafka: {}", printable(text));
  });

  std::array<char, 512> problem{};
  rd_kafka_t* const kafka = rd_kafka_new(RD_KAFKA_CONSUMER, conf.get(), problem.data(), problem.size());
  if (kafka == nullptr) fail(Code::kInvalidArgument, "Kafka: {}", problem.data());
  std::ignore = conf.release();  // It is the consumer's now.
  return kafka;
}

int count_partitions(rd_kafka_t* kafka, const KafkaConsumer::Options& options, Duration patience) {
  const auto topic = own(rd_kafka_topic_new(kafka, options.topic.c_str(), nullptr), rd_kafka_topic_destroy);
  if (!topic) fail(Code::kInvalidArgument, "'{}' cannot be a topic's name", options.topic);
  const rd_kafka_metadata_t* found = nullptr;
  if (const auto problem = rd_kafka_metadata(kafka, 0, topic.get(), &found, static_cast<int>(to_ms(patience))))
    fail(Code::kUnavailable, "Kafka does not answer at {}: {}", options.brokers, rd_kafka_err2str(problem));
  const auto metadata = own(found, rd_kafka_metadata_destroy);
  if (metadata->topic_cnt == 1 && metadata->topics->err != RD_KAFKA_RESP_ERR_NO_ERROR)
    fail(Code::kInvalidArgument, "cannot read the topic {}: {}", options.topic,
         rd_kafka_err2str(metadata->topics->err));
  return metadata->topic_cnt == 1 ? metadata->topics->partition_cnt : 0;
}

// Sets each partition's offset to its first or to its end, with one request to each broker.
rd_kafka_resp_err_t find_offsets(rd_kafka_t* kafka, rd_kafka_topic_partition_list_t& partitions, int64_t which,
                                 int timeout_ms) {
  const std::span all{partitions.elems, static_cast<size_t>(partitions.cnt)};
  for (rd_kafka_topic_partition_t& one : all) one.offset = which;
  if (const auto problem = rd_kafka_offsets_for_times(kafka, &partitions, timeout_ms)) return problem;
  const auto failed = std::ranges::find_if(all, &rd_kafka_topic_partition_t::err);
  return failed == all.end() ? RD_KAFKA_RESP_ERR_NO_ERROR : failed->err;
}

// Commits the end of each partition that has no commit. Brokers allow that only while the group has no member.
void skip_history(rd_kafka_t* kafka, const std::string& topic, int partitions, Duration patience) {
  const int timeout_ms = static_cast<int>(to_ms(patience));
  const auto require = [&](rd_kafka_resp_err_t problem) {
    if (problem) fail(Code::kUnavailable, "cannot start at the end of {}: {}", topic, rd_kafka_err2str(problem));
  };
  const auto all = own(rd_kafka_topic_partition_list_new(partitions));
  rd_kafka_topic_partition_list_add_range(all.get(), topic.c_str(), 0, partitions - 1);
  require(rd_kafka_committed(kafka, all.get(), timeout_ms));
  const auto ends = own(rd_kafka_topic_partition_list_new(partitions));
  for (const rd_kafka_topic_partition_t& one : std::span{all->elems, static_cast<size_t>(all->cnt)}) {
    require(one.err);
    if (one.offset < 0) rd_kafka_topic_partition_list_add(ends.get(), one.topic, one.partition);
  }
  if (ends->cnt == 0) return;
  require(find_offsets(kafka, *ends, RD_KAFKA_OFFSET_END, timeout_ms));
  const auto problem = rd_kafka_commit(kafka, ends.get(), 0);
  if (problem == RD_KAFKA_RESP_ERR_UNKNOWN_MEMBER_ID || problem == RD_KAFKA_RESP_ERR_REBALANCE_IN_PROGRESS) {
    spdlog::warn("Kafka: the group has started already, so no history is skipped");
  } else {
    require(problem);
  }
}

int32_t partition_of(KafkaConsumer::Place place) { return static_cast<int32_t>(place >> kOffsetBits); }
int64_t offset_of(KafkaConsumer::Place place) { return static_cast<int64_t>(place % (size_t{1} << kOffsetBits)); }

tl::unexpected<Error> unanswered(rd_kafka_resp_err_t problem) {
  return error(Code::kUnavailable, "{}", rd_kafka_err2str(problem));
}

}  // namespace

KafkaConsumer::KafkaConsumer(const Options& options, Duration patience)
    : topic_(options.topic),
      kafka_(make_consumer(options, skips_history_), rd_kafka_destroy),
      message_(nullptr, rd_kafka_message_destroy) {
  // librdkafka's threads allocate each message, and any heap but the main one grows by a system call for each page.
  mallopt(M_ARENA_MAX, 1);  // NOLINT(concurrency-mt-unsafe): glibc takes its lock for this.
  const int partitions = count_partitions(kafka_.get(), options, patience);
  if (skips_history_) skip_history(kafka_.get(), topic_, partitions, patience);
  rd_kafka_poll_set_consumer(kafka_.get());
  const auto topics = own(rd_kafka_topic_partition_list_new(1));
  rd_kafka_topic_partition_list_add(topics.get(), topic_.c_str(), RD_KAFKA_PARTITION_UA);
  if (const auto problem = rd_kafka_subscribe(kafka_.get(), topics.get()))
    fail(Code::kInvalidArgument, "cannot read the topic {}: {}", topic_, rd_kafka_err2str(problem));
}

KafkaConsumer::~KafkaConsumer() {
  message_.reset();
  rd_kafka_consumer_close(kafka_.get());
  // librdkafka 2.0 aborts as it destroys a sticky member that has had no partition.
  if (marked_.empty()) rd_kafka_set_log_level(kafka_.release(), 0);
}

std::optional<KafkaConsumer::Message> KafkaConsumer::next(Duration patience) {
  // A poll that may wait reads the clock several times more, even if a message is there.
  message_.reset(rd_kafka_consumer_poll(kafka_.get(), 0));
  if (!message_) message_.reset(rd_kafka_consumer_poll(kafka_.get(), static_cast<int>(to_ms(patience))));
  if (!message_) return std::nullopt;
  if (message_->err == RD_KAFKA_RESP_ERR__FATAL)
    fail(Code::kInternal, "Kafka: {}", rd_kafka_message_errstr(message_.get()));
  if (message_->err != RD_KAFKA_RESP_ERR_NO_ERROR) {
    spdlog::warn("Kafka: {}", printable(rd_kafka_message_errstr(message_.get())));
    return std::nullopt;
  }
  const Place place = static_cast<Place>(message_->partition) << kOffsetBits | static_cast<Place>(message_->offset);
  KESTREL_CHECK(partition_of(place) == message_->partition && offset_of(place) == message_->offset);
  return Message{{static_cast<const char*>(message_->payload), message_->len}, place};
}

void KafkaConsumer::mark_stored(std::span<const Place> places) {
  std::map<int32_t, int64_t> last;
  for (const Place place : places) last[partition_of(place)] = std::max(last[partition_of(place)], offset_of(place));
  const auto offsets = own(rd_kafka_topic_partition_list_new(static_cast<int>(last.size())));
  for (const auto& [partition, offset] : last)
    rd_kafka_topic_partition_list_add(offsets.get(), topic_.c_str(), partition)->offset = offset + 1;
  // This fails for a partition that has gone to another member, which then reads these messages again.
  rd_kafka_offsets_store(kafka_.get(), offsets.get());
  // librdkafka's timer commits no offset below the last commit, which is past the end of a log that has lost its tail.
  const auto maybe_lower = own(rd_kafka_topic_partition_list_new(0));
  for (const rd_kafka_topic_partition_t& one : std::span{offsets->elems, last.size()}) {
    if (one.err) continue;
    int64_t& marked = marked_.try_emplace(one.partition, INT64_MAX).first->second;
    if (std::exchange(marked, one.offset) >= one.offset)
      rd_kafka_topic_partition_list_add(maybe_lower.get(), one.topic, one.partition)->offset = one.offset;
  }
  if (maybe_lower->cnt > 0) rd_kafka_commit(kafka_.get(), maybe_lower.get(), 1);
}

Result<int64_t> KafkaConsumer::lag() const {
  rd_kafka_topic_partition_list_t* assigned = nullptr;
  if (const auto problem = rd_kafka_assignment(kafka_.get(), &assigned)) return unanswered(problem);
  const auto partitions = own(assigned);
  if (partitions->cnt == 0) return error(Code::kUnavailable, "the group has given this member no partition");
  if (const auto problem = rd_kafka_committed(kafka_.get(), partitions.get(), kLagTimeoutMs))
    return unanswered(problem);
  const auto firsts = own(rd_kafka_topic_partition_list_copy(assigned));
  const auto ends = own(rd_kafka_topic_partition_list_copy(assigned));
  if (const auto problem = find_offsets(kafka_.get(), *firsts, RD_KAFKA_OFFSET_BEGINNING, kLagTimeoutMs))
    return unanswered(problem);
  if (const auto problem = find_offsets(kafka_.get(), *ends, RD_KAFKA_OFFSET_END, kLagTimeoutMs))
    return unanswered(problem);
  int64_t messages = 0;
  for (int at = 0; at < partitions->cnt; ++at)
    messages += ends->elems[at].offset - std::max(firsts->elems[at].offset, partitions->elems[at].offset);
  return messages;
}

std::string KafkaConsumer::name_of(Place place) {
  return fmt::format("partition {} offset {}", partition_of(place), offset_of(place));
}

}  // namespace kestrel::probes
