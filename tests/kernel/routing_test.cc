// Finding a port's server: moves, swaps, failovers and redirections, and what each kind of call may do then.
#include <algorithm>

#include "kernel/rig.h"
#include "support/seeds.h"

namespace wick::testing {
namespace {

// Five servers of one port. Only the leader serves; the others name the one that they believe in.
struct Group {
  explicit Group(Rig& rig, bool durable = true) {
    for (size_t i = 0; i < beliefs.size(); ++i) {
      Serving serving{[this, i](Loop& loop, Listener&, const Request& request) -> Result<Message> {
        if (beliefs[i] != i) {
          return fail(
              Error{Code::not_here, "", beliefs[i] ? std::optional(addresses[*beliefs[i]]) : std::nullopt});
        }
        loop.sleep_for(1ms);
        return leader(request);
      }};
      serving.durable = durable;
      members.push_back(&rig.add_server(serving));
      addresses.push_back(address_of(*members.back()));
    }
    beliefs.fill(3);
  }

  std::function<Result<Message>(const Request&)> leader = [](const Request& request) {
    return request.message;
  };
  std::array<std::optional<size_t>, 5> beliefs;
  std::vector<sim::Machine*> members;
  std::vector<Address> addresses;
};

TEST(Routing, CallsFindANewLeaderSoonAfterItServes) {
  for (const uint64_t seed : test::seeds(18)) {
    SCOPED_TRACE(seed);
    Rig rig(seed);
    rig.world->network().loss = 0.02;
    Group group(rig);
    std::map<std::string, int> first_copies;
    group.leader = [&](const Request& request) {
      if (request.id && !request.id->resent) ++first_copies[request.message.body];
      return request.message;
    };
    for (const Resend resend : {Resend::harmless, Resend::durable}) {
      rig.add_client(group.addresses, [&, resend](Client& client) {
        for (int i = 0; i < 200; ++i) {
          const Instant start = rig.now();
          ASSERT_TRUE(client.call(std::to_string(i), resend));
          ASSERT_LT(rig.now() - start, 900ms);
          client.kernel->loop().sleep_for(5ms);
        }
        EXPECT_LE(client.resolver.queries, 2);
      });
    }
    rig.run([&] {
      rig.sleep(300ms);
      if (seed % 3 == 0) group.members[3]->kill();
      if (seed % 3 == 1) group.members[3]->pause();
      if (seed % 3 == 2) rig.world->partition({group.members[3]}, seed % 2 == 0);
      rig.sleep(500ms);
      for (const size_t i : {0, 1, 2, 4}) group.beliefs[i].reset();
      rig.sleep(300ms);
      for (const size_t i : {0, 1, 2, 4}) group.beliefs[i] = seed % 3;
    });
    for (const auto& [body, count] : first_copies) EXPECT_EQ(count, 1) << body;
  }
}

TEST(Routing, ACircleOfHintsDoesNotHideTheLeader) {
  Rig rig;
  Group group(rig);
  group.beliefs = {1, 0, 0, 1, 4};
  rig.add_client(group.addresses, [&](Client& client) { EXPECT_TRUE(rig.logged_call(client, 500ms)); });
  rig.run();
  EXPECT_LT(rig.world->total("kernel_redirections_total"), 20);
}

TEST(Routing, ACallThatOnlyMetFollowersIsNeverUnknown) {
  Rig rig;
  Group group(rig);
  rig.add_client(group.addresses, [&](Client& client) {
    EXPECT_TRUE(rig.logged_call(client));
    group.members[3]->kill();
    client.kernel->loop().sleep_for(1s);
    for (const Resend resend : {Resend::never, Resend::harmless}) {
      EXPECT_EQ(code_of(client.call("x", resend, 2s)), Code::unavailable);
    }
  });
  rig.run();
}

TEST(Routing, ADurableCallIsResentWithTheSameIdAndThenNeverRefusedForCertain) {
  Rig rig;
  Group group(rig);
  std::vector<CallId> ids;
  Result<Message> second_answer = Message{"stored"};
  group.leader = [&](const Request& request) -> Result<Message> {
    if (request.id->resent) {
      EXPECT_EQ(request.id->sequence, ids.back().sequence);
      EXPECT_EQ(request.id->client, ids.back().client);
      return second_answer;
    }
    ids.push_back(*request.id);
    return fail(Code::outcome_unknown, "leadership was lost");
  };
  rig.add_client(group.addresses, [&](Client& client) {
    EXPECT_EQ(client.call("x", Resend::durable)->body, "stored");
    for (const Code code : {Code::busy, Code::not_here, Code::forgotten, Code::exists}) {
      second_answer = fail(code);
      EXPECT_EQ(code_of(client.call("x", Resend::durable, 1s)),
                code == Code::exists ? code : Code::outcome_unknown);
    }
  });
  rig.run();
  ASSERT_EQ(ids.size(), 5);
  for (const CallId& id : ids) EXPECT_EQ(id.floor, id.sequence);
}

TEST(Routing, ARepeatableCallThatMayHaveRunIsNeverRefusedForCertain) {
  Rig rig;
  Group group(rig);
  int copies = 0;
  Result<Message> second_answer = Message{"stored"};
  group.leader = [&](const Request&) -> Result<Message> {
    return copies++ == 0 ? fail(Code::outcome_unknown, "its process ended") : second_answer;
  };
  rig.add_client(group.addresses, [&](Client& client) {
    EXPECT_EQ(client.call("x", Resend::repeatable)->body, "stored");
    for (const Code code : {Code::busy, Code::not_here, Code::exists}) {
      copies = 0;
      second_answer = fail(code);
      EXPECT_EQ(code_of(client.call("x", Resend::repeatable, 1s)), Code::outcome_unknown);
    }
    EXPECT_EQ(code_of(client.call("x", Resend::repeatable, 1s)), Code::exists);
  });
  rig.run();
}

TEST(Routing, AForgottenFirstCopyIsMadeAfreshWithANewStamp) {
  Rig rig;
  Serving serving{[](Loop&, Listener& listener, const Request& request) -> Result<Message> {
    listener.set_stamp(77);
    if (request.id->stamp != 77) return fail(Code::forgotten);
    EXPECT_FALSE(request.id->resent);
    return request.message;
  }};
  serving.durable = true;
  rig.add_client({address_of(rig.add_server(serving))},
                 [&](Client& client) { EXPECT_TRUE(client.call("x", Resend::durable)); });
  rig.run();
}

// The member advertised no stamp while it was catching up. It has since restarted, and now leads.
TEST(Routing, ACallIntoADeadChannelDoesNotKeepThatChannelsOldStamp) {
  for (const Duration since_served : {1s, 100s}) {
    Rig rig;
    uint64_t stamp = 1000;
    const Serving leading{
        .handler = [&](Loop&, Listener& listener, const Request& request) -> Result<Message> {
          listener.set_stamp(stamp);
          if (request.id && request.id->stamp < stamp) return fail(Code::forgotten);
          return request.message;
        },
        .durable = true};
    sim::Machine& member = rig.add_server(leading);
    sim::Machine& first_leader = rig.add_server(leading);
    rig.add_client({address_of(first_leader)}, [&](Client& client) {
      EXPECT_TRUE(client.call("first", Resend::durable));
      client.kernel->loop().sleep_for(since_served);
      if (since_served > 1min) stamp = 2000;
      client.kernel->hint(key_number(1).port, address_of(member));
      client.kernel->warm(key_number(1).port);
      client.kernel->loop().sleep_for(1s);
      client.resolver.addresses = {address_of(member)};
      first_leader.kill();
      member.kill();
      rig.serve(member, leading);
      EXPECT_EQ(code_of(client.call("second", Resend::durable)), Code{});
    });
    rig.run();
  }
}

TEST(Routing, DurableMeansNeverWhereRepliesAreNotDurable) {
  Rig rig;
  Group group(rig, false);
  group.leader = [&](const Request&) -> Result<Message> {
    group.beliefs.fill(0);
    return fail(Code::outcome_unknown);
  };
  rig.add_client(group.addresses, [&](Client& client) {
    EXPECT_EQ(code_of(client.call("x", Resend::durable)), Code::outcome_unknown);
  });
  rig.run();
  EXPECT_EQ(rig.executions["x"], 1);
}

TEST(Routing, AnAnswerToAFirstCopyIsNotFinalWhileASecondMayRun) {
  for (const Result<Message>& first_answer : {Result<Message>(fail(Code::not_found)), Result<Message>()}) {
    Rig rig;
    const auto member = [&](Duration time, const Result<Message>& answer) {
      Serving serving{[=](Loop& loop, Listener&, const Request&) {
        loop.sleep_for(time);
        return answer;
      }};
      serving.durable = true;
      return &rig.add_server(serving);
    };
    sim::Machine* old_leader = member(10ms, first_answer);
    sim::Machine* new_leader = member(2s, Message{"done"});
    rig.add_client({address_of(*old_leader), address_of(*new_leader)}, [&](Client& client) {
      EXPECT_EQ(client.call("x", Resend::durable).value_or(Message{}).body, "done");
    });
    rig.run([&] {
      rig.sleep(8ms);
      old_leader->pause();
      rig.sleep(1s);
      old_leader->resume();
    });
  }
}

TEST(Routing, ServicesThatSwapAddressesNeverGetEachOthersCalls) {
  Rig rig;
  const auto service = [](uint8_t number) {
    return Serving{[number](Loop&, Listener&, const Request& request) {
                     EXPECT_EQ(request.capability.port, key_number(number).port);
                     return request.message;
                   },
                   key_number(number)};
  };
  const std::array machines{&rig.add_server(service(1)), &rig.add_server(service(2))};
  for (const uint8_t number : {1, 2}) {
    rig.add_client({address_of(*machines[number - 1])}, [&, number](Client& client) {
      const Port port = key_number(number).port;
      EXPECT_TRUE(client.call("before", Resend::never, 1s, {}, port));
      client.resolver.addresses = {address_of(*machines[2 - number])};
      client.kernel->loop().sleep_for(100ms);
      EXPECT_TRUE(client.call("after", Resend::harmless, 1s, {}, port));
    });
  }
  rig.run([&] {
    rig.sleep(50ms);
    for (sim::Machine* machine : machines) machine->kill();
    rig.serve(*machines[0], service(2));
    rig.serve(*machines[1], service(1));
  });
}

TEST(Routing, AMovedServiceIsReachedWithinASecondOfItsStart) {
  for (const bool clean : {true, false}) {
    Rig rig;
    bool stop = false;
    sim::Machine& first = rig.add_server({.stop = &stop});
    ListResolver* resolver = nullptr;
    Instant started;
    rig.add_client({address_of(first)}, [&](Client& client) {
      resolver = &client.resolver;
      ASSERT_TRUE(rig.logged_call(client));
      client.kernel->loop().sleep_for(clean ? 110ms : 400ms);
      EXPECT_TRUE(rig.logged_call(client));
      EXPECT_LT(rig.now() - started, 600ms);
    });
    rig.run([&] {
      rig.sleep(100ms);
      clean ? void(stop = true) : first.kill();
      resolver->addresses.clear();
      rig.sleep(3s);
      resolver->addresses = {address_of(rig.add_server())};
      started = rig.now();
    });
    rig.check_promise();
  }
}

TEST(Routing, ACallToACrashedServiceEndsSoonerOnceItHasASuccessor) {
  Rig rig;
  sim::Machine& first = rig.add_server();
  rig.add_client({address_of(first)}, [&](Client& client) {
    ASSERT_TRUE(rig.logged_call(client));
    first.kill();
    client.resolver.addresses = {address_of(rig.add_server())};
    const Instant start = rig.now();
    EXPECT_EQ(code_of(rig.logged_call(client)), Code::outcome_unknown);
    EXPECT_TRUE(rig.logged_call(client));
    EXPECT_LT(rig.now() - start, 2s);
  });
  rig.run();
  EXPECT_EQ(rig.executions["call 2"], 0);
}

TEST(Routing, ManyClientsFollowAMoveWithOneQueryEach) {
  Rig rig;
  rig.world->network().loss = 0.02;
  sim::Machine& server = rig.add_server();
  for (int i = 0; i < 700; ++i) {
    rig.add_client({address_of(server)}, [&](Client& client) {
      Loop& loop = client.kernel->loop();
      ASSERT_TRUE(client.call("before"));
      loop.sleep_for(5min + 2s);
      client.resolver.addresses = {address_of(server)};
      const Instant start = loop.now();
      Threads threads(loop);
      for (int thread = 0; thread < 3; ++thread) threads.spawn([&] { EXPECT_TRUE(client.call("after")); });
      threads.join();
      EXPECT_LT(loop.now() - start, 500ms);
      EXPECT_EQ(client.resolver.queries, 2);
    });
  }
  rig.run([&] {
    rig.sleep(1s);
    server.kill();
    server.move();
    rig.sleep(5min);
    rig.serve(server);
  });
}

TEST(Routing, AHintWakesWaitingCalls) {
  Rig rig;
  const Address server = address_of(rig.add_server());
  rig.add_client({}, [&](Client& client) {
    client.kernel->set_resolver(nullptr);
    Threads threads(client.kernel->loop());
    threads.spawn([&] { EXPECT_TRUE(client.call("x", Resend::never, 1s + 2ms)); });
    client.kernel->loop().sleep_for(1s);
    client.kernel->hint(key_number(1).port, server);
    threads.join();
  });
  rig.run();
}

TEST(Routing, WarmingOpensTheChannelOnce) {
  Rig rig;
  rig.add_client({address_of(rig.add_server())}, [&](Client& client) {
    for (int i = 0; i < 10; ++i) {
      client.kernel->warm(key_number(1).port);
      client.kernel->loop().sleep_for(2s);
      EXPECT_EQ(rig.world->total("kernel_packets_sent_total"), 4) << "hello, welcome, ping and pong";
    }
    EXPECT_TRUE(client.call("x", Resend::harmless, 200us));
  });
  rig.run();
}

// As when a leader that was cut off gets its group back.
TEST(Routing, ALostProbeToAServerThatHasReturnedIsSoonRepeated) {
  struct Steering : ListResolver {
    bool steers(const Port& /*port*/) const override { return true; }
  } steering;
  Rig rig;
  Group group(rig);
  rig.add_client({}, [&](Client& client) {
    Loop& loop = client.kernel->loop();
    client.kernel->set_resolver(&steering);
    client.kernel->hint(key_number(1).port, group.addresses[3]);
    ASSERT_TRUE(client.call("before"));
    rig.world->partition({group.members[3]});
    EXPECT_FALSE(client.call("during", Resend::harmless, 300ms));
    group.beliefs.fill(0);
    client.kernel->hint(key_number(1).port, group.addresses[0]);
    ASSERT_TRUE(client.call("successor"));
    loop.sleep_for(3s);
    group.beliefs.fill(3);
    Threads threads(loop);
    threads.spawn([&] { EXPECT_TRUE(client.call("after", Resend::harmless, 20ms)); });
    loop.sleep_for(1ms);
    rig.world->heal();
    threads.join();
  });
  rig.run();
}

TEST(Routing, AWarmedChannelIsNotForgottenAsAStranger) {
  Rig rig;
  const Address server = address_of(rig.add_server({.limits = {.strangers = 4}}));
  for (int i = 0; i < 20; ++i) {
    rig.add_client({server}, [&, i](Client& client) {
      client.kernel->loop().sleep_for(i * 10ms);
      client.kernel->warm(key_number(1).port);
      client.kernel->loop().sleep_for(1s);
      EXPECT_TRUE(client.call("x", Resend::harmless));
    });
  }
  rig.run();
  EXPECT_EQ(rig.world->total("kernel_handshakes_total"), 20);
}

// The server falls silent, and a call to it is given up before it is suspect, as the loser of a race is.
void leave_a_call_unanswered(Client& client, const std::function<void()>& silence) {
  Loop& loop = client.kernel->loop();
  ASSERT_TRUE(client.call("first"));
  loop.sleep_for(1s);
  silence();
  ASSERT_FALSE(client.call("given up", Resend::harmless, 20ms));
}

TEST(Routing, BulkFollowsAMoveAfterACallWasGivenUp) {
  Rig rig;
  sim::Machine& old = rig.add_server();
  const sim::Machine& successor = rig.add_server();
  rig.add_client({address_of(old)}, [&](Client& client) {
    leave_a_call_unanswered(client, [&] { old.pause(); });
    client.resolver.addresses = {address_of(successor)};
    client.kernel->loop().sleep_for(10s);
    EXPECT_TRUE(client.call("bulk", Resend::harmless, 1s, pattern(1 << 20, 1)));
  });
  rig.run();
}

TEST(Routing, BulkOutlastsALongCutAfterACallWasGivenUp) {
  for (const Duration cut : {2s, 6s, 20s}) {
    for (const bool one_way : {false, true}) {
      Rig rig;
      sim::Machine& server = rig.add_server();
      rig.add_client({address_of(server)}, [&](Client& client) {
        Loop& loop = client.kernel->loop();
        leave_a_call_unanswered(client, [&] { rig.world->partition({&server}, one_way); });
        loop.sleep_for(1s);
        Timer healing(loop, [&] { rig.world->heal(); });
        healing.start(loop.now() + cut);
        EXPECT_TRUE(client.call("bulk", Resend::harmless, cut + 3s, pattern(8 << 20, 1))) << cut.count();
      });
      rig.run();
    }
  }
}

}  // namespace
}  // namespace wick::testing
