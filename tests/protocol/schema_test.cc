#include <gtest/gtest.h>

#include "protocol/growing.schema.h"

namespace wick::test {
namespace {

std::string unknown_in(std::string_view bytes, ProtocolVersion version = 4) {
  return find_unknown(schema_of<Growing>, bytes, version).value_or("");
}

std::string unknown_in(const Growing& message, ProtocolVersion version = 4) {
  return unknown_in(message.SerializeAsString(), version);
}

TEST(Schema, KnowsEveryKindOfFieldAndWhatIsRetired) {
  Growing message;
  message.set_colour(Growing::GREEN);
  message.add_colours(Growing::RED);
  message.add_children()->set_side(3);
  (*message.mutable_by_number())[7].add_ids(UINT64_MAX);
  message.set_anything("\x98\x06\x01");
  EXPECT_EQ(unknown_in(message), "");
  EXPECT_EQ(unknown_in("\x48\x01\x4a\x01x"), "");
}

TEST(Schema, FindsFieldsCasesAndValuesAtAnyDepth) {
  Growing message;
  Growing& deep = (*message.add_children()->mutable_by_number())[1];
  deep.MergeFromString("\x98\x06\x01");
  EXPECT_EQ(unknown_in(message), "field 3.4.2.99");
  deep = {};
  deep.set_colour(static_cast<Growing::Colour>(7));
  EXPECT_EQ(unknown_in(message), "field 3.4.2.1");
  deep = {};
  for (const int colour : {1, -1}) deep.add_colours(static_cast<Growing::Colour>(colour));
  EXPECT_EQ(unknown_in(message), "field 3.4.2.2");
}

TEST(Schema, AVersionLacksWhatCameAfterIt) {
  Growing message;
  message.set_radius(0);
  EXPECT_EQ(unknown_in(message), "field 6");
  message.set_colour(Growing::BLUE);
  EXPECT_EQ(unknown_in(message), "field 1");
  EXPECT_EQ(unknown_in(message, 5), "");
}

TEST(Schema, AKnownNumberWithAnotherTypeIsUnknown) {
  EXPECT_EQ(unknown_in("\x38\x01"), "field 7");
  EXPECT_EQ(unknown_in("\x0a\x01\x01"), "field 1");
  EXPECT_EQ(unknown_in("\x42\x03xyz"), "field 8");
}

TEST(Schema, WhatTheParserWouldRefuseIsUnknown) {
  EXPECT_EQ(unknown_in("\x3a\x05x"), "field 7");
  EXPECT_EQ(unknown_in("\x80"), "malformed bytes");
  Growing message;
  Growing* deepest = &message;
  for (int depth = 0; depth < 101; ++depth) deepest = deepest->add_children();
  EXPECT_NE(unknown_in(message), "");
}

}  // namespace
}  // namespace wick::test
