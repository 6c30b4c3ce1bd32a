#include "base/text_table.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

// The rows as "name=value/note", or the first error.
std::string read(std::string text) {
  std::string rows;
  try {
    TextTable table{LineReader::of_text(std::move(text), "t.csv"),
                    {{{"name"}}, {{"top_speed", "kmh"}}, {{"note"}, false}}};
    while (table.next()) {
      const std::string_view name = value_or_fail(table.text(0));
      rows += fmt::format("{}={}/{} ", name, value_or_fail(table.number(1)), *table.text(2));
    }
  } catch (const Failure& failure) {
    return failure.what();
  }
  return rows;
}

TEST(TextTable, ReadsOneTableHoweverItIsSaved) {
  for (const char* text : {
           "name,top_speed,note\na,1.5,x\nb,2\n",
           "a,1.5,x\nb,2",
           "\xEF\xBB\xBFname,top_speed,note\r\na,1.5,x\r\nb,2,\r\n",
           "a,1.5,x\rb,2\r",
           "a;1,5;x\nb;2;\n",
           "NAME\tTop Speed\tNote\na\t1,5\tx\nb\t2\t\n",
           "sep=;\nSpeeds in May;;\n\nnote;KMH;id;Name\nx;1.5;7;a\n;;;\n;+2;8;b\n\n",
           "# by me, today\n a , \"1,5\" ,\"x\"\n\"b\",2e0\n",
           "name,kmh,note\na,1.5,x,,\nname,kmh,note\nb\xC2\xA0,2\n",
       }) {
    EXPECT_EQ(read(text), "a=1.5/x b=2/ ") << text;
  }
}

TEST(TextTable, KeepsWhatIsQuoted) {
  EXPECT_EQ(read("\"a;b,\"\"c\"\"\",1,\"two\r\nlines\"\n007,2"), "a;b,\"c\"=1/two\nlines 007=2/ ");
}

TEST(TextTable, AQuoteThatIsNeverClosedCostsOnlyItsOwnRow) {
  const auto rows_of = [](const std::string& text) {
    TextTable table{LineReader::of_text("name,kmh\n" + text), {{{"name"}}, {{"kmh"}}}};
    std::string rows;
    while (table.next()) rows += fmt::format("{}:{} ", table.line_number(), table.text(0).value_or("bad"));
    return rows;
  };
  EXPECT_EQ(rows_of("\"a,1\nb,2\n\nc,3"), "2:bad 3:b 5:c ");
  EXPECT_EQ(rows_of("\"a\",\"1\n\"b\",\"2\"\n\"c\",\"3\""), "2:bad 3:b 4:c ");
  EXPECT_EQ(rows_of("\"a,1\nb,2\n\"c,3\nd,4"), "2:bad 3:b 4:bad 5:d ");
  EXPECT_EQ(rows_of("\"a,1\nb,2" + std::string(30, '\n') + "c,3"), "2:bad 3:b 33:c ");
}

// Each row of a speed file as "from>to", or "bad".
std::string speed_rows(const std::string& text) {
  TextTable table{LineReader::of_text(text),
                  {{{"from"}}, {{"to"}}, {{"kmh"}}, {{"rate"}, false}, {{"comment"}, false, /*is_free_text=*/true}}};
  std::string rows;
  while (table.next()) rows += table.number(2) ? fmt::format("{}>{} ", *table.text(0), *table.text(1)) : "bad ";
  return rows;
}

TEST(TextTable, ACommentCostsNoRow) {
  const std::vector<std::string> comments{
      "",         "\"Main St", "pipe of 12\"",   "a; b; c; d",      "1|2|3|4|5|6|7", "\"\"\"",
      "from, to", "a,\"b",     "\"two\nlines\"", "\"a \"\"b\"\"\"", "a\tb\tc\td",    "\"a\" or b"};
  for (const char* row : {"{},{},30,1,{}\n", "{};{};30,5;;{}\r\n", "\"{}\",\"{}\",\"30\",,{}\n"}) {
    for (const std::string& first : comments) {
      for (const std::string& last : comments) {
        const auto line = [&](int from, std::string_view comment) {
          return fmt::format(fmt::runtime(row), from, from + 1, comment);
        };
        const std::string text = line(1, first) + line(2, "x") + line(3, last);
        EXPECT_EQ(speed_rows(text), "1>2 2>3 3>4 ") << text;
        EXPECT_EQ(speed_rows(line(1, first) + line(2, last)), "1>2 2>3 ") << text;
      }
    }
  }
}

TEST(TextTable, UnderAHeaderACommentMayHoldSeparatorsButNoRow) {
  EXPECT_EQ(speed_rows("from,to,kmh,comment\n1,2,30,works, until 5 pm\n2,3,0,x\n"), "1>2 2>3 ");
  EXPECT_EQ(speed_rows("from,to,kmh,comment\n1,2,30,works2,3,0,x\n1,2,30,5,x\n"), "bad bad ");
}

TEST(TextTable, TwoStrayQuotesSwallowNoRow) {
  EXPECT_EQ(speed_rows("from,to,kmh,road\n1,2,30,\"Main\n2,3,0,x\n3,4,30,12\"\n"), "bad 2>3 3>4 ");
}

TEST(TextTable, AStrayQuoteSwallowsNoRowWithAnEmptyQuotedCell) {
  EXPECT_EQ(speed_rows(R"(from,a,to,b,kmh,road
1,"",2,"",30,"Main
2,"",3,"",0,x
3,"",4,"",30,rims 17"
)"),
            "bad 2>3 3>4 ");
}

TEST(TextTable, CountsALoneReturnAsALineOnlyIfTheFirstLineEndsInOne) {
  EXPECT_EQ(read("a,1\n\"b\rc\",2\nd,fast"), R"(t.csv line 3: top_speed "fast" is not a number)");
  EXPECT_EQ(read("a,1\r\"b\rc\",2\rd,fast"), R"(t.csv line 4: top_speed "fast" is not a number)");
}

TEST(TextTable, AnEmptyInputHasNoRows) {
  EXPECT_EQ(read(""), "");
  EXPECT_EQ(read("\n\nname,kmh\n"), "");
}

TEST(TextTable, NamesTheLineAndTheCause) {
  EXPECT_EQ(read("a,1\n\nb,fast"), R"(t.csv line 3: top_speed "fast" is not a number)");
  EXPECT_EQ(read("a,1\nb,inf"), R"(t.csv line 2: top_speed "inf" is not a number)");
  EXPECT_EQ(read("a,1\r\nb"), "t.csv line 2: top_speed is missing");
  EXPECT_EQ(read("a,1\r\r\n\r\r\nb"), "t.csv line 3: top_speed is missing");
  EXPECT_EQ(read("a,1\r\rb"), "t.csv line 3: top_speed is missing");
  EXPECT_EQ(read("name,kmh\na,1,5"), "t.csv line 2: 3 cells, but the header has 2");
  EXPECT_EQ(read("a,1\n\"b,2\nc,3"), "t.csv line 2: a quote is never closed");
  EXPECT_EQ(read("name,note\n"), "t.csv line 1: the header has no column top_speed");
  EXPECT_EQ(read("name,kmh,Top speed\n"),
            R"(t.csv line 1: both "kmh" and "Top speed" name the column top_speed; remove one)");
  EXPECT_EQ(read("a 1\nb 2"), "t.csv line 1: one cell only; separate the columns by commas, semicolons or tabs");
  EXPECT_EQ(read({"\xFF\xFEn\0a\0", 6}), "t.csv line 1: not UTF-8 text; save it as UTF-8");
}

TEST(TextTable, TakesNoThousandsMarkForADecimalOne) {
  EXPECT_EQ(read("a;1,200;8,5"), "a=1.2/8,5 ");
  EXPECT_TRUE(read("a,\"1,200\",8.5").starts_with(R"(t.csv line 1: top_speed "1,200" is unclear)"));
  EXPECT_TRUE(read("a;1.200;8,5").starts_with(R"(t.csv line 1: top_speed "1.200" is unclear)"));
}

TEST(TextTable, TakesADashButNoForeignDigitOrWordForAMissingNumber) {
  TextTable table{LineReader::of_text("1,—,０,٠,закрыто"), {{{"a"}}, {{"b"}}, {{"c"}}, {{"d"}}, {{"e"}}}};
  ASSERT_TRUE(table.next());
  EXPECT_FALSE(table.optional_number(1).value());
  for (const size_t column : {2, 3, 4}) EXPECT_FALSE(table.optional_number(column)) << column;
}

TEST(TextTable, TakesNoRoundedNumberForAnInteger) {
  TextTable table{LineReader::of_text("9007199254740993,12.0,1.23457E+11,N/A"), {{{"a"}}, {{"b"}}, {{"c"}}, {{"d"}}}};
  ASSERT_TRUE(table.next());
  EXPECT_EQ(table.integer(0), 9007199254740993);
  EXPECT_EQ(table.integer(1), 12);
  EXPECT_FALSE(table.integer(2));
  EXPECT_FALSE(table.optional_number(3).value());
}

}  // namespace
}  // namespace kestrel
