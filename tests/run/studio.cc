#include "run/studio.h"

#include "client/connect/admin.h"
#include "kernel/wire/packet.h"

namespace wick::test {

void Studio::test(uint64_t seed, const Shape& shape, const std::function<void(Studio&)>& body,
                  const sim::Network& network) {
  SCOPED_TRACE("seed " + std::to_string(seed));
  Studio studio(seed, shape);
  studio.cluster.world().network() = network;
  studio.cluster.run([&] { body(studio); });
}

void Studio::drop_bypasses() {
  cluster.world().network().drops = [](std::span<const uint8_t> datagram) {
    return kernel::is_on_bypass(datagram.front());
  };
}

Client Studio::add_user(const std::string& name) {
  Client user = cluster.client();
  user.login.run_pass = must(must(Admin::of(user)).add_account(name, {ObjectKind::run_pass})).at(0);
  user.login.admin_pass.reset();
  return user;
}

Command Studio::command(Body body) {
  const std::string name = "command-" + std::to_string(cluster.commands().size());
  cluster.commands()[name] = [this, name, body = std::move(body)](process::FakeProcess& process) {
    ++executions_[name];
    ++running_;
    const Finally ended([this] { --running_; });
    Execution run{process};
    return body(run);
  };
  return {{name}};
}

Result<Capability> Studio::try_submit(Body body, const JobOptions& options) {
  const Command made = command(std::move(body));
  const Capability job = WICK_TRY(jobs().submit(made, options));
  EXPECT_TRUE(commands_.emplace(job.object, made.arguments[0]).second) << "a job id was given out twice";
  return job;
}

std::vector<proto::Attempt> Studio::history(const Capability& job) {
  std::vector<proto::Attempt> attempts;
  must(jobs().tasks(job, true, [&](const proto::TaskPage& page) {
    attempts.insert(attempts.end(), page.attempts().begin(), page.attempts().end());
    return Result<void>();
  }));
  return attempts;
}

size_t Studio::processors_in(proto::ProcessorStatus::State state) {
  const proto::PoolStatus pool = must(jobs().pool());
  return std::ranges::count(pool.processors(), state, &proto::ProcessorStatus::state);
}

}  // namespace wick::test
