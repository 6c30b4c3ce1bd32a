#include "probes/declarer.h"

#include <gmock/gmock.h>

#include "probes/json_probe.h"

namespace kestrel::probes {
namespace {

using testing::ElementsAre;

class Declaring : public testing::Test {
 protected:
  // A probe's driver is its age in minutes. The cluster rejects 12 and 3, and ignores every vehicle with a label.
  v1::PushProbesResponse send(const Declarer& declarer, std::initializer_list<int> ages_min) {
    v1::PushProbesRequest request;
    for (const int age_min : ages_min) {
      v1::Probe& probe = *request.add_probes();
      probe.set_driver(std::to_string(age_min));
      probe.set_unix_ms(unix_now_ms() - to_ms(1min * age_min));
      if (age_min == 1 || age_min == 50) probe.set_vehicle(age_min == 1 ? "tram" : "bus");
    }
    sent_.clear();
    return declarer.send(request, 1s, std::bind_front(&Declaring::store, this)).value().value();
  }

  Result<v1::PushProbesResponse> store(const v1::PushProbesRequest& request, Duration) {
    std::string& text = sent_.emplace_back(request.sender() + (request.backfill() ? " backfill" : " feed"));
    v1::PushProbesResponse reply;
    for (int index = 0; const v1::Probe& probe : request.probes()) {
      text += " " + probe.driver();
      if (probe.driver() == "12" || probe.driver() == "3") reply.add_rejected()->set_index(index);
      if (!probe.vehicle().empty()) reply.add_ignored_vehicles(probe.vehicle());
      ++index;
    }
    reply.set_accepted(request.probes_size() - reply.rejected_size());
    reply.set_ignored(reply.ignored_vehicles_size());
    return reply;
  }

  std::vector<std::string> sent_;
};

TEST_F(Declaring, SendsProbesOfOverTenMinutesApartAndRepliesAsForOneBatch) {
  const v1::PushProbesResponse reply = send({.sender = "gate"}, {1, 50, 3, 11, 9, 12});
  EXPECT_THAT(sent_, ElementsAre("gate backfill 50 11 12", "gate feed 1 3 9"));
  EXPECT_EQ(reply.accepted(), 4);
  EXPECT_EQ(reply.ignored(), 2);
  EXPECT_THAT(reply.ignored_vehicles(), ElementsAre("tram", "bus"));
  ASSERT_EQ(reply.rejected_size(), 2);
  EXPECT_EQ(reply.rejected(0).index(), 2);
  EXPECT_EQ(reply.rejected(1).index(), 5);
  send({}, {20, 30});
  EXPECT_THAT(sent_, ElementsAre(" backfill 20 30"));
}

TEST_F(Declaring, TakesTheUsersWordAndAStreamThatStaysOldForAFeed) {
  send({.backfill = true}, {0, 30});
  EXPECT_THAT(sent_, ElementsAre(" backfill 0 30"));
  send({.backfill = false}, {0, 30});
  EXPECT_THAT(sent_, ElementsAre(" feed 0 30"));
  send({.caught_up = BootClock::now()}, {0, 30});
  EXPECT_THAT(sent_, ElementsAre(" feed 0 30"));
}

TEST(Sequence, InJsonIsACountOrElseLeftOut) {
  const auto sequence_in = [](std::string_view value) {
    const auto json = fmt::format(R"({{"driver":"a","unixMs":1800000000000,"lon":1,"lat":2,"sequence":{}}})", value);
    const v1::Probe probe = probe_in_json(json, {}).value();
    return probe.has_sequence() ? std::optional{probe.sequence()} : std::nullopt;
  };
  EXPECT_EQ(sequence_in("0"), 0);
  EXPECT_EQ(sequence_in(R"("17")"), 17);
  for (const char* saved : {"17.0", R"("17.0")", R"("17,0")"}) EXPECT_EQ(sequence_in(saved), 17) << saved;
  EXPECT_EQ(sequence_in("18446744073709551615"), UINT64_MAX);
  for (const char* other : {"-1", "1.5", R"("A-B")", "null", "[1]"})
    EXPECT_EQ(sequence_in(other), std::nullopt) << other;
}

}  // namespace
}  // namespace kestrel::probes
