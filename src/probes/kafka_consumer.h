#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/error.h"

struct rd_kafka_s;
struct rd_kafka_message_s;

namespace kestrel::probes {

// One member of a Kafka consumer group. It commits only the offsets that it is told are stored, so whatever ends it,
// the group reads the rest again. `next` belongs to one thread, and the other methods may be called from any.
class KafkaConsumer {
 public:
  struct Options {
    std::string brokers;
    std::string topic;
    std::string group;
    // librdkafka's, each as NAME=VALUE. A later one wins, and those of the file, if there is one, come first.
    std::string settings_file;
    std::vector<std::string> settings;
  };

  // A partition and an offset in one number.
  using Place = size_t;
  struct Message {
    std::string_view text;
    Place place = 0;
  };

  // Throws a Failure for a bad setting, or if the brokers or the topic cannot be found within `patience`.
  KafkaConsumer(const Options& options, Duration patience);
  // Commits, and leaves the group.
  ~KafkaConsumer();

  // Nothing if none has come in that time. The text is valid until the next call. Throws a Failure if Kafka gives up.
  std::optional<Message> next(Duration patience);
  // These messages, and all before them in their partitions, are not needed again.
  void mark_stored(std::span<const Place> places);
  // The messages in this member's partitions that are not committed yet. It asks the brokers.
  Result<int64_t> lag() const;

  static std::string name_of(Place place);

 private:
  std::string topic_;
  bool skips_history_ = false;
  // By partition: the offset that `mark_stored` has last stored.
  std::map<int32_t, int64_t> marked_;
  std::unique_ptr<rd_kafka_s, void (*)(rd_kafka_s*)> kafka_;
  std::unique_ptr<rd_kafka_message_s, void (*)(rd_kafka_message_s*)> message_;
};

}  // namespace kestrel::probes
