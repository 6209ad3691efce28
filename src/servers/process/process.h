// A process object: one run of a command, from its start until its files are settled and checked.
#pragma once

#include <memory>
#include <optional>

#include "servers/process/order.h"
#include "servers/process/output_log.h"
#include "servers/process/sandbox.h"
#include "wick/entry.h"
#include "wick/threads.h"

namespace wick::process {

class Process {
 public:
  // Prepares it.
  Process(Session& session, Sandboxes& sandboxes, Order order);
  // One that never ran.
  Process(Session& session, proto::Ending ending);

  void start();

  const std::optional<proto::Ending>& ending() const { return ending_; }
  // Blocks until it has ended (true) or until the deadline (false).
  bool wait(Instant deadline = kNever);
  const Client& client() const { return client_; }

  const OutputLog& log(Stream stream) const { return stream == Stream::out ? out_ : err_; }
  // Blocks until there is something new, or the end, or the deadline.
  Result<proto::Output> read_output(const proto::OutputRequest& request, Instant deadline);
  // Blocks while the process is not reading.
  Result<void> write_input(uint64_t offset, std::string_view data, bool last);

  // These do nothing once it has ended.
  void signal(int number);
  void set_paused(bool paused);
  void kill(proto::Ending::Cause cause, std::string reason);

 private:
  void live();
  void give_up_reader();
  void end(proto::Ending ending);
  proto::Ending run();
  void pace_output(bool taken);
  void judge_files(proto::Ending& ending);
  Result<void> check_outputs() const;
  Result<Entry> look_up_patiently(const std::string& path) const;
  uint64_t age_in_microseconds() const;

  Loop& loop_;
  Order order_;
  Client client_;
  Instant born_ = loop_.now();
  OutputLog out_{order_.whole_output};
  OutputLog err_{order_.whole_output};
  Instant input_heard_ = born_;
  uint64_t input_taken_ = 0;
  bool input_ended_ = false;
  bool may_start_ = false;
  std::optional<proto::Ending> killed_;
  std::optional<proto::Ending> ending_;
  Signal started_{loop_};
  Signal output_grew_{loop_};
  Signal output_taken_{loop_};
  Timer reader_watch_{loop_, [this] { give_up_reader(); }};
  Signal ended_{loop_};
  Semaphore input_turn_{loop_, 1};
  std::shared_ptr<Sandbox> sandbox_;
  Threads threads_{loop_};
};

}  // namespace wick::process
