// Sandboxes for the simulator, so that it can run the production process server. A command is a function,
// picked by the first argument, that runs as a Wick thread and returns an exit status.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "servers/process/sandbox.h"

namespace wick::process {

// What a fake command can see and do.
class FakeProcess {
 public:
  virtual ~FakeProcess() = default;

  virtual const proto::Plan& plan() const = 0;
  // With the attempt's fence.
  virtual Client& client() = 0;
  virtual void print(std::string_view text, Stream stream = Stream::out) = 0;
  // Blocks. Empty at the end.
  virtual std::string read_input() = 0;
  // Time spent paused does not count.
  virtual void work_for(Duration time) = 0;
  // The process ends in this way, whatever the command then returns.
  virtual void end_as(const proto::Ending& ending) = 0;
  // As if a file had not been saved, and the command had ignored the error.
  virtual void lose_a_file(Error error) = 0;
  // As if the servers that must take one of its files never answered.
  virtual void stall_saves() = 0;
  // As if it had written a declared output. `publish` runs if that is to change.
  virtual void write_output(std::function<Result<void>()> publish) = 0;

  // Empty if it is not set.
  std::string variable(std::string_view name) const;
};

using FakeCommands = std::map<std::string, std::function<int(FakeProcess&)>>;

// These commands are always there: `true`, `exit STATUS`, `echo TEXT`, `cat` and `sleep MILLISECONDS`. The
// others are looked up as each starts, so they must outlive the result.
std::unique_ptr<Sandboxes> make_fake_sandboxes(Loop& loop, const FakeCommands& commands);

}  // namespace wick::process
