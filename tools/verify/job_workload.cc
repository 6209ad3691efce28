// Clients submit jobs with and without retries, kill some, and read each output as soon as its job has ended
// and again at the end. The testbed's witness counts the executions.
#include <fmt/format.h>

#include <set>

#include "tools/verify/workload.h"

namespace wick::verify {
namespace {

constexpr size_t kMostUnfinished = 8;
constexpr Duration kTimeToEndAll = 3min;

std::string processor_named_in(const std::string& message) {
  constexpr std::string_view kBefore = "processor ";
  const size_t at = message.find(kBefore);
  if (at == std::string::npos) return {};
  const size_t start = at + kBefore.size();
  return message.substr(start, message.find(' ', start) - start);
}

class Farming final : public Workload {
 public:
  explicit Farming(Stage& stage) : stage_(stage) {
    stage.testbed.set_witness([&stage](const std::string& job, uint64_t attempt) {
      stage.history.note({.kind = Kind::attempt, .subject = job, .version = attempt});
    });
  }
  ~Farming() override {
    stage_.testbed.set_witness([](const std::string&, uint64_t) {});
  }

  Result<void> prepare(Client& client) override {
    outputs_ = WICK_TRY(make_directory(client, kOutputs));
    return {};
  }

  void step(User& user) override {
    if (unfinished_.size() <= stage_.random.below(kMostUnfinished)) return submit(user);
    const auto [name, job] = stage_.pick(unfinished_);
    if (stage_.random.chance(0.05)) {
      doomed_.insert(name);
      std::ignore = Jobs(user.client).kill(job);
    }
    std::ignore = await(user, name, job, user.client.session.loop().now() + 300ms);
  }

  void finish(User& user) override {
    const Instant deadline = user.client.session.loop().now() + kTimeToEndAll;
    for (const auto& [name, job] : std::map(unfinished_)) {
      if (!stage_.audit(kCalls, "job " + name + " ends", [&] { return await(user, name, job, deadline); }))
        break;
    }
    for (const std::string& name : finished_) read_output(user, name, true);
  }

 private:
  void submit(User& user) {
    const std::string name = fmt::format("j{}", ++submitted_);
    const uint32_t retries = stage_.random.chance(0.5) ? 0 : 2;
    Command command = stage_.testbed.job(name, stage_.time_below(stage_.random.chance(0.3) ? 2s : 200ms));
    if (stage_.random.chance(0.1)) command.time_limit = 500ms;
    if (command.time_limit != Command().time_limit) doomed_.insert(name);
    stage_.history.record({.kind = Kind::submit, .client = user.name, .subject = name, .value = retries},
                          [&](Event&) -> Result<void> {
                            unfinished_.emplace(
                                name, WICK_TRY(Jobs(user.client).submit(command, {.retries = retries})));
                            return {};
                          });
  }

  Result<void> await(User& user, const std::string& name, const Capability& job, Instant deadline) {
    const Result<JobResult> result = Jobs(user.client).wait(job, deadline);
    const bool lost = !result && result.error().code == Code::outcome_unknown;
    if (!result && !lost) return fail(result.error());
    if (unfinished_.erase(name) == 0) return {};
    const bool succeeded = result && result->status == 0;
    stage_.history.note({.kind = Kind::result,
                         .client = user.name,
                         .subject = name,
                         .other = result ? result->node : processor_named_in(result.error().message),
                         .value = doomed_.contains(name) ? 0 : kShouldSucceed,
                         .version = succeeded ? parse_value(result->out) : 0,
                         .note = result ? result->reason : result.error().message});
    finished_.push_back(name);
    read_output(user, name, false);
    return {};
  }

  void read_output(User& user, const std::string& name, bool last) {
    stage_.history.record({.kind = Kind::output, .client = user.name, .subject = name, .last = last},
                          [&](Event& event) -> Result<void> {
                            event.seen = WICK_TRY(user.names.look({outputs_, name, true})).value;
                            return {};
                          });
  }

  Stage& stage_;
  Directory outputs_;
  size_t submitted_ = 0;
  std::map<std::string, Capability> unfinished_;
  std::vector<std::string> finished_;
  std::set<std::string> doomed_;  // The jobs that may be killed, or run out of time.
};

}  // namespace

std::unique_ptr<Workload> make_job_workload(Stage& stage) { return std::make_unique<Farming>(stage); }

}  // namespace wick::verify
