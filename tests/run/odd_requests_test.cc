// An ordinary user sends well-formed requests that no client would, several at once. No server may stop, and
// no directory may come loose.
#include <gmock/gmock.h>

#include "client/names/name_check.h"
#include "protocol/directory.wick.h"
#include "run/studio.h"
#include "support/seeds.h"

namespace wick::test {
namespace {

class OddUser {
 public:
  explicit OddUser(Studio& studio) : studio_(studio), client_(studio.add_user("odd")) { add_directory(); }

  void change_names() {
    if (below(100) == 0) add_directory();
    const Capability directory = any_directory();
    proto::DirectoryStub stub(kernel());
    if (const uint64_t choice = below(40); choice < 26) {
      proto::ChangeRequest request;
      request.set_file_pass(client_.login.file_pass.wire());
      for (uint64_t count = below(3) == 0 ? below(4) : 1; count > 0; --count) fill(*request.add_edits());
      keep(stub.change(directory, request, soon()));
    } else if (choice < 36) {
      proto::RenameRequest request;
      request.set_from_directory(any_directory().wire());
      request.set_from_name(any_name());
      request.set_name(any_name());
      if (below(8) == 0) request.set_if_version(any_number());
      keep(stub.rename(directory, request, soon()));
    } else if (choice < 38) {
      proto::ForgetRequest request;
      request.set_name(any_name());
      request.set_through(INT64_MAX);
      std::ignore = stub.forget(directory, request, soon());
    } else if (choice == 38) {
      if (const auto renewed = Names(client_).revoke({directory, {any_name()}})) held_.push_back(*renewed);
    } else {
      std::ignore = object::destroy(kernel(), any_of(held_), soon().deadline);
    }
  }

  void change_jobs() {
    Jobs jobs(client_);
    const std::string frames = any_of<std::string>({"", "", "1-4", "3-9x2", "-2147483648,2147483647", "9-1"});
    const Capability job = any_of(jobs_);
    if (const uint64_t choice = below(12); choice < 5) {
      JobOptions options{.frames = frames, .chunk = uint32_t(any_number()), .retries = uint32_t(below(3))};
      for (uint64_t count = below(3); count > 0; --count)
        (below(2) == 0 ? options.after : options.after_frames).push_back(any_of(jobs_));
      const Command command{.arguments = {any_of<std::string>({"exit", "sleep"}), below(2) == 0 ? "0" : "30"},
                            .cores = below(4) == 0 ? uint32_t(any_number()) : 0};
      if (const auto made = jobs.submit(command, options)) jobs_.push_back(*made);
    } else if (choice < 9) {
      std::ignore = choice < 7 ? jobs.retry(job, frames) : jobs.skip(job, frames);
    } else if (choice == 9) {
      std::ignore = jobs.kill(job);
    } else if (choice == 10) {
      if (const auto renewed = object::revoke(kernel(), job, soon().deadline)) jobs_.push_back(*renewed);
    } else {
      std::ignore = object::destroy(kernel(), job, soon().deadline);
    }
  }

  size_t objects_made() const { return held_.size(); }
  size_t jobs_made() const { return jobs_.size(); }

 private:
  Kernel& kernel() { return client_.session.kernel(); }
  Via soon() { return {studio_.now() + 300ms}; }
  uint64_t below(uint64_t limit) { return studio_.cluster.loop().random_below(limit); }

  // One of the latest, which are the likeliest to exist still.
  template <typename Value>
  Value any_of(const std::vector<Value>& values) {
    return values[values.size() - 1 - below(std::min<size_t>(values.size(), 12))];
  }
  std::string any_name() {
    return below(30) == 0 ? ".." : any_of<std::string>({"", "a", "a", "b", "b", "c"});
  }
  uint64_t any_number() { return below(10) == 0 ? UINT64_MAX : below(6); }
  Capability any_directory() {
    const Capability chosen = any_of(directories_);
    return below(10) == 0 ? chosen.restricted(below(kAllRights)).value_or(chosen) : chosen;
  }

  // The root itself is left alone, since revoking it would leave nothing to change.
  void add_directory() {
    const Target place{client_.login.root, {"top" + std::to_string(++tops_)}};
    directories_.push_back(must(Names(client_).mkdir(place)).capability);
    held_.push_back(directories_.back());
  }

  void fill(proto::NameEdit& edit) {
    edit.set_name(any_name());
    if (below(10) == 0) edit.set_if_version(any_number());
    if (below(3) == 0) edit.set_modified(static_cast<int64_t>(any_number()));
    if (below(10) == 0) edit.set_reservation(any_number());
    switch (below(12)) {
      case 0:
        return edit.set_link((below(4) == 0 ? any_of(jobs_) : any_of(held_)).wire());
      case 1:
        return edit.mutable_save()->set_bulk_size(any_number());
      case 2:
        return edit.mutable_set_attributes()->Clear();
      case 3:
      case 4:
        return edit.set_unlink(static_cast<proto::NameEdit::Removal>(below(4)));
      case 5:
      case 6:
        return edit.set_restore(any_number());
      case 7:
        return edit.mutable_seal()->Clear();
      case 8:
        edit.set_reservation(any_number());
        edit.mutable_claim()->set_id(any_number());
        edit.mutable_claim()->set_port(Port().wire());
        return below(2) == 0 ? edit.set_publish(any_number()) : edit.mutable_reserve()->Clear();
      default:
        return edit.set_mkdir(static_cast<proto::NameEdit::Placement>(below(2)));
    }
  }

  void keep(const Result<proto::Changed>& changed) {
    if (!changed) return;
    for (const proto::NameEntry& entry : changed->entries()) {
      held_.push_back(must(Capability::from_wire(entry.capability())));
      if (entry.home()) directories_.push_back(held_.back());
    }
  }

  Studio& studio_;
  Client client_;
  int tops_ = 0;
  std::vector<Capability> directories_;
  std::vector<Capability> held_;
  std::vector<Capability> jobs_{must(Jobs(client_).submit({{"true"}}, {}))};
};

TEST(OddRequests, StopNoServer) {
  for (const uint64_t seed : seeds(2)) {
    Studio::test(seed, {.processors = 2, .settings = {.retention = 2s}}, [](Studio& studio) {
      OddUser user(studio);
      EXPECT_OK(parallel_for(studio.cluster.loop(), 6000, 8, [&](size_t index) {
        index % 6 == 0 ? user.change_jobs() : user.change_names();
        return Result<void>();
      }));
      EXPECT_GT(user.objects_made(), 100);
      EXPECT_GT(user.jobs_made(), 20);
      for (const std::string& server : studio.cluster.names(Role::server)) studio.cluster.restart(server);
      studio.sleep(10s);
      EXPECT_EQ(studio.status_of(studio.submit(lasting(0s))), 0);
      EXPECT_OK(check_names(studio.cluster.client(), {studio.cluster.login().root}, {},
                            [](const NameProblem& problem) {
                              EXPECT_THAT(problem.what, testing::HasSubstr("destroyed")) << problem.path;
                            }));
    });
  }
}

}  // namespace
}  // namespace wick::test
