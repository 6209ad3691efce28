// Times and sizes as people write them.
#include "client/connect/text.h"
#include "support/expect.h"

namespace wick {
namespace {

using test::must;

TEST(Amounts, TimesTakeAUnitOrAreSeconds) {
  EXPECT_EQ(must(parse_duration("250us")), 250us);
  EXPECT_EQ(must(parse_duration("1.5m")), 90s);
  EXPECT_EQ(must(parse_duration("7d")), 168h);
  EXPECT_EQ(must(parse_duration("0.25")), 250ms);
  for (const char* text : {"1h30m", "1H 30M", "90 min", "1.5 hours", "01:30:00", "0-1:30:00", " 5400\r"}) {
    EXPECT_EQ(must(parse_duration(text)), 90min) << text;
  }
  for (const char* wrong :
       {"", "m", "-1s", "1w", "1e3s", "nan", "inf", "99999d", "1h30", "30s1m", "1:30", "1,5h", "0:90:00"}) {
    EXPECT_CODE(parse_duration(wrong), Code::invalid) << wrong;
  }
}

TEST(Amounts, ALoneCapitalMMayBeMonths) {
  for (const char* text : {"1M", " 3 M ", "1.5M"}) EXPECT_CODE(parse_duration(text), Code::invalid) << text;
  for (const char* text : {"1m", "1MIN", "0H1M", "60000MS"})
    EXPECT_EQ(must(parse_duration(text)), 1min) << text;
}

TEST(Amounts, SizesArePowersOf1024) {
  for (const char* text :
       {"1536K", "1.5M", "1.5MB", "1.5MiB", "1572864", "1572864B", "1.5m", "1.5 mb", "1536Ki\r"}) {
    EXPECT_EQ(must(parse_size(text)), 3U << 19) << text;
  }
  for (const char* wrong : {"", "B", "-1", "1X", "1,5G", "1G 1", "9999999T"})
    EXPECT_CODE(parse_size(wrong), Code::invalid) << wrong;
  EXPECT_EQ(size_text(1023), "1023 B");
  EXPECT_EQ(size_text(3 << 19), "1.5 MiB");
  EXPECT_EQ(size_text(UINT64_MAX), "16.0 EiB");
}

}  // namespace
}  // namespace wick
