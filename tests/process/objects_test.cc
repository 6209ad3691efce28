// Processes and segments as objects, on the production process server with fake commands.
#include <gmock/gmock.h>

#include "client/connect/admin.h"
#include "protocol/process.wick.h"
#include "protocol/process_objects.h"
#include "support/fake_sandboxes.h"
#include "support/sim_cluster.h"
#include "wick/names.h"
#include "wick/processes.h"

namespace wick::test {
namespace {

using process::FakeProcess;
using proto::Ending;
using testing::HasSubstr;

class ObjectsTest : public testing::Test {
 protected:
  Processes processes() { return Processes(cluster_.client()); }
  Kernel& kernel() { return cluster_.client().session.kernel(); }
  Instant soon() { return cluster_.loop().now() + 10s; }
  Capability spawn(const Command& command) { return must(processes().spawn("p0", command)); }
  JobResult result_of(const Command& command) { return must(processes().wait(spawn(command))); }
  Capability restricted(const Capability& capability, Rights keep) {
    return must(object::restrict(kernel(), capability, keep, soon()));
  }

  SimCluster cluster_{1, {.processors = 2}};
};

TEST_F(ObjectsTest, AProcessGetsAPlainEnvironmentAndGivesItsStatusAndOutput) {
  cluster_.commands()["show"] = [](FakeProcess& self) {
    for (const std::string& setting : self.plan().environment()) self.print(setting + " ");
    self.print(self.plan().directory(), process::Stream::err);
    return 7;
  };
  cluster_.run([&] {
    must(Names(cluster_.client()).mkdir({cluster_.client().login.root, {"a"}}));
    const JobResult result = result_of({{"show"}, {"HOME=/wick", "WICK_NODE=forged"}, "/a/../../b/"});
    EXPECT_EQ(result.status, 7);
    EXPECT_EQ(result.out, "HOME=/wick PATH=/usr/local/bin:/usr/bin:/bin WICK_NODE=p0 ");
    EXPECT_EQ(result.err, "/b");
  });
}

TEST_F(ObjectsTest, APausedProcessMakesNoProgress) {
  cluster_.run([&] {
    const Capability process = spawn({{"sleep", "500"}});
    ASSERT_OK(processes().pause(process));
    EXPECT_CODE(processes().wait(process, soon()), Code::timeout);
    ASSERT_OK(processes().resume(process));
    EXPECT_EQ(must(processes().wait(process, soon())).status, 0);
  });
}

TEST_F(ObjectsTest, EachOperationNeedsItsRightAndItsKindOfObject) {
  cluster_.run([&] {
    const Capability process = spawn({{"sleep", "100000"}});
    const Capability segment = must(processes().create_segment("p0", 10));
    EXPECT_EQ(must(object::info(kernel(), process, soon())).kind(), "process");
    EXPECT_EQ(must(object::info(kernel(), segment, soon())).size(), 10);
    EXPECT_CODE(processes().signal(restricted(process, kRead), 15), Code::denied);
    EXPECT_CODE(processes().wait(restricted(process, kWrite)), Code::denied);
    EXPECT_CODE(processes().write(restricted(segment, kRead), 0, Bytes("x")), Code::denied);
    EXPECT_CODE(processes().signal(segment, 15), Code::invalid);
    EXPECT_CODE(processes().signal(process, 0), Code::invalid);
    EXPECT_CODE(processes().read(process, 0, 1), Code::invalid);
    EXPECT_CODE(proto::ProcessStub(kernel()).start(process, {}, {soon()}), Code::denied);

    const Capability renewed = must(object::revoke(kernel(), process, soon()));
    EXPECT_CODE(processes().signal(process, 15), Code::bad_capability);
    ASSERT_OK(processes().signal(renewed, 15));
    EXPECT_EQ(must(processes().wait(renewed)).status, 143);
    ASSERT_OK(object::destroy(kernel(), renewed, soon()));
    EXPECT_CODE(processes().wait(renewed), Code::not_found);
  });
}

TEST_F(ObjectsTest, ASegmentIsFoundFromAnyNodeUntilItsProcessorRestarts) {
  cluster_.run([&] {
    const Capability segment = must(processes().create_segment("p0", 6));
    ASSERT_OK(processes().write(segment, 2, Bytes("ab")));
    EXPECT_CODE(processes().write(segment, 5, Bytes("ab")), Code::invalid);
    EXPECT_CODE(processes().create_segment("p0", UINT64_MAX), Code::no_space);
    cluster_.on("w0", [&](Client& client) {
      EXPECT_EQ(must(Processes(client).read(segment, 1, 100)), std::string("\0ab\0\0", 5));
    });
    cluster_.restart("p0");
    EXPECT_FALSE(processes().read(segment, 0, 1));
    EXPECT_CODE(processes().spawn("p0", {{"true"}}, {{"s", segment}}), Code::not_found);
  });
}

TEST_F(ObjectsTest, AProcessIsGivenOnlySegmentsThatItsMakerMayRead) {
  cluster_.commands()["writable"] = [](FakeProcess& self) { return int{self.plan().segments(0).writable()}; };
  cluster_.run([&] {
    const Capability segment = must(processes().create_segment("p0", 1));
    const auto give = [&](const char* node, const char* name, const Capability& capability) -> Result<int> {
      const Capability process = WICK_TRY(processes().spawn(node, {{"writable"}}, {{name, capability}}));
      return WICK_TRY(processes().wait(process)).status;
    };
    EXPECT_EQ(must(give("p0", "s", segment)), 1);
    EXPECT_EQ(must(give("p0", "s", restricted(segment, kRead))), 0);
    EXPECT_CODE(give("p0", "s", restricted(segment, kWrite)), Code::denied);
    Capability forged = restricted(segment, kRead);
    forged.rights |= kWrite;
    EXPECT_CODE(give("p0", "s", forged), Code::bad_capability);
    EXPECT_CODE(give("p0", "../s", segment), Code::invalid);
    EXPECT_CODE(give("p1", "s", segment), Code::invalid);
  });
}

TEST_F(ObjectsTest, InputThatIsSentTwiceArrivesOnce) {
  cluster_.run([&] {
    const Capability process = spawn({.arguments = {"cat"}, .input = "ab", .input_open = true});
    const auto send = [&](uint64_t offset, const std::string& data, bool last) {
      proto::Input input;
      input.set_offset(offset);
      input.set_data(data);
      input.set_last(last);
      return proto::ProcessStub(kernel()).write_input(process, input, {soon()});
    };
    const std::string large(300'000, 'x');
    EXPECT_OK(send(1, "bcd", false));
    EXPECT_OK(send(2, "cd", false));
    EXPECT_CODE(send(9, "gap", false), Code::invalid);
    EXPECT_OK(send(4, large, true));
    EXPECT_EQ(must(processes().wait(process)).out, "abcd" + large);
  });
}

TEST_F(ObjectsTest, ExitingWithZeroIsNotEnough) {
  cluster_.commands()["careless"] = [](FakeProcess& self) {
    self.lose_a_file({Code::no_space, "frame.exr could not be saved"});
    return 0;
  };
  cluster_.run([&] {
    EXPECT_EQ(result_of({{"careless"}}).cause, Ending::NOT_SAVED);
    EXPECT_EQ(result_of({.arguments = {"sleep", "2000"}, .time_limit = 1s}).cause, Ending::TIME_LIMIT);

    Names names(cluster_.client());
    for (const std::string name : {"", "full"}) {
      const File file = must(Files(cluster_.client()).create(Bytes(name)));
      ASSERT_OK(names.link(must(names.target(name + ".exr")), file.capability));
    }
    EXPECT_EQ(result_of({.arguments = {"true"}, .outputs = {"full.exr"}}).status, 0);
    EXPECT_THAT(result_of({.arguments = {"true"}, .outputs = {".exr"}}).reason, HasSubstr("is empty"));
    EXPECT_THAT(result_of({.arguments = {"true"}, .outputs = {"none"}}).reason, HasSubstr("not written"));
  });
}

TEST_F(ObjectsTest, ALogIsExactUpToItsLimitAndThenVisiblyCutButForItsEnd) {
  cluster_.commands()["flood"] = [](FakeProcess& self) {
    for (int i = 0; i < 20; ++i) self.print(std::string(1 << 20, '\xff'));
    self.print("error");
    return 0;
  };
  cluster_.run([&] {
    const std::string out = result_of({{"flood"}}).out;
    EXPECT_EQ(out.find_first_not_of('\xff'), kLogLimit);
    EXPECT_TRUE(out.substr(kLogLimit) ==
                "\nwick: the log is cut here, at its limit of 16 MiB\n"
                "wick: 3145733 bytes are left out, and its end follows\n" +
                    std::string((1 << 20) - 5, '\xff') + "error");
  });
}

TEST_F(ObjectsTest, ARemovedUsersProcessesAndSegmentsGo) {
  bool stopped = false;
  cluster_.commands()["serve"] = [&](FakeProcess& self) {
    const Finally note([&] { stopped = true; });
    self.work_for(1h);
    return 0;
  };
  cluster_.run([&] {
    Admin admin = must(Admin::of(cluster_.client()));
    Client user = cluster_.client();
    user.login.run_pass = must(admin.add_account("leaver", {ObjectKind::run_pass})).at(0);
    const Capability process = must(Processes(user).spawn("p0", {{"serve"}}));
    const Capability segment = must(Processes(user).create_segment("p1", 10));
    const Capability others = spawn({{"sleep", "20000"}});
    cluster_.loop().sleep_for(5s);
    EXPECT_FALSE(stopped);

    ASSERT_OK(admin.remove_account("leaver"));
    cluster_.loop().sleep_for(1100ms);
    EXPECT_TRUE(stopped);
    EXPECT_CODE(processes().wait(process), Code::not_found);
    EXPECT_CODE(processes().read(segment, 0, 1), Code::not_found);
    EXPECT_EQ(must(processes().wait(others)).status, 0);
  });
}

}  // namespace
}  // namespace wick::test
