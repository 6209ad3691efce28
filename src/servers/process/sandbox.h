// What the process server needs from the machine. On Linux it is sandbox/linux_sandboxes.h; in the simulator,
// commands are functions.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <string_view>

#include "client/jobs/job_files.h"
#include "protocol/process.pb.h"
#include "servers/process/plan.pb.h"
#include "wick/session.h"

namespace wick::process {

enum class Stream : uint8_t { out, err };
// Must not block.
using OutputSink = std::function<void(Stream, std::string_view)>;

// A killed command's last saves are waited for this long, since their servers may never return.
inline constexpr Duration kPatienceWithKilled = 30s;

// One command and all its descendants. Destroying it kills them.
class Sandbox {
 public:
  virtual ~Sandbox() = default;

  // Puts `client`'s name space at /wick. It may block, but only reads: the command may never be started.
  virtual void prepare(const proto::Plan& plan, const Client& client) = 0;
  // Starts the prepared command. Blocks until every process has gone and its output has been passed on. Gives
  // the cause, status, reason, processor time and peak memory.
  virtual proto::Ending run(const proto::Plan& plan, const OutputSink& sink) = 0;
  // After `run`: blocks until the files that it wrote are saved and named, or are known not to be. If the
  // command succeeded and they are, `verdict` decides whether its declared outputs are published too.
  virtual SettledFiles settle(const Verdict& verdict) = 0;

  // `run` may call this once every process has gone, while their last output still waits for their files.
  std::function<void()> on_emptied = [] {};

  // The rest are for other threads, and may come before `run` has started the command.

  // Blocks while the command is not reading. Returns how much it took: all, if it will never read again.
  virtual size_t write_input(std::string_view data) = 0;
  virtual void close_input() = 0;
  // How many bytes of its input it has read so far.
  virtual uint64_t input_read() const = 0;
  // Whether one of its processes is blocked until its input has more. Ask every `kInputPulse`, since the
  // answer may be that old.
  virtual bool awaits_input() const = 0;
  // True while `run` waits only for the processes that the command has left behind, until those have worked
  // for longer than the grace period.
  virtual bool command_has_exited() const { return false; }
  // While it is held no output is passed on, so a command that goes on writing waits.
  virtual void hold_output(bool held) = 0;
  virtual void signal(int number) = 0;
  virtual void set_paused(bool paused) = 0;
  // Sends SIGTERM to every process. From then on the command cannot succeed, and `run` waits for them all.
  virtual void terminate() = 0;
  // Makes `run` return soon. Nothing more is published, except logs.
  virtual void kill() = 0;
  // Has the command killed then, even if this node is frozen. Each call replaces the last.
  virtual void kill_at(Instant /*time*/) {}
};

// A segment's bytes, which start as zeros. Ranges are within its size.
class SegmentMemory {
 public:
  virtual ~SegmentMemory() = default;

  virtual Result<Bytes> read(uint64_t offset, size_t size) = 0;
  virtual Result<void> write(uint64_t offset, std::string_view data) = 0;
  // Gives it its size again, whatever a process has made of that. May block.
  virtual void trim() = 0;
};

// Makes a command's calls to users' services, and serves its ports, for as long as it lives.
class Gateway {
 public:
  virtual ~Gateway() = default;

  // New calls wait for its successor. Blocks until those in progress have been answered. The command is not
  // told.
  virtual void hold_callers(Instant /*deadline*/, const std::set<uint64_t>& /*spared*/) {}
  virtual bool may_serve() const { return false; }
  // For when the command has exited. No more calls are made, and the ending is told what became of the rest.
  // May block.
  virtual void conclude(proto::Ending& /*ending*/) {}
};

class Sandboxes {
 public:
  virtual ~Sandboxes() = default;

  // None blocks. What they make must not outlive this.
  virtual Result<std::unique_ptr<Sandbox>> make_sandbox(bool network) = 0;
  virtual Result<std::unique_ptr<SegmentMemory>> make_segment(uint64_t id, uint64_t size) = 0;
  // A command is shown it as the segment `id`. It serves ports only if the client has a run pass.
  virtual Result<std::unique_ptr<Gateway>> make_gateway(uint64_t id, const Client& client,
                                                        std::vector<Port> callable) = 0;

  virtual uint32_t cores() const = 0;
  virtual uint64_t memory() const = 0;
  virtual uint32_t gpus() const = 0;
  virtual bool has_cgroup() const { return false; }
};

}  // namespace wick::process
