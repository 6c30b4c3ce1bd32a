#include "bench/trial.h"

#include <tbb/parallel_for_each.h>

#include <atomic>
#include <numeric>

#include "base/clock.h"

namespace kestrel::bench {

void Trials::run(std::string_view name, const std::vector<Call>& calls, const Engine& engine) {
  constexpr size_t kSamples = 30;
  std::vector<double> us;
  for (size_t i = 0; i < calls.size(); ++i) {
    const Call& call = calls[i];
    const Instant start = BootClock::now();
    const std::vector<uint32_t> times = engine(call);
    us.push_back(to_seconds(BootClock::now() - start) * 1e6);

    for (size_t sample = i * kSamples / calls.size(); sample < (i + 1) * kSamples / calls.size(); ++sample) {
      const size_t pair = random_.below(times.size());
      const auto source = call.sources[pair / call.targets.size()].positions;
      const auto target = call.targets[pair % call.targets.size()].positions;
      samples_.push_back({{source.begin(), source.end()}, {target.begin(), target.end()}, times[pair]});
    }
  }
  std::ranges::sort(us);
  fmt::print("{}_us {:.1f} p50 {:.1f} p99 {:.1f}\n", name, std::reduce(us.begin(), us.end()) / us.size(),
             us[us.size() / 2], us[us.size() * 99 / 100]);
}

bool Trials::check() const {
  std::atomic<size_t> wrong = 0;
  tbb::parallel_for_each(samples_, [&](const Sample& sample) {
    const uint32_t time = test::Dijkstra{map_, weights_, sample.source, sample.time_ms}.time_to(sample.target);
    if (time != sample.time_ms) ++wrong;
  });
  fmt::print("checked {} wrong {}\n", samples_.size(), wrong.load());
  return wrong == 0;
}

}  // namespace kestrel::bench
