#include "fuzz/parsers.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"
#include "fuzz/built_requests.h"

namespace kestrel::fuzz {
namespace {

TEST(Parsers, AcceptTheirSamples) {
  for (const Parser& parser : parsers()) {
    for (const std::string& sample : parser.samples) EXPECT_TRUE(parser.parse(sample)) << parser.name << ": " << sample;
  }
}

TEST(Parsers, SurviveDamageAndRefuseSomeOfIt) {
  Random random{1};
  for (const Parser& parser : parsers()) {
    int refused = 0;
    for (int round = 0; round < 500; ++round) {
      std::string input = parser.samples[random.below(parser.samples.size())];
      input[random.below(input.size())] = static_cast<char>(random());
      if (random.chance(0.3)) input.resize(random.below(input.size()));
      refused += parser.parse(input) ? 0 : 1;
    }
    EXPECT_GT(refused, 0) << parser.name;
  }
}

TEST(BuiltRequests, NoListOrNestingOutgrowsItsStackOrItsMemory) {
  const std::vector<std::string> recipes = extreme_recipes();
  const auto accepted = std::ranges::count_if(recipes, built_requests().parse);
  EXPECT_GT(accepted, 0);
  EXPECT_LT(accepted, recipes.size() / 2);
}

}  // namespace
}  // namespace kestrel::fuzz
