// The cluster's clocks are ahead for a while, and the phones' are right.
#include <gtest/gtest.h>

#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

// Cars halt from second 160 to 214. The owner learns of the step back 10 s late.
Street::Range delays_after_blip(int from_s, int lasts_s, int step_s) {
  Street street{kMain};
  for (int second = 80; second < 160; second += 6) street.pass_at(second);
  for (int place = 0; place < 10; ++place) street.halt(place, 160 + 6 * place);
  street.run_until(from_s);
  street.set_calendar(step_s, step_s);
  street.run_until(from_s + lasts_s);
  street.set_calendar(0, step_s);
  street.run_until(from_s + lasts_s + 10);
  street.set_calendar(0, 0);
  return street.delays(420, 500);
}

TEST(Calendar, AStepAheadAndBackAddsNothingToAStandstill) {
  const Street::Range right = delays_after_blip(0, 0, 0);
  for (const int step_s : {120, 400, 700, 3600}) {
    for (const int from_s : {130, 150, 170, 200, 260}) {
      for (const int lasts_s : {30, 100}) {
        SCOPED_TRACE(testing::Message() << step_s << " s ahead from " << from_s << " for " << lasts_s);
        const Street::Range delays = delays_after_blip(from_s, lasts_s, step_s);
        EXPECT_LT(delays.most_s, 1.3 * right.most_s);
        EXPECT_GT(delays.least_s, 0.7 * right.least_s);
      }
    }
  }
}

}  // namespace
}  // namespace kestrel::traffic
