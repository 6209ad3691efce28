// A process object: one run of a command, from its start until its files are settled and checked.
#pragma once

#include <memory>
#include <optional>

#include "client/jobs/job_paths.h"
#include "client/leases/output_gate.h"
#include "servers/process/order.h"
#include "servers/process/output_log.h"
#include "servers/process/sandbox.h"
#include "wick/entry.h"
#include "wick/threads.h"

namespace wick::process {

class Process {
 public:
  // Prepares the process, without starting it.
  Process(Session& session, Sandboxes& sandboxes, Order order);
  // Makes a process that has ended without running.
  Process(Session& session, proto::Ending ending);

  void start();
  // Its declared outputs change only if `step` has succeeded. That runs once the logs are complete, and may
  // block.
  void before_publishing(std::function<Result<void>()> step) { before_publishing_ = std::move(step); }
  // Any ending but a success is shown only after `step`, which may block.
  void before_failing(std::function<void()> step) { before_failing_ = std::move(step); }
  // No run service keeps track of it, to say whether a recovery has lost what it saved.
  void lose_at_recovery() { era_ = present_era(); }

  const std::optional<proto::Ending>& ending() const { return ending_; }
  // Blocks until it has ended (true) or until the deadline (false).
  bool wait(Instant deadline = kNever);
  // Whether one of its changes may yet take effect, although it has ended.
  bool in_doubt() const { return in_doubt_; }
  bool was_given(const SegmentMemory& segment) const;
  // Blocks while its command is running. Its files may still be settling afterwards.
  void wait_for_exit();
  // Blocks while its files are still being saved, which may outlast its end if it was killed.
  void wait_until_settled();
  // For when its end could not be reported, so that giving its saves up would gain nothing.
  void renew_patience();
  // Whether it has been killed or is out of time, and has waited long enough for the servers since.
  bool is_out_of_patience() const { return loop_.now() >= give_up_at_; }
  const Client& client() const { return client_; }

  const OutputLog& log(Stream stream) const { return stream == Stream::out ? out_ : err_; }
  // Adds what it has printed so far to its logs, once that has passed its gate. Gives up after a moment.
  void release_output();
  // Blocks until there is something new, or the end, or the deadline.
  Result<proto::Output> read_output(const proto::OutputRequest& request, Instant deadline);
  // Blocks while the process is not reading, until the deadline.
  Result<void> write_input(uint64_t offset, std::string_view data, bool last, Instant deadline);

  // Blocks until it has read that much of its input.
  Result<void> wait_until_read(uint64_t size, Instant deadline);

  // These do nothing once it has ended.
  void signal(int number);
  uint64_t take_turn() { return ++turns_; }
  // Does nothing unless the turn is later than the last that took effect.
  void set_paused(bool paused, uint64_t turn);
  // Makes a service's new calls wait, and blocks while others are in progress, until the deadline.
  void hold_callers(Instant deadline, const std::set<uint64_t>& spared) const;
  bool is_service() const { return order_.gateway && order_.gateway->may_serve(); }
  // Asks it to end, and kills it after its grace period.
  void terminate(proto::Ending::Cause cause, std::string reason);
  void kill(proto::Ending::Cause cause, std::string reason);
  // As in `Sandbox`.
  void kill_at(Instant time);

 private:
  void live();
  uint64_t present_era() const;
  Result<void> pass_input_on(uint64_t offset, std::string_view data, bool last);
  void wait_out_grace();
  void give_up_reader();
  void end(proto::Ending ending);
  proto::Ending run();
  void await_last_pass();
  size_t held_output() const { return out_.held() + err_.held(); }
  void pace_output(bool taken);
  // These return the line that names the unfinished ones. The first may leave the second running.
  std::string await_files(proto::Ending& ending, Threads& last_pass, Threads& settling);
  std::string judge_files(proto::Ending& ending, Threads& last_pass);
  Result<void> check_outputs(const HeldOutputs& held, const HasLookedAt& has_looked_at) const;
  // Whether an attempt has written that output without succeeding, and may have left a stamp.
  Result<bool> is_outdated(const std::string& path) const;
  template <typename Read>
  auto patiently(Read read, Instant deadline) const;
  void check_directory();
  void declare_outputs();
  // Waits out an outage until the deadline.
  Result<FollowedPath> follow(const std::string& path, const HeldOutputs& held, Instant deadline) const;
  uint64_t age_in_microseconds() const;

  Loop& loop_;
  Order order_;
  Client client_;
  std::shared_ptr<OutputGate> gate_ = order_.login.gate;
  std::function<Result<void>()> before_publishing_;
  std::function<void()> before_failing_;
  Instant born_ = loop_.now();
  OutputLog out_{order_.whole_output};
  OutputLog err_{order_.whole_output};
  Instant input_heard_ = born_;
  Instant give_up_at_ = kNever;
  std::optional<uint64_t> era_;
  uint64_t input_taken_ = 0;
  uint64_t turns_ = 0;
  uint64_t last_turn_ = 0;
  bool input_ended_ = false;
  bool may_start_ = false;
  bool running_ = false;
  bool in_doubt_ = false;
  std::optional<proto::Ending> terminated_;
  std::optional<proto::Ending> killed_;
  std::optional<proto::Ending> killed_late_;  // It counts only if the outputs are not published after all.
  // It has succeeded, so it is too late for a kill to keep the old versions of its outputs.
  bool publishes_outputs_ = false;
  std::optional<proto::Ending> ending_;
  Signal started_{loop_};
  Signal exited_{loop_};
  Signal output_grew_{loop_};
  Signal output_taken_{loop_};
  Timer reader_watch_{loop_, [this] { give_up_reader(); }};
  Signal ended_{loop_};
  Semaphore input_turn_{loop_, 1};
  std::shared_ptr<Sandbox> sandbox_;
  Threads threads_{loop_};
};

}  // namespace wick::process
