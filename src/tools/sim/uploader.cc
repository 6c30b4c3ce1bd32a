#include "tools/sim/uploader.h"

#include <utility>

namespace kestrel::sim {
namespace {

constexpr size_t kMostUnanswered = 20'000;  // About 1.2 GB.
constexpr Duration kSamplePeriod = 100ms;

}  // namespace

Uploader::Uploader(Meter& meter, const std::string& name, Profile profile)
    : profile_(profile),
      meter_(meter),
      acknowledgement_(meter.add_gauge(name + " ack")),
      to_snapshot_(meter.add_gauge(name + " to snap")) {}

void Uploader::send(client::Client& client, std::span<const Upload> batch, v1::PushProbesRequest& scratch) {
  if (unanswered_ >= kMostUnanswered) {
    acknowledgement_.add_failure({Code::kResourceExhausted, "not sent, as too many batches await a reply"});
    return;
  }
  scratch.Clear();
  for (const Upload& upload : batch) write_probe(upload, *scratch.add_probes());
  if (profile_ != Profile::kCar) {
    for (v1::Probe& probe : *scratch.mutable_probes()) probe.mutable_vehicle()->assign(name_of(profile_));
  }
  std::string bytes = scratch.SerializeAsString();
  ++unanswered_;
  client.push_serialized_probes(std::move(bytes), [this, sent = BootClock::now()](const auto& reply) {
    on_reply(sent, reply);
    --unanswered_;
  });
}

void Uploader::on_reply(Instant sent, const Result<v1::PushProbesResponse>& reply) {
  if (!reply) return acknowledgement_.add_failure(reply.error());
  const Instant now = BootClock::now();
  acknowledgement_.add(now - sent);
  meter_.count_items(reply->accepted());
  const std::lock_guard lock{mutex_};
  if (now < next_sample_ || reply->accepted() == 0) return;
  next_sample_ = now + kSamplePeriod;
  waiting_.push_back({reply->receipt(), now});
  ++unsettled_;
}

void Uploader::check_receipts(client::Client& client) {
  std::unique_lock lock{mutex_};
  const std::vector<Sample> samples = std::exchange(waiting_, {});
  lock.unlock();
  for (const Sample& sample : samples) {
    v1::CheckReceiptRequest request;
    request.set_receipt(sample.receipt);
    client.check_receipt(std::move(request), [this, sample](const auto& reply) { on_check(sample, reply); });
  }
}

void Uploader::on_check(Sample sample, const Result<v1::CheckReceiptResponse>& reply) {
  const Duration waited = BootClock::now() - sample.acknowledged;
  if (reply && reply->has_snapshot_id()) {
    to_snapshot_.add(waited);
  } else if (waited > kFreshnessPromise) {
    to_snapshot_.add_failure(reply ? Error{Code::kDeadlineExceeded, "in no snapshot after two minutes"}
                                   : reply.error());
  } else {
    const std::lock_guard lock{mutex_};
    waiting_.push_back(std::move(sample));
    return;
  }
  --unsettled_;
}

}  // namespace kestrel::sim
