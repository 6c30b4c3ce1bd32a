#include "probes/bad_rows.h"

#include <gmock/gmock.h>

namespace kestrel::probes {
namespace {

TEST(BadRows, NamesEachRowAloneOrInARangeOfItsLike) {
  std::vector<std::string> lines;
  {
    BadRows rows{[&](std::string_view line) { lines.emplace_back(line); }};
    for (int line = 1; line <= 500; ++line) rows.add(fmt::format(R"(f line {}: lat "x{}" is bad)", line, line));
    for (const char* message : {"f line 501: no lon", "f line 503: no lon", "g line 504: no lon", "g line 505: no lon"})
      rows.add(message);
    EXPECT_EQ(rows.count(), 504);
  }
  EXPECT_THAT(
      std::vector(lines.begin() + 19, lines.end()),
      testing::ElementsAre(R"(f line 20: lat "x20" is bad)", "f lines 21 to 500: as at 20", "f line 501: no lon",
                           "f line 503: no lon", "g line 504: no lon", "g line 505: as at 504"));
}

}  // namespace
}  // namespace kestrel::probes
