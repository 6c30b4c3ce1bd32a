#include "probes/pusher.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>

namespace kestrel::probes {
namespace {

// Refuses the probes that have no driver.
Result<v1::PushProbesResponse> store(const v1::PushProbesRequest& request) {
  v1::PushProbesResponse reply;
  for (int i = 0; i < request.probes_size(); ++i) {
    if (request.probes(i).driver().empty()) reply.add_rejected()->set_index(i);
  }
  reply.set_accepted(request.probes_size() - reply.rejected_size());
  return reply;
}

v1::Probe probe_of(const char* driver) {
  v1::Probe probe;
  probe.set_driver(driver);
  return probe;
}

void expect_none(size_t line, std::string_view) { ADD_FAILURE() << "line " << line; }

TEST(Pusher, SendsEverythingInBatchesAndNamesRefusedLines) {
  std::vector<size_t> refused;
  const auto send = [](const v1::PushProbesRequest& request, Duration) {
    EXPECT_LE(request.probes_size(), 7);
    return store(request);
  };
  Pusher pusher{send, [&](size_t line, std::string_view) { refused.push_back(line); }, {.batch_probes = 7}};
  for (size_t line = 1; line <= 1000; ++line) ASSERT_TRUE(pusher.add(probe_of(line == 123 ? "" : "a"), line));
  EXPECT_EQ(pusher.finish().value().accepted, 999);
  EXPECT_EQ(refused, std::vector<size_t>{123});
}

TEST(Pusher, SendsAShortBatchWhileTheSourceIsSilent) {
  std::promise<int> sent;
  const auto send = [&](const v1::PushProbesRequest& request, Duration) {
    sent.set_value(request.probes_size());
    return store(request);
  };
  Pusher pusher{send, expect_none, {.flush_after = 10ms}};
  pusher.add(probe_of("a"), 1);
  EXPECT_EQ(sent.get_future().get(), 1);
}

TEST(Pusher, CallsNoBatchStoredBeforeAllEarlierOnesAre) {
  std::promise<void> release;
  const auto send = [&](const v1::PushProbesRequest& request, Duration) {
    if (request.probes(0).driver() == "slow") release.get_future().wait();
    return store(request);
  };
  std::vector<size_t> stored;
  const auto note = [&](std::span<const size_t> lines) { stored.insert(stored.end(), lines.begin(), lines.end()); };
  Pusher pusher{send, expect_none, {.batch_probes = 1, .on_stored = note}};
  for (size_t line = 1; line <= 6; ++line) pusher.add(probe_of(line == 2 ? "slow" : "a"), line);
  while (pusher.totals().accepted < 5) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(stored, std::vector<size_t>{1});
  release.set_value();
  ASSERT_TRUE(pusher.finish());
  EXPECT_EQ(stored, (std::vector<size_t>{1, 2, 3, 4, 5, 6}));
}

TEST(Pusher, CallsNoProbeStoredThatMayBeRejectedOrIgnored) {
  const auto stored_if_ignored = [](uint32_t ignored) {
    const auto send = [&](const v1::PushProbesRequest& request, Duration) {
      Result<v1::PushProbesResponse> reply = store(request);
      reply->set_ignored(ignored);
      reply->add_ignored_vehicles("tram");
      return reply;
    };
    std::vector<size_t> stored;
    const auto note = [&](std::span<const size_t> lines) { stored.assign(lines.begin(), lines.end()); };
    Pusher pusher{send, [](size_t, std::string_view) {}, {.flush_after = 1h, .on_stored = note}};
    v1::Probe tram = probe_of("a");
    tram.set_vehicle("tram");
    for (size_t line = 0; const v1::Probe& probe : {probe_of("a"), probe_of("b"), probe_of(""), tram})
      pusher.add(probe, ++line);
    EXPECT_TRUE(pusher.finish());
    return stored;
  };
  EXPECT_EQ(stored_if_ignored(1), (std::vector<size_t>{1, 2}));
}

// Labels that begin with "x" are unknown, and a reply names the first two, cut to 40 bytes.
std::vector<size_t> stored_of(const std::vector<std::string>& labels, Pusher::Options options = {}) {
  const auto send = [](const v1::PushProbesRequest& request, Duration) {
    Result<v1::PushProbesResponse> reply = store(request);
    for (const v1::Probe& probe : request.probes()) {
      if (!probe.vehicle().starts_with('x')) continue;
      reply->set_ignored(reply->ignored() + 1);
      if (reply->ignored_vehicles_size() < 2) reply->add_ignored_vehicles(probe.vehicle().substr(0, 40));
    }
    return reply;
  };
  std::vector<size_t> stored;
  options.flush_after = 1h;
  options.on_stored = [&](std::span<const size_t> lines) { stored.insert(stored.end(), lines.begin(), lines.end()); };
  Pusher pusher{send, [](size_t, std::string_view) {}, options};
  for (size_t line = 0; const std::string& label : labels) {
    v1::Probe probe = probe_of("a");
    probe.set_vehicle(label);
    pusher.add(probe, ++line);
  }
  EXPECT_TRUE(pusher.finish());
  return stored;
}

TEST(Pusher, KnowsWhatIsStoredThoughAReplyCutsOrOmitsLabels) {
  EXPECT_EQ(stored_of({"car", std::string(50, 'x'), "van"}), (std::vector<size_t>{1, 3}));
  EXPECT_EQ(stored_of({"car", "x1", "x2", "x3", "car", "x4"}), (std::vector<size_t>{1, 5}));
  EXPECT_TRUE(stored_of({"x1", "x2", "x3"}).empty());
}

TEST(Pusher, IsDoneWithUnwantedProbesUnlessNothingIsStoredSinceABadOne) {
  EXPECT_EQ(stored_of({"bus", "x", "bus", "car", "bus"}, {.batch_probes = 1, .unwanted = {"bus"}}),
            (std::vector<size_t>{1, 4, 5}));
}

TEST(Pusher, UnwantedLabelsAreComparedAsNodesCompareLabels) {
  EXPECT_EQ(stored_of({"xBus", "x_tram", "car"}, {.batch_probes = 1, .unwanted = {"xbus", "X Tram"}}),
            (std::vector<size_t>{1, 2, 3}));
}

TEST(Pusher, CallsNothingStoredWhileMostProbesAreUnusable) {
  std::vector<std::string> labels(300, "x");
  for (size_t at = 49; at < labels.size(); at += 50) labels[at] = "car";
  EXPECT_TRUE(stored_of(labels, {.batch_probes = 1}).empty());
  labels.resize(600, "car");
  EXPECT_EQ(stored_of(labels, {.batch_probes = 1}).back(), 600);
}

TEST(Pusher, ARunOfGoodProbesMakesUpOnlyForAsManyUnusableOnes) {
  std::vector<std::string> labels(9000, "x");
  labels.resize(11'000, "car");
  EXPECT_TRUE(stored_of(labels).empty());
}

TEST(Pusher, AFewUnreadableProbesAmongRejectedOnesHoldNothingUp) {
  const auto send = [](const v1::PushProbesRequest& request, Duration) {
    if (request.probes(0).driver() == "live") return store(request);
    Result<v1::PushProbesResponse> reply;
    reply->add_rejected()->set_reason("too old");
    return reply;
  };
  std::vector<size_t> stored;
  const auto note = [&](std::span<const size_t> lines) { stored.assign(lines.begin(), lines.end()); };
  Pusher pusher{send, [](size_t, std::string_view) {}, {.batch_probes = 1, .on_stored = note}};
  for (int bad = 0; bad < 20; ++bad) pusher.add_unreadable();
  for (size_t line = 21; line <= 100; ++line) pusher.add(probe_of(line < 100 ? "old" : "live"), line);
  EXPECT_TRUE(pusher.finish());
  EXPECT_EQ(stored, std::vector<size_t>{100});
}

TEST(Pusher, UnwantedProbesAreNotUnusable) {
  std::vector<std::string> labels(1000, "bus");
  std::fill_n(labels.begin(), 60, "x");
  std::fill_n(labels.rbegin(), 40, "car");
  labels.front() = "car";
  EXPECT_EQ(stored_of(labels, {.unwanted = {"bus"}}).size(), 941);
}

TEST(Pusher, AnEmptyLabelIsNeverUnwanted) {
  std::atomic<int> sent = 0;
  const auto send = [&](const v1::PushProbesRequest& request, Duration) {
    sent += request.probes_size();
    return store(request);
  };
  Pusher pusher{send, [](size_t, std::string_view) {}, {.unwanted = {""}}};
  pusher.add(probe_of("a"), 1);
  EXPECT_TRUE(pusher.finish());
  EXPECT_EQ(sent, 1);
}

TEST(Pusher, TriesAgainWhenTheClusterAsksForAPause) {
  std::atomic<int> calls = 0;
  const auto send = [&](const v1::PushProbesRequest& request, Duration) {
    return ++calls == 1 ? error(Code::kResourceExhausted, "backlog") : store(request);
  };
  Pusher pusher{send, expect_none, {}};
  pusher.add(probe_of("a"), 1);
  EXPECT_EQ(pusher.finish().value().accepted, 1);
}

TEST(Pusher, GivesUpAndSaysWhereToResume) {
  const auto send = [](const v1::PushProbesRequest& request, Duration) {
    return request.probes(0).driver() == "late" ? error(Code::kUnavailable, "no majority") : store(request);
  };
  Pusher pusher{send, expect_none, {.batch_probes = 1, .patience = 0s}};
  for (size_t line = 1; pusher.add(probe_of(line < 31 ? "early" : "late"), line);) ++line;
  EXPECT_EQ(pusher.finish().error().message,
            "no majority; push again from line 31, under the same header if there is one; repeats do no harm");
}

TEST(Pusher, NoTryOutlastsThePatience) {
  std::vector<Duration> times;
  const auto send = [&](const v1::PushProbesRequest&, Duration time) -> std::optional<Result<v1::PushProbesResponse>> {
    times.push_back(time);
    if (times.size() == 1) return error(Code::kUnavailable, "no majority");
    return std::nullopt;
  };
  Pusher pusher{send, expect_none, {.patience = 50s}};
  pusher.add(probe_of("a"), 7);
  EXPECT_EQ(pusher.finish().error().message,
            "no majority; push again from line 7, under the same header if there is one; repeats do no harm");
  ASSERT_EQ(times.size(), 2);
  EXPECT_LE(times[0], 50s);
  EXPECT_LE(times[1], 50s - 200ms);
}

TEST(Pusher, TellsOfAFailureWhileTheSourceIsSilent) {
  std::promise<std::string> told;
  Pusher pusher{
      [](const v1::PushProbesRequest&, Duration) { return error(Code::kUnavailable, "no majority"); },
      expect_none,
      {.flush_after = 0s, .patience = 0s, .on_failed = [&](const Error& why) { told.set_value(why.message); }}};
  pusher.add(probe_of("a"), 7);
  EXPECT_EQ(told.get_future().get(),
            "no majority; push again from line 7, under the same header if there is one; repeats do no harm");
}

TEST(Pusher, KeepsABatchOfLongRowsWithinARequestsLimit) {
  const auto send = [](const v1::PushProbesRequest& request, Duration) {
    EXPECT_LT(request.ByteSizeLong(), 16 << 20);
    return store(request);
  };
  Pusher pusher{send, expect_none, {.flush_after = 60s}};
  for (size_t line = 1; line <= 200; ++line) pusher.add(probe_of(std::string(100'000, 'a').c_str()), line);
  EXPECT_EQ(pusher.finish().value().accepted, 200);
}

}  // namespace
}  // namespace kestrel::probes
