// Replaying changes on another version gives what the same calls would have made of that version.
#include "mount/files/changes.h"

#include <random>

#include "directory/name_space.h"

namespace wick::test {
namespace {

using mount::Changes;

std::string text_of(Draft& draft) { return std::string(must(draft.read(0, draft.size())).view()); }

void put(std::string& text, size_t offset, const std::string& data) {
  text.resize(std::max(text.size(), offset + data.size()));
  text.replace(offset, data.size(), data);
}

// A machine's draft of a file, and its record of the changes.
struct Writer {
  Writer(const Client& client, const std::string& start)
      : client(client), draft(Files(client).draft()), changes(start.size()) {
    must(draft->write(0, start));
  }

  void write(uint64_t offset, const std::string& data) {
    changes.write(draft->size(), offset, data.size());
    must(draft->write(offset, data));
  }
  void append(const std::string& data) {
    changes.append(draft->size());
    must(draft->write(draft->size(), data));
  }
  void resize(uint64_t size) {
    changes.resize(draft->size(), size);
    must(draft->truncate(size));
  }
  std::unique_ptr<Draft> replay(const std::string& theirs) const {
    const File file = must(Files(client).create(Bytes(theirs)));
    const Entry base = {.capability = file.capability, .size = file.size, .content = file.content};
    return must(changes.replay(client, base, *draft));
  }
  std::string on(const std::string& theirs) const { return text_of(*replay(theirs)); }

  const Client& client;
  std::unique_ptr<Draft> draft;
  Changes changes;
};

void with_client(const std::function<void(const Client&)>& body) {
  with_names([&](SimCluster& cluster, NameSpace& /*names*/) { body(cluster.client()); });
}

TEST(Changes, AppendsGoAtTheEndOfAnyVersion) {
  with_client([](const Client& client) {
    Writer writer(client, "old ");
    EXPECT_TRUE(writer.changes.empty());
    writer.append("one ");
    writer.append("two");
    EXPECT_TRUE(writer.changes.only_append() && writer.changes.only_grow());
    EXPECT_EQ(writer.on("old theirs "), "old theirs one two");
    EXPECT_EQ(writer.on(""), "one two");
  });
}

TEST(Changes, AnAppendedRecordThatIsThenAmendedOverwritesNobodysLines) {
  with_client([](const Client& client) {
    Writer writer(client, "old ");
    writer.append("????rest");
    writer.write(4, "size");
    writer.write(0, "O");
    writer.resize(10);
    EXPECT_EQ(writer.on("old theirs "), "Old theirs sizere");
  });
}

TEST(Changes, OnlyTheBytesThatAMappingHasChangedApply) {
  with_client([](const Client& client) {
    Writer writer(client, "........");
    writer.changes.store(8, 0, "........", "a......b");
    must(writer.draft->write(0, "a......b"));
    EXPECT_EQ(writer.on("..XXXX.."), "a.XXXX.b");
  });
}

TEST(Changes, TheyCanBeMovedOntoOneVersionAndReplayedOnTheNext) {
  with_client([](const Client& client) {
    Writer writer(client, "old ");
    writer.write(0, "O");
    writer.append("one ");
    std::unique_ptr<Draft> moved = writer.replay("old first ");
    writer.changes.move_onto(10, writer.draft->size(), moved->size());
    writer.draft = std::move(moved);
    writer.append("two");
    EXPECT_EQ(writer.on("old first second "), "Old first second one two");
  });
}

TEST(Changes, RandomEditsApplyAsTheirCallsWould) {
  with_client([](const Client& client) {
    std::mt19937 chance(1);
    for (int story = 0; story < 300; ++story) {
      const std::string base(chance() % 30, '-');
      std::string expected = base;
      Writer writer(client, std::string(chance() % 30, '.'));
      Changes earlier = writer.changes;
      for (char letter = 'a'; letter < 'i'; ++letter) {
        if (letter == 'e') earlier = std::exchange(writer.changes, Changes(writer.draft->size()));
        const size_t place = 1 + chance() % 40;
        if (chance() % 3 > 0) {
          const std::string data(1 + chance() % 6, letter);
          writer.write(place, data);
          put(expected, place, data);
        } else {
          // A call that was meant to extend the file cuts off nothing of a longer version.
          expected.resize(place < writer.draft->size() ? place : std::max(place, expected.size()));
          writer.resize(place);
        }
      }
      writer.changes.follow(earlier);
      ASSERT_EQ(writer.on(base), expected) << story;
    }
  });
}

TEST(Changes, TheyTellWhereTheNextWrittenByteIs) {
  mount::Changes changes(1000);
  changes.write(1000, 100, 10);
  EXPECT_EQ(changes.next_written(0), 100);
  EXPECT_EQ(changes.next_written(109), 109);
  EXPECT_EQ(changes.next_written(110), UINT64_MAX);
  changes.append(1000);
  EXPECT_EQ(changes.next_written(110), 1000);
  changes.resize(1010, 0);
  EXPECT_EQ(changes.next_written(5), 5);
}

}  // namespace
}  // namespace wick::test
