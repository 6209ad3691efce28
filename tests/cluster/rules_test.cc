// The checker on records made by hand: each bad one must break the right promise, and its nearest good
// neighbour none.
#include <gmock/gmock.h>

#include <sstream>

#include "support/expect.h"
#include "tools/verify/verdict.h"
#include "wick/capability.h"

namespace wick::test {
namespace {

using namespace verify;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::optional<Code> kOk = std::nullopt;
constexpr Code kUnknown = Code::outcome_unknown;
constexpr int64_t kSecond = 1'000'000'000;

class Rules : public testing::Test {
 protected:
  // Each begins after the one before has ended, unless the test changes its times.
  Event& add(Event event, std::optional<Code> error = kOk) {
    event.error = error;
    event.id = events_.size() + 1;
    event.began = 10 * event.id;
    event.ended = event.began + 5;
    return events_.emplace_back(event);
  }
  Event& put(uint64_t value, uint64_t version, std::optional<Code> error = kOk) {
    return add({.kind = Kind::put, .subject = "a/n", .value = value, .version = version}, error);
  }
  Event& look(uint64_t seen, uint64_t version, const std::string& name = "a/n") {
    return add({.kind = Kind::lookup, .subject = name, .seen = seen, .version = version});
  }
  Event& use(Rights held, Rights needed, std::optional<Code> error = kOk) {
    return add({.kind = Kind::use, .subject = "g", .value = held, .condition = needed}, error);
  }
  uint64_t call(std::optional<Code> error = kOk) {
    return add({.kind = Kind::call, .subject = "s", .other = "1", .seen = events_.size() + 1}, error).id;
  }
  Event& execute(uint64_t call, uint64_t instance = 1) {
    return add({.kind = Kind::execution, .subject = "s", .other = "1", .value = call, .version = instance});
  }
  Event& job(Kind kind, uint64_t attempt) { return add({.kind = kind, .subject = "j", .version = attempt}); }
  Event& output(uint64_t seen) { return add({.kind = Kind::output, .subject = "j", .seen = seen}); }

  void expect_kept() const { EXPECT_TRUE(judge(events_).kept()) << judge(events_).text(); }
  // All before the last event must be sound. Returns the ids of the proof.
  std::vector<uint64_t> expect_last_breaks(Promise promise, const std::string& what) {
    const Verdict verdict = judge(events_);
    events_.pop_back();
    expect_kept();
    for (size_t other = 0; other < kPromises; ++other) {
      EXPECT_EQ(verdict[other].violation_count, other == promise ? 1U : 0U) << verdict.text();
    }
    std::vector<uint64_t> ids;
    for (const Violation& violation : verdict[promise].violations) {
      EXPECT_THAT(violation.what, HasSubstr(what));
      for (const Event& event : violation.proof) ids.push_back(event.id);
    }
    return ids;
  }

  Events events_;
};

TEST_F(Rules, AStaleLookupIsProvedByFewEvents) {
  put(1, 1);
  for (int count = 0; count < 50; ++count) look(1, 1);
  put(2, 2);
  look(1, 1);
  EXPECT_THAT(expect_last_breaks(kNames, "no order"), ElementsAre(1, 52, 53));
  look(0, 0);
  expect_last_breaks(kNames, "no order");
}

TEST_F(Rules, AChangeInProgressMayBeSeenOrNotButNeverUnseen) {
  put(1, 1);
  put(2, 2).ended = 1000;
  look(1, 1);
  look(2, 2);
  look(1, 1);
  expect_last_breaks(kNames, "no order");
}

TEST_F(Rules, OnlyItsOwnMountMayLagBehindAChangeAndOnlyUntilItReturns) {
  put(1, 1);
  Event& change = put(2, 0);
  change.client = "w2.mount1";
  change.ended = 48;
  look(2, 2);
  look(1, 0).client = "w3.mount2";
  expect_last_breaks(kNames, "no order");
  look(1, 0).client = "w2.mount2";
  look(1, 0).client = "w2.mount2";
  expect_last_breaks(kNames, "no order");
}

TEST_F(Rules, AMountsOwnChangeDoesNotExcuseMissingAnAcknowledgedOne) {
  put(1, 1);
  Event& change = put(2, 0);
  change.client = "w2.mount1";
  change.ended = 1000;
  put(3, 0);
  look(1, 0).client = "w2.mount2";
  expect_last_breaks(kNames, "no order");
}

TEST_F(Rules, AMountMayShowTheNewestAcknowledgedChangeWhileItsOwnIsInFlight) {
  put(1, 1);
  put(2, 0).ended = 48;
  Event& change = put(3, 0);
  change.client = "w2.mount1";
  change.ended = 1000;
  look(3, 0);
  look(2, 0).client = "w2.mount2";
  expect_kept();
}

TEST_F(Rules, OnlyAMountsExclusiveCreateMayShowEmptyAndOnlyBeforeItsValue) {
  Event& create = put(1, 0);
  create.condition = 0;
  create.ended = 1000;
  look(kEmptyFile, 1);
  expect_last_breaks(kNames, "no order");
  create.client = "w2.mount1";
  look(0, 0);
  look(kEmptyFile, 1);
  look(0, 0);
  expect_last_breaks(kNames, "no order");
  look(1, 2);
  look(kEmptyFile, 0);
  expect_last_breaks(kNames, "no order");
}

TEST_F(Rules, AnExclusiveCreateThatHasReturnedIsNotEmpty) {
  Event& create = put(1, 0);
  create.condition = 0;
  create.client = "w2.mount1";
  look(kEmptyFile, 1);
  expect_last_breaks(kNames, "no order");
}

TEST_F(Rules, AnEmptyExclusiveFileKeepsItsRivalsOut) {
  Event& create = put(1, 0, kUnknown);
  create.condition = 0;
  create.client = "w2.mount1";
  look(kEmptyFile, 1);
  Event& rival = put(3, 0);
  rival.condition = 0;
  rival.client = "w3.mount1";
  expect_last_breaks(kNames, "no order");
}

TEST_F(Rules, AnUnknownOutcomeMayTakeEffectLateButOnlyOnce) {
  put(1, 0, kUnknown);
  put(2, 1);
  look(1, 2);
  put(3, 3);
  look(1, 4);
  expect_last_breaks(kCalls, "twice");
}

TEST_F(Rules, AnUnknownRemovalRemovesOnlyOnce) {
  put(1, 1);
  add({.kind = Kind::remove, .subject = "a/n"}, kUnknown);
  look(0, 0);
  put(2, 2);
  look(0, 0);
  expect_last_breaks(kNames, "no order");
}

TEST_F(Rules, ADefiniteErrorNeverTakesEffect) {
  put(1, 0, Code::timeout);
  look(1, 1);
  EXPECT_THAT(expect_last_breaks(kCalls, "definite error"), ElementsAre(1, 2));
}

TEST_F(Rules, VersionsNeverRepeatEvenAfterARemoval) {
  put(1, 7);
  add({.kind = Kind::remove, .subject = "a/n"});
  put(2, 7);
  expect_last_breaks(kNames, "no order");
}

TEST_F(Rules, OfTwoChangesOnOneVersionExactlyOneWins) {
  put(1, 1);
  put(2, 0, Code::version_conflict).condition = 1;
  expect_last_breaks(kNames, "no order");
  Event& winner = put(3, 2);
  winner.condition = 1;
  winner.ended = 1000;
  put(4, 3).condition = 1;
  expect_last_breaks(kNames, "no order");
}

TEST_F(Rules, ARenameIsNeverSeenHalfDone) {
  put(1, 1);
  add({.kind = Kind::rename, .subject = "a/n", .other = "b/n"}, kUnknown);
  look(1, 5, "b/n");
  look(1, 1);
  expect_last_breaks(kNames, "no order");
}

TEST_F(Rules, FilesGiveTheirBytesOrAnErrorThatPasses) {
  add({.kind = Kind::save, .subject = "f", .value = 42});
  add({.kind = Kind::read, .subject = "f", .seen = 42});
  add({.kind = Kind::read, .subject = "f"}, Code::timeout);
  add({.kind = Kind::read, .subject = "f", .seen = 43});
  expect_last_breaks(kFiles, "other bytes");
  add({.kind = Kind::read, .subject = "f"}, Code::not_found);
  expect_last_breaks(kFiles, "lost");
  add({.kind = Kind::read, .subject = "f"}, Code::no_space);
  expect_last_breaks(kFiles, "lost");
  add({.kind = Kind::output, .subject = "j"}, Code::unavailable);
  add({.kind = Kind::output, .subject = "j"}, Code::corrupt);
  expect_last_breaks(kFiles, "lost");
  add({.kind = Kind::read, .subject = "f", .last = true}, Code::timeout);
  expect_last_breaks(kFiles, "lost");
}

TEST_F(Rules, CapabilitiesGiveExactlyTheirRightsUntilRevoked) {
  add({.kind = Kind::forge, .subject = "g"});
  expect_last_breaks(kCapabilities, "forged");
  use(kRead, kWrite, Code::denied);
  use(kRead, kWrite);
  expect_last_breaks(kCapabilities, "more than its rights");
  use(kRead, kRead, Code::bad_capability);
  expect_last_breaks(kCapabilities, "rejected");
  add({.kind = Kind::revoke, .subject = "g"}).ended += 10;
  use(kRead, kRead);
  use(kRead, kRead, Code::bad_capability);
  use(kRead, kRead);
  expect_last_breaks(kCapabilities, "revoked");
}

TEST_F(Rules, CallsExecuteAtMostOnceAndAsTheirOutcomeSays) {
  call();
  expect_last_breaks(kCalls, "without its own execution");
  execute(call(Code::unavailable));
  expect_last_breaks(kCalls, "definite error");
  const uint64_t doubtful = call(kUnknown);
  execute(doubtful);
  execute(doubtful);
  expect_last_breaks(kCalls, "twice");
}

TEST_F(Rules, CallsReachTheRightObjectAndTheNewestInstanceInTime) {
  execute(call(kUnknown)).other = "2";
  expect_last_breaks(kMoves, "wrong object");
  execute(call(), 2);
  execute(call(kUnknown), 1);
  expect_last_breaks(kMoves, "successor");
  add({.kind = Kind::move}).ended = 4 * kSecond;
  add({.kind = Kind::move}).ended = 6 * kSecond;
  expect_last_breaks(kMoves, "5 s");
}

TEST_F(Rules, JobsRunNoMoreOftenThanAllowed) {
  job(Kind::submit, 0).value = 1;
  job(Kind::attempt, 1);
  job(Kind::attempt, 1);
  expect_last_breaks(kCalls, "more often");
  job(Kind::attempt, 2);
  job(Kind::attempt, 3);
  expect_last_breaks(kCalls, "more often");
}

TEST_F(Rules, OnlyTheAttemptThatFinishedPublishes) {
  job(Kind::result, 2);
  output(0);
  expect_last_breaks(kFiles, "not saved");
  output(2);
  output(1);
  expect_last_breaks(kNames, "published");
}

TEST_F(Rules, ALostAttemptPublishesNothingLater) {
  job(Kind::result, 0);
  output(0);
  output(1);
  expect_last_breaks(kNames, "published");
}

// There are three servers. Faults hold from 10 s to 30 s, and calls fail at 25 s.
class Excuses : public Rules {
 protected:
  Event& fault(const std::string& what, const std::string& nodes) {
    return timed(add({.subject = what, .other = nodes, .value = 3, .version = 2}), 10, 30);
  }
  Event& failure(Kind kind, Code code = Code::timeout, const std::string& client = "w0.user") {
    return timed(add({.kind = kind, .client = client, .subject = "it", .timeout = 10 * kSecond}, code), 15,
                 25);
  }
  static Event& timed(Event& event, int64_t began, int64_t ended) {
    event.began = began * kSecond;
    event.ended = ended * kSecond;
    return event;
  }
  void expect_no_excuse() { expect_last_breaks(kCalls, "no fault took"); }
};

TEST_F(Excuses, OneServerAndOtherMachinesAreNone) {
  fault("kill", "s0");
  fault("pause", "p0");
  fault("partition", "s0,w1");
  fault("clock jump", "s1");
  for (const Kind kind : {Kind::put, Kind::lookup, Kind::move_directory, Kind::save, Kind::read, Kind::use,
                          Kind::revoke, Kind::call, Kind::submit, Kind::output}) {
    for (const Code code : {Code::timeout, Code::unavailable, kUnknown}) {
      failure(kind, code);
      expect_no_excuse();
    }
  }
}

TEST_F(Excuses, AMajorityIsOneUntilFiveSecondsLater) {
  fault("kill", "s0");
  fault("pause", "s1");
  timed(failure(Kind::lookup), 24, 34);
  timed(failure(Kind::lookup), 26, 36);
  expect_no_excuse();
  timed(failure(Kind::lookup), 0, 9);
  expect_no_excuse();
  failure(Kind::save, Code::no_space);
  expect_no_excuse();
}

TEST_F(Excuses, APartitionIsOneOnlyForTheMinority) {
  fault("partition", "s0,s1,w1");
  failure(Kind::lookup);
  failure(Kind::lookup, Code::timeout, "w1.user");
  expect_no_excuse();
}

TEST_F(Excuses, AShortTimeoutIsOneOnlyOnceItHasPassed) {
  timed(failure(Kind::lookup), 1, 4).timeout = 3 * kSecond;
  timed(failure(Kind::lookup), 1, 2).timeout = 3 * kSecond;
  expect_no_excuse();
}

TEST_F(Excuses, AServiceNeedsItsOwnMachine) {
  add({Kind::fault, "w2", kServiceMove, "it"});
  fault("partition", "w2");
  failure(Kind::call);
  failure(Kind::call).subject = "another";
  expect_no_excuse();
}

TEST_F(Excuses, AJobNeedsItsOwnProcessor) {
  job(Kind::submit, 0);
  fault("kill", "p0");
  for (const char* processor : {"p0", "p1"})
    timed(add({.kind = Kind::result, .subject = "j", .other = processor, .value = kShouldSucceed}), 40, 40);
  expect_no_excuse();
}

TEST_F(Rules, AFailedAuditBreaksItsPromise) {
  add({.kind = Kind::audit, .subject = "fsck", .value = 3}, Code::corrupt);
  expect_last_breaks(kNames, "audit");
}

TEST_F(Rules, ARecordSurvivesBeingSavedAndDamageIsRefused) {
  put(1, 0, kUnknown).ended = Event::kUnended;
  use(kRead, 0, Code::denied).note = "a \"note\"\n";
  std::stringstream file;
  write_events(file, events_);
  const std::string text = file.str();
  EXPECT_TRUE(must(read_events(file)) == events_);
  for (const std::string& damaged : {text.substr(1), text.substr(0, text.size() - 9), text + "[]\n"}) {
    std::stringstream other(damaged);
    EXPECT_CODE(read_events(other), Code::invalid);
  }
}

}  // namespace
}  // namespace wick::test
