#include <tbb/parallel_for_each.h>

#include <future>
#include <thread>

#include "tools/check/score/engine.h"
#include "tools/sim/uploader.h"

namespace kestrel::check {
namespace {

class ClusterEngine final : public Engine {
 public:
  ClusterEngine(const map::Map& map, const client::Options& options) : map_(map), client_(options) {
    value_or_fail(client_.connect(5s));
  }

  int64_t start() override {
    started_ = BootClock::now();
    return start_ms_ = unix_now_ms();
  }

  void push(std::span<const std::vector<sim::Upload>> uploads, int64_t now_ms) override {
    std::this_thread::sleep_until(started_ + std::chrono::milliseconds{now_ms - start_ms_});
    const int64_t behind_ms = to_ms(BootClock::now() - started_) - (now_ms - start_ms_);
    if (behind_ms > kMostBehindMs) {
      fail(Code::kAborted, "the run fell {} s behind real time; use fewer drivers or more threads", behind_ms / 1000);
    }
    tbb::parallel_for_each(uploads.begin(), uploads.end(), [&](std::span<const sim::Upload> left) {
      for (; !left.empty(); left = left.subspan(std::min(left.size(), sim::Uploader::kBatchProbes))) {
        send(left.first(std::min(left.size(), sim::Uploader::kBatchProbes)));
      }
    });
  }

  std::vector<Answer> answer(std::span<const Question> questions) override {
    std::vector<std::future<Answer>> pending;
    for (const Question& question : questions) {
      const auto promise = std::make_shared<std::promise<Answer>>();
      pending.push_back(promise->get_future());
      if (question.kind == Question::Kind::kMatching) {
        ask_matching(question, promise);
      } else {
        ask_drive(question, promise);
      }
    }
    std::vector<Answer> answers(pending.size());
    std::ranges::transform(pending, answers.begin(), &std::future<Answer>::get);
    return answers;
  }

  std::vector<int64_t> times_along(std::span<const sim::Stretch> stretches) override {
    std::vector<Question> questions;
    for (const sim::Stretch& stretch : stretches)
      questions.push_back({Question::Kind::kDrive, stretch.waypoints(map_)});
    std::vector<int64_t> times;
    for (const Answer& one : answer(questions)) times.push_back(one.empty() ? kNoAnswer : one.front());
    return times;
  }

  uint32_t batches_failed() const override { return batches_failed_; }

 private:
  using Promise = std::shared_ptr<std::promise<Answer>>;
  static constexpr int64_t kMostBehindMs = 10'000;

  void send(std::span<const sim::Upload> batch) {
    v1::PushProbesRequest request;
    for (const sim::Upload& upload : batch) sim::write_probe(upload, *request.add_probes());
    client_.push_serialized_probes(request.SerializeAsString(), [this](const auto& reply) {
      if (!reply) ++batches_failed_;
    });
  }

  void ask_matching(const Question& question, const Promise& promise) {
    v1::MatrixRequest request;
    for (const map::Position& place : question.places) {
      *(&place == &question.places.back() ? request.add_targets() : request.add_sources()) = point_at(map_, place);
    }
    client_.matrix(std::move(request), [promise](const Result<v1::MatrixResponse>& reply) {
      promise->set_value(reply ? Answer(reply->durations_ms().begin(), reply->durations_ms().end()) : Answer{});
    });
  }

  void ask_drive(const Question& question, const Promise& promise) {
    v1::RouteRequest request;
    for (const map::Position place : question.places) *request.add_points() = point_at(map_, place);
    client_.route(std::move(request), [promise](const Result<v1::RouteResponse>& reply) {
      if (reply) return promise->set_value({reply->duration_ms()});
      promise->set_value(reply.error().code == Code::kNotFound ? Answer{kNoAnswer} : Answer{});
    });
  }

  const map::Map& map_;
  Instant started_;
  int64_t start_ms_ = 0;
  std::atomic<uint32_t> batches_failed_ = 0;
  client::Client client_;
};

}  // namespace

std::unique_ptr<Engine> cluster_engine(const map::Map& map, const client::Options& options) {
  return std::make_unique<ClusterEngine>(map, options);
}

}  // namespace kestrel::check
