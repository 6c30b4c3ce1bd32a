#include "base/text.h"

#include <gmock/gmock.h>

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Text, SplittingKeepsEmptyParts) {
  EXPECT_THAT(split("a;;b;", ';'), ElementsAre("a", "", "b", ""));
  EXPECT_THAT(split("", ';'), ElementsAre(""));
}

TEST(Text, ANumberFillsItsTextAndFitsItsType) {
  EXPECT_EQ(parse_number<uint8_t>("255"), 255);
  for (const char* text : {"256", "-1", "+1", "1 ", "1x", ""}) EXPECT_FALSE(parse_number<uint8_t>(text)) << text;
}

TEST(Text, OneBadNumberSpoilsAList) {
  EXPECT_THAT(parse_numbers<double>("1.5, -2"), ElementsAre(1.5, -2));
  EXPECT_THAT(parse_numbers<double>("1.5,,2"), IsEmpty());
}

}  // namespace
}  // namespace kestrel
