// Random graphs of jobs are steered at random, and after each step every task must be in the state that a
// plain model gives. The model recomputes everything from the rule in the manual, and stores nothing else.
#include <fmt/format.h>

#include "client/jobs/frames.h"
#include "protocol/run.wick.h"
#include "run/studio.h"

namespace wick::test {
namespace {

using proto::Progress;

struct ModelTask {
  Chunk frames;
  Progress state = proto::WAITING;
  uint32_t attempts = 0;
};

struct ModelJob {
  Capability capability;
  bool has_frames = false;
  std::vector<ModelTask> tasks = {};
  std::vector<size_t> after = {};
  std::vector<size_t> after_frames = {};
  bool destroyed = false;
};

bool is_open(const ModelTask& task) { return task.state == proto::WAITING || task.state == proto::RUNNING; }
bool is_done(const ModelTask& task) { return task.state == proto::SUCCEEDED || task.state == proto::SKIPPED; }
bool has_failed(const ModelTask& task) { return !is_open(task) && !is_done(task); }
bool overlap(Chunk one, Chunk other) { return one.first <= other.last && other.first <= one.last; }

class Model {
 public:
  std::vector<ModelJob> jobs;

  // CANCELLED, WAITING, or RUNNING if the task may start.
  Progress due(const ModelJob& job, const ModelTask& task) const {
    bool failed = false;
    bool open = false;
    for (const size_t parent : job.after) {
      const bool unfinished = std::ranges::any_of(jobs[parent].tasks, is_open);
      open |= unfinished;
      failed |= !unfinished && std::ranges::any_of(jobs[parent].tasks, has_failed);
    }
    for (const size_t parent : job.after_frames) {
      for (const ModelTask& needed : jobs[parent].tasks) {
        open |= overlap(needed.frames, task.frames) && is_open(needed);
        failed |= overlap(needed.frames, task.frames) && has_failed(needed);
      }
    }
    if (failed) return proto::CANCELLED;
    return open ? proto::WAITING : proto::RUNNING;
  }

  // With `redone`, what was made from the open tasks among those frames of that job is queued again.
  void settle(std::optional<size_t> redone = {}, Chunk frames = {}) {
    std::multimap<size_t, Chunk> reached;
    for (size_t index = 0; index < jobs.size(); ++index) {
      ModelJob& job = jobs[index];
      if (job.destroyed) continue;
      for (ModelTask& task : job.tasks) {
        const bool stale = std::ranges::any_of(reached, [&](const auto& each) {
          return std::ranges::count(job.after, each.first) > 0 ||
                 (std::ranges::count(job.after_frames, each.first) > 0 && overlap(each.second, task.frames));
        });
        const Progress next = due(job, task);
        const bool has_run =
            task.state == proto::RUNNING || task.state == proto::SUCCEEDED || task.state == proto::FAILED;
        if (stale && next != proto::RUNNING && (has_run || task.state == proto::CANCELLED)) task.state = next;
        const bool is_to_run = is_open(task) || task.state == proto::CANCELLED;
        if (is_to_run && (index == redone ? overlap(task.frames, frames) : stale))
          reached.emplace(index, task.frames);
        if (task.state != proto::WAITING && task.state != proto::CANCELLED) continue;
        task.state = next;
        if (next == proto::RUNNING) ++task.attempts;
      }
    }
  }
};

class Wrangler {
 public:
  explicit Wrangler(Studio& studio) : studio_(studio) {}

  void step() {
    const uint64_t choice = below(100);
    if (model_.jobs.size() < 3 || (choice < 10 && model_.jobs.size() < 14)) return submit();
    if (choice < 55) return end_a_task();
    if (choice < 58) return change_leader();
    const size_t index = below(model_.jobs.size());
    if (model_.jobs[index].destroyed) return;
    if (choice < 61) return destroy(index);
    if (choice < 67) return steer(index, proto::JobChange::KILL);
    if (choice < 75) return steer(index, proto::JobChange::SKIP);
    steer(index, choice < 90 ? proto::JobChange::RETRY : proto::JobChange::REDO);
  }

  void compare() {
    studio_.sleep(500ms);
    for (const ModelJob& job : model_.jobs) {
      if (job.destroyed) continue;
      must(studio_.jobs().tasks(job.capability, false, [&](const proto::TaskPage& page) {
        for (const proto::TaskStatus& task : page.tasks()) {
          const ModelTask& expected = job.tasks.at(task.index());
          EXPECT_EQ(std::pair(proto::Progress_Name(task.state()), task.attempts()),
                    std::pair(proto::Progress_Name(expected.state), expected.attempts))
              << "task " << task.index() << " of job " << &job - model_.jobs.data() << " after\n"
              << story_;
        }
        return Result<void>();
      }));
    }
  }

 private:
  uint64_t below(uint64_t bound) { return studio_.cluster.loop().random_below(bound); }
  Chunk some_frames() {
    const auto first = static_cast<int32_t>(1 + below(4));
    return {first, first + static_cast<int32_t>(below(4))};
  }

  void submit() {
    const size_t index = model_.jobs.size();
    ModelJob job{.has_frames = below(4) > 0};
    JobOptions options{.frames = job.has_frames ? chunk_text(some_frames()) : "",
                       .chunk = 1 + uint32_t(below(2))};
    for (const Chunk chunk : must(parse_frames(job.has_frames ? options.frames : "0", options.chunk)))
      job.tasks.push_back({chunk});
    for (uint64_t parents = index == 0 ? 0 : below(4); parents > 0; --parents) {
      const size_t parent = below(index);
      if (model_.jobs[parent].destroyed) continue;
      const bool by_frame = job.has_frames && model_.jobs[parent].has_frames && below(2) == 0;
      (by_frame ? job.after_frames : job.after).push_back(parent);
      (by_frame ? options.after_frames : options.after).push_back(model_.jobs[parent].capability);
    }
    job.capability = studio_.submit(
        [statuses = statuses_, index](Execution& run) {
          const auto self = std::tuple(index, run.frame, static_cast<uint32_t>(run.attempt));
          while (!statuses->contains(self)) run.process.work_for(50ms);
          return statuses->at(self);
        },
        options);
    story_ += fmt::format("submit {}: frames {} by {}, after {}, after frames {}\n", index, options.frames,
                          options.chunk, fmt::join(job.after, ","), fmt::join(job.after_frames, ","));
    model_.jobs.push_back(std::move(job));
    model_.settle();
  }

  void end_a_task() {
    std::vector<std::pair<size_t, ModelTask*>> running;
    for (size_t index = 0; index < model_.jobs.size(); ++index) {
      for (ModelTask& task : model_.jobs[index].tasks) {
        if (task.state == proto::RUNNING) running.emplace_back(index, &task);
      }
    }
    if (running.empty()) return;
    const auto [index, task] = running[below(running.size())];
    const int status = below(3) == 0 ? 1 : 0;
    (*statuses_)[{index, task->frames.first, task->attempts}] = status;
    task->state = status == 0 ? proto::SUCCEEDED : proto::FAILED;
    story_ += fmt::format("frame {} of {} exits with {}\n", task->frames.first, index, status);
    model_.settle();
  }

  void change_leader() {
    story_ += "the leader restarts\n";
    studio_.cluster.restart(studio_.cluster.leader(kRunGroup));
    studio_.cluster.wait_until_serving();
    studio_.sleep(3s);
  }

  static std::optional<Progress> effect(proto::JobChange::Action action, const ModelTask& task) {
    if (action == proto::JobChange::KILL && (is_open(task) || task.state == proto::CANCELLED))
      return proto::KILLED;
    if (action == proto::JobChange::SKIP && !is_done(task)) return proto::SKIPPED;
    if (action == proto::JobChange::RETRY && has_failed(task)) return proto::WAITING;
    if (action == proto::JobChange::REDO && !is_open(task)) return proto::WAITING;
    return std::nullopt;
  }

  void steer(size_t index, proto::JobChange::Action action) {
    ModelJob& job = model_.jobs[index];
    const bool some = job.has_frames && action != proto::JobChange::KILL && below(2) == 0;
    const Chunk frames = some ? some_frames() : Chunk{0, 100};
    proto::JobChange change;
    change.set_action(action);
    change.set_frames(some ? chunk_text(frames) : "");
    change.set_dependants(action == proto::JobChange::REDO && below(2) == 0);
    change.set_run_pass(studio_.cluster.client().login.run_pass.wire());
    uint32_t changed = 0;
    for (ModelTask& task : job.tasks) {
      const std::optional<Progress> next = overlap(task.frames, frames) ? effect(action, task) : std::nullopt;
      if (next == proto::WAITING && model_.due(job, task) == proto::CANCELLED) continue;
      task.state = next.value_or(task.state);
      changed += next ? 1 : 0;
    }
    story_ += fmt::format("{} {} {} {}\n", proto::JobChange::Action_Name(action), index, change.frames(),
                          change.dependants() ? "with dependants" : "");
    proto::RunStub stub(studio_.cluster.client().session.kernel());
    EXPECT_EQ(must(stub.change(job.capability, change, {studio_.now() + 30s})).tasks(), changed) << story_;
    model_.settle(change.dependants() && changed > 0 ? std::optional(index) : std::nullopt, frames);
  }

  void destroy(size_t index) {
    ModelJob& job = model_.jobs[index];
    story_ += fmt::format("destroy {}\n", index);
    EXPECT_OK(
        object::destroy(studio_.cluster.client().session.kernel(), job.capability, studio_.now() + 30s));
    for (ModelTask& task : job.tasks) task.state = effect(proto::JobChange::KILL, task).value_or(task.state);
    job.destroyed = true;
    model_.settle();
  }

  using Statuses = std::map<std::tuple<size_t, int, uint32_t>, int>;  // By job, frame and attempt.

  Studio& studio_;
  Model model_;
  std::shared_ptr<Statuses> statuses_ = std::make_shared<Statuses>();
  std::string story_;
};

TEST(SteeringModel, EveryTaskIsWhereTheRuleOfDependenciesPutsIt) {
  for (const uint64_t seed : seeds(12)) {
    Studio::test(seed, {.processors = 1, .slots = 64}, [](Studio& studio) {
      Wrangler wrangler(studio);
      for (int step = 0; step < 150 && !testing::Test::HasFailure(); ++step) {
        wrangler.step();
        wrangler.compare();
      }
    });
  }
}

}  // namespace
}  // namespace wick::test
